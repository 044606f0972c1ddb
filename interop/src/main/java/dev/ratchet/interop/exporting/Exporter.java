package dev.ratchet.interop.exporting;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.directory.recycle.RetiredNumbers;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.interop.foreign.ImportedReadRules.ReadRule;
import dev.ratchet.interop.foreign.Layout;
import dev.ratchet.interop.ldif.ExportMarks;
import dev.ratchet.interop.ldif.ExportedNumbers;
import dev.ratchet.interop.ldif.LdifWriter;
import dev.ratchet.interop.openldap.OpenLdapForms;
import dev.ratchet.interop.openldap.OpenLdapNames;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Definitions;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.BoundValues;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.RuleLimit;
import dev.ratchet.security.policy.SignInTerms;
import dev.ratchet.security.signin.ImpliedByVersions;
import dev.ratchet.security.signin.Way;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Writes a directory as LDIF that imports to the same directory, parents before children. */
public final class Exporter {
  private static final int BATCH_ENTRIES = 256;
  private static final int BATCH_BYTES = 256 << 10;

  /** Of stored entries that wait for the reader. Their text takes up to three times as much. */
  private static final int BYTES_AHEAD = 8 << 20;

  /** Members are not stored in their group. The rest of such a batch is formatted in its turn. */
  private static final int BATCH_TEXT_BYTES = 2 * BATCH_BYTES;

  private record Pending(CompletableFuture<Void> written, long bytes) {}

  private static final int USUAL_ENTRY_BYTES = 900;
  private static final int BUFFER_BYTES = 1 << 16;

  /** The scan can feed no more than four. They inherit the caller's priority. */
  private static final int THREADS = Math.min(Runtime.getRuntime().availableProcessors(), 4);

  /** The derived attributes, apart from members and modifyTimestamp, that an import keeps. */
  private static final List<Attr> ORIGIN =
      List.of(Types.ENTRY_UUID.attr(), Types.CREATE_TIMESTAMP.attr());

  private static final Map<String, MemberKind> NEEDING_MEMBERS =
      Map.of("groupOfNames", MemberKind.MEMBER, "groupOfUniqueNames", MemberKind.UNIQUE_MEMBER);

  private static final int BATCHES_AHEAD = 8 * THREADS;

  private final Directory directory;
  private final Configuration configuration;
  private final boolean withConfig;
  private final long now;
  private final LongAdder withHours = new LongAdder();
  private final OutputStream out;
  private final GroupSpool groups;
  private final Executor formatters;
  private final Executor writer;
  private final Set<String> undefined = new ConcurrentSkipListSet<>(String.CASE_INSENSITIVE_ORDER);

  private Exporter(
      Directory directory,
      boolean withConfig,
      long now,
      OutputStream out,
      GroupSpool groups,
      Executor formatters,
      Executor writer) {
    this.directory = directory;
    configuration = new Configuration(directory);
    this.withConfig = withConfig;
    this.now = now;
    this.out = new BufferedOutputStream(out, BUFFER_BYTES);
    this.groups = groups;
    this.formatters = formatters;
    this.writer = writer;
  }

  /**
   * Returns the number of entries under the base. With {@code withConfig}, whatever an
   * administrator has added to cn=schema and cn=config comes first, and without it the entries are
   * in {@link OpenLdapForms}, with the bars that hold at {@code now}. Groups come last, by way of
   * temporary files under {@code scratch}.
   */
  public static long write(
      Directory directory, Path scratch, OutputStream out, boolean withConfig, long now)
      throws IOException {
    ThreadFactory threads = Thread.ofPlatform().name("export-", 0).daemon().factory();
    try (GroupSpool groups = new GroupSpool(scratch);
        ExecutorService formatters = Executors.newFixedThreadPool(THREADS, threads);
        ExecutorService writer = Executors.newSingleThreadExecutor(threads)) {
      return new Exporter(directory, withConfig, now, out, groups, formatters, writer).writeAll();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (CompletionException e) {
      throw e.getCause() instanceof UncheckedIOException failure
          ? failure.getCause()
          : new IOException("the export failed: " + e.getCause(), e);
    }
  }

  private long writeAll() throws IOException {
    ExportMarks.writeStart(out);
    if (withConfig) {
      writeSchema();
    }
    // Even an entry that is left out can be a member.
    scan(Schema.ENTRY, (_, _) -> {});
    scan(
        Layout.CONFIG,
        (entry, text) -> {
          if (withConfig && !isBareFixture(entry)) {
            formatConfiguration(entry, text);
          }
        });
    long count = scan(directory.base(), this::formatOrSpool);
    groups.writeTo(out);
    if (withConfig && !undefined.isEmpty()) {
      writeRuleForUndefined();
    }
    if (withConfig) {
      ExportedNumbers.write(RetiredNumbers.of(directory.published()), out);
    }
    if (withHours.sum() > 0) {
      ExportWarning.writeTo(
          out,
          "OpenLDAP does not enforce logonHours. Accounts that it will let in at any hour: "
              + withHours.sum());
    }
    ExportMarks.writeEnd(out);
    out.flush();
    return count;
  }

  /** One may have been a secret, and the stand-in that an import gives it is readable. */
  private void writeRuleForUndefined() throws IOException {
    ReadRule rule =
        new ReadRule(
            "undefined-attributes",
            "Attributes whose definitions had been deleted.",
            undefined,
            List.of(),
            List.of(),
            List.of());
    String cn = rule.freeName(dn -> directory.get(dn) == null);
    LdifWriter text = new LdifWriter();
    text.field("dn", ReadRule.dn(cn).toString().getBytes(UTF_8));
    rule.entry(cn).forEach(text::fields);
    text.endRecord();
    text.writeTo(out);
  }

  /** Stand-ins are left out: an import makes them again, and reports them. */
  private void writeSchema() throws IOException {
    Schema schema = directory.schema();
    List<byte[]> types = inForce(schema, schema.addedAttributeTypes());
    List<byte[]> classes = inForce(schema, schema.addedObjectClasses());
    if (!types.isEmpty() || !classes.isEmpty()) {
      LdifWriter text = new LdifWriter();
      text.field("dn", Schema.ENTRY.toString().getBytes(UTF_8));
      text.fields(Types.ATTRIBUTE_TYPES.attr(), types);
      text.fields(Types.OBJECT_CLASSES.attr(), classes);
      text.endRecord();
      text.writeTo(out);
    }
  }

  private static List<byte[]> inForce(Schema schema, List<String> definitions) {
    return definitions.stream()
        .filter(text -> !Definitions.isStandIn(text))
        .flatMap(text -> Stream.ofNullable(schema.inForce(text)))
        .map(text -> text.getBytes(UTF_8))
        .toList();
  }

  private long scan(Dn top, BiConsumer<Entry, LdifWriter> format) throws IOException {
    Entry topEntry = directory.get(top);
    if (topEntry == null) {
      return 0;
    }
    Cursor cursor = directory.search(topEntry, Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL);
    Queue<Pending> pending = new ArrayDeque<>();
    long count = 0;
    long bytesAhead = 0;
    while (!cursor.done()) {
      List<Entry> batch = nextBatch(cursor);
      long bytes = batch.stream().mapToLong(Entry::storedBytes).sum();
      count += batch.size();
      bytesAhead += bytes;
      pending.add(new Pending(start(batch, format), bytes));
      while (pending.size() > (cursor.done() ? 0 : BATCHES_AHEAD) || bytesAhead > BYTES_AHEAD) {
        Pending oldest = pending.remove();
        oldest.written.join();
        bytesAhead -= oldest.bytes;
      }
    }
    return count;
  }

  private CompletableFuture<Void> start(List<Entry> batch, BiConsumer<Entry, LdifWriter> format) {
    Queue<Entry> left = new ArrayDeque<>(batch);
    CompletableFuture<LdifWriter> text =
        CompletableFuture.supplyAsync(() -> formatSome(left, format), formatters);
    return CompletableFuture.runAsync(
        () -> {
          write(text.join());
          while (!left.isEmpty()) {
            write(formatSome(left, format));
          }
        },
        writer);
  }

  private void write(LdifWriter text) {
    try {
      text.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Entry> nextBatch(Cursor cursor) {
    List<Entry> batch = new ArrayList<>(BATCH_ENTRIES);
    long bytes = 0;
    while (batch.size() < BATCH_ENTRIES && bytes < BATCH_BYTES && !cursor.done()) {
      Entry entry = cursor.next();
      if (entry != null) {
        batch.add(entry.detached());
        bytes += entry.storedBytes();
      }
    }
    return batch;
  }

  /** Every directory starts with these entries, so they matter only once they say something. */
  private static boolean isBareFixture(Entry entry) {
    return (entry.id() == EntryId.CONFIG || entry.id() == EntryId.INDEXES)
        && entry.attributes().stream()
            .map(attribute -> attribute.attr().type())
            .allMatch(type ->
                type.operational() || type.equals(Types.CN) || type.equals(Types.OBJECT_CLASS));
  }

  private LdifWriter formatSome(Queue<Entry> left, BiConsumer<Entry, LdifWriter> format) {
    LdifWriter text = new LdifWriter(left.size() * USUAL_ENTRY_BYTES);
    while (!left.isEmpty() && text.size() < BATCH_TEXT_BYTES) {
      Entry entry = left.remove();
      groups.addMemberships(entry, this::name);
      format.accept(entry, text);
    }
    return text;
  }

  /** A group with children cannot wait for the end, as it must come before them. */
  private void formatOrSpool(Entry entry, LdifWriter text) {
    List<Attr> derived = entry.derived();
    if ((derived.contains(Types.MEMBER.attr()) || derived.contains(Types.UNIQUE_MEMBER.attr()))
        && !entry.hasChildren()) {
      LdifWriter own = new LdifWriter();
      formatFields(entry, own, false);
      groups.addGroup(entry, own);
    } else {
      formatWhole(entry, text);
    }
  }

  private void formatConfiguration(Entry entry, LdifWriter text) {
    formatFields(entry, text, true);
    for (RuleLimit limit : RuleLimit.values()) {
      if (limit.isLost(entry)) {
        text.field(limit.attr().name(), limit.nothing());
      }
    }
    text.endRecord();
  }

  private void formatWhole(Entry entry, LdifWriter text) {
    formatFields(entry, text, true);
    text.endRecord();
  }

  private void formatFields(Entry entry, LdifWriter text, boolean linkedMembers) {
    text.field("dn", name(entry));
    List<Attribute> attributes = new ArrayList<>(entry.attributes());
    attributes.removeIf(attribute -> ImpliedByVersions.isVoid(entry, attribute.attr()));
    for (Attribute attribute : attributes) {
      if (!attribute.attr().type().known()) {
        undefined.add(attribute.attr().type().name());
      }
    }
    if (withConfig) {
      add(Types.UNBOUND_MEMBER.attr(), BoundValues.notesForImport(entry, directory), attributes);
      add(Types.IDLE_SINCE.attr(), configuration.impliedIdleStart(entry), attributes);
      add(
          Types.USER_PASSWORD.attr(),
          ImpliedByVersions.deletedPassword(entry, configuration),
          attributes);
    }
    for (Attr attr : entry.derived()) {
      if (!attr.type().operational()) {
        MemberKind kind = linkedMembers ? null : MemberKind.of(attr.name());
        add(attr, kind == null ? entry.values(attr) : entry.namedMembers(kind), attributes);
      } else if (attr.equals(Types.MODIFY_TIMESTAMP.attr())) {
        add(attr, List.of(entry.lastWriteTime()), attributes);
      } else if (ORIGIN.contains(attr)) {
        add(attr, entry.values(attr), attributes);
      }
    }
    for (Attribute each : withConfig ? attributes : forOpenLdap(entry, attributes)) {
      text.fields(each.ber(), each.berOffset());
    }
  }

  private byte[] name(Entry entry) {
    return withConfig ? entry.dnBytes() : OpenLdapNames.bytes(entry.dn(), directory.schema());
  }

  /** Unlike a consumer of the feed, slapadd insists on a member. It takes the empty name. */
  private List<Attribute> forOpenLdap(Entry entry, List<Attribute> attributes) {
    Schema schema = directory.schema();
    List<Attribute> forms = OpenLdapForms.forExport(entry, attributes, schema, configuration, now);
    if (entry.row().attribute("logonHours") != null
        && SignInTerms.hours(entry).cardinality() < Duration.ofDays(7).toHours()
        && !Way.HASH.staysClosed(entry, configuration, now)) {
      withHours.increment();
    }
    ObjectClass own = schema.structuralClass(entry.values(Types.OBJECT_CLASS.attr()));
    NEEDING_MEMBERS.forEach((name, kind) -> {
      Attr attr = schema.attr(kind.attribute());
      if (own != null
          && own.isSubclassOf(Objects.requireNonNull(schema.objectClass(name)))
          && forms.stream().noneMatch(each -> each.attr().equals(attr))
          && !hasLinkedMember(entry, kind)) {
        add(attr, List.of(new byte[0]), forms);
      }
    });
    return forms;
  }

  private boolean hasLinkedMember(Entry group, MemberKind kind) {
    return group.hasClass(MemberEnd.CLASS)
        ? Members.linked(directory.published(), group, kind).size() > 0
        : group.members(kind, group.namedMembers(kind).size() + 1).stream()
            .anyMatch(Edit.Member.class::isInstance);
  }

  private static void add(Attr attr, List<byte[]> values, List<Attribute> attributes) {
    if (!values.isEmpty()) {
      attributes.add(Attribute.of(attr, values));
    }
  }
}
