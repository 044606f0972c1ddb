package dev.ratchet.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.util.StaticUtils;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.directory.recycle.PastEntries;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.platform.Wording;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns events into {@link ShownChange}s, and names into what a query needs. For one request. */
public final class EventText {
  private static final String OPERATOR = "operator:";
  private static final int MOST_NAMESAKES = 10;

  private final Directory directory;
  private final RecycleBin bin;
  private final NameResolver resolver;

  public EventText(Directory directory) {
    this.directory = directory;
    bin = new RecycleBin(directory);
    resolver = new NameResolver(new EntryFinder(directory.published()));
  }

  /** Takes a DN or an entryUUID, of a live entry or else of the last one that was deleted. */
  public long entry(String name) {
    Dn dn = name.contains("=") ? Dn.parseOrNull(name) : null;
    UUID uuid =
        name.matches("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}")
            ? UUID.fromString(name)
            : null;
    if (dn == null && uuid == null) {
      throw new IllegalArgumentException("'" + name + "' is neither a DN nor an entryUUID");
    }
    if ((dn != null ? directory.get(dn) : directory.get(Objects.requireNonNull(uuid)))
        instanceof Entry live) {
      return live.id();
    }
    if ((dn != null ? bin.lastHolder(dn) : bin.withUuid(name)) instanceof RecycleBin.Item deleted) {
      return deleted.id();
    }
    throw noEntry(name);
  }

  public static IllegalArgumentException noEntry(String name) {
    return new IllegalArgumentException(
        "there is no entry " + name + ", live or deleted; give a renamed entry's present name");
  }

  /**
   * Takes an account as {@link #entry} does, or an operator as {@link #nameOf(Author)} gives it. It
   * refuses a DN that several accounts have had since that time.
   */
  public AuthorFilter author(String name, long sinceMillis) {
    if (name.startsWith(OPERATOR) && name.length() > OPERATOR.length()) {
      return new AuthorFilter(EntryId.NONE, name.substring(OPERATOR.length()));
    }
    if (name.contains("=") && Dn.parseOrNull(name) instanceof Dn dn) {
      Stream<String> deleted =
          bin
              .newest(
                  item ->
                      item.deletion().stamp().timeMillis() >= sinceMillis
                          && directory.schema().isSameName(item.dn(), dn),
                  MOST_NAMESAKES)
              .items()
              .stream()
              .map(item ->
                  "%s (deleted at %s)"
                      .formatted(
                          item.uuid(),
                          Wording.time(
                              Instant.ofEpochMilli(item.deletion().stamp().timeMillis()))));
      List<String> holders =
          Stream.concat(
                  Stream.ofNullable(directory.get(dn)).map(live -> live.uuid() + " (live)"),
                  deleted)
              .toList();
      holders = Stream.concat(holders.stream(), renamedFrom(dn, sinceMillis)).toList();
      if (holders.size() > 1) {
        throw new IllegalArgumentException(
            "several accounts have had the name %s; give --by the entryUUID of one: %s"
                .formatted(name, String.join(", ", holders)));
      }
    }
    return new AuthorFilter(entry(name), "");
  }

  /** The first entry, live or deleted, to have been renamed from that name since. */
  private Stream<String> renamedFrom(Dn dn, long sinceMillis) {
    if (dn.isRoot() || !(directory.get(dn.parent()) instanceof Entry parent)) {
      return Stream.empty();
    }
    PastEntries past = new PastEntries(directory);
    FormerNames.Tenure first =
        new FormerNames(directory.published().store())
            .firstAfter(
                parent.id(),
                dn.rdn().normalized(),
                () -> sinceMillis,
                _ -> false,
                it -> past.liveOrDeleted(it.id()) != null && !bin.nameOf(it.id()).equals(dn));
    return Stream.ofNullable(first == null ? null : past.liveOrDeleted(first.id()))
        .map(entry -> "%s (renamed to %s)".formatted(entry.uuid(), nameOf(entry.id())));
  }

  /** Takes ISO 8601, with a Z or an offset. */
  public static long millis(String time, long ifEmpty) {
    return time.isEmpty() ? ifEmpty : Math.max(0, Times.ofIso(time).toEpochMilli());
  }

  public ShownChange show(Event event) {
    return show(event, (_, _) -> true);
  }

  /** Leaves out each value whose type and {@link #entryIn entry} fail the test. */
  public ShownChange show(Event event, BiPredicate<AttributeType, Long> mayName) {
    return new ShownChange(
        Wording.exactTime(event.stamp().timeMillis()),
        nameOf(event.entry()),
        nameOf(event.author()),
        event.author().hasProxy() ? nameOf(event.author().proxy()) : "",
        event.author().command().name(),
        event.server(),
        event.kind().name().toLowerCase(Locale.ROOT),
        nameOf(event.oldName()),
        nameOf(event.newName()),
        event.values().stream().map(change -> show(change, mayName)).toList());
  }

  private ShownChange.Values show(ValueChange change, BiPredicate<AttributeType, Long> mayName) {
    AttributeType type = directory.schema().attr(change.attribute()).type();
    // The schema may have made it a secret since.
    if (change.form() == ValueChange.Form.SECRET || ReadAccess.secret(type)) {
      return new ShownChange.Values(change.attribute(), List.of(), List.of(), "secret");
    }
    List<byte[]> removed = without(change.before(), change.after());
    List<byte[]> added = without(change.after(), change.before());
    return new ShownChange.Values(
        change.attribute(),
        texts(type, removed, mayName),
        texts(type, added, mayName),
        change.form() == ValueChange.Form.REPLACED_UNKNOWN
            ? "the old values were too large to keep"
            : removed.isEmpty() && added.isEmpty() ? "written again, unchanged" : "");
  }

  private static List<byte[]> without(List<byte[]> values, List<byte[]> except) {
    Set<ByteBuffer> others = except.stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
    return values.stream().filter(value -> !others.contains(ByteBuffer.wrap(value))).toList();
  }

  private List<String> texts(
      AttributeType type, List<byte[]> values, BiPredicate<AttributeType, Long> mayName) {
    return values.stream()
        .filter(value -> mayName.test(type, entryIn(type, value)))
        .map(value -> shown(type, value))
        .map(value ->
            StaticUtils.isValidUTF8(value)
                ? new String(value, UTF_8)
                : "(" + value.length + " bytes of binary data)")
        .toList();
  }

  /** The entry, live or deleted, that a stored value stands for, or {@link EntryId#NONE}. */
  public long entryIn(AttributeType type, byte[] stored) {
    if (type.equals(Types.UNIQUE_MEMBER)) {
      return resolver.idOf(UidValue.nameIn(MemberKind.UNIQUE_MEMBER, stored));
    }
    return type.holdsNames() && (!type.operational() || type.equals(Types.MEMBER_OF))
        ? resolver.idOf(stored)
        : EntryId.NONE;
  }

  /** A stored value as a client would write it now. */
  public byte[] shown(AttributeType type, byte[] stored) {
    if (type.equals(Types.UNIQUE_MEMBER)
        && UidValue.of(MemberKind.UNIQUE_MEMBER, stored) instanceof UidValue parts) {
      return parts.withUid(shown(Types.MEMBER, parts.name()));
    }
    if (type.equals(BoundUrls.ATTR.type())) {
      return new BoundUrls(new EntryFinder(directory.published())).shown(stored, () -> 0);
    }
    long named = entryIn(type, stored);
    if (named != EntryId.NONE) {
      return nameOf(named).getBytes(UTF_8);
    }
    return type.holdsNames()
            && !type.operational()
            && resolver.resolve(stored) instanceof Referent waiting
        ? waiting.shown()
        : stored;
  }

  public String nameOf(Author author) {
    return author.isServer()
        ? "server"
        : author.account() == EntryId.NONE
            ? OPERATOR + author.command().operator()
            : nameOf(author.account());
  }

  private String nameOf(@Nullable Name name) {
    return name == null ? "" : name.rdn() + "," + nameOf(name.parent());
  }

  private String nameOf(long id) {
    if (directory.getEvenIfHidden(id) instanceof Entry live) {
      return live.toString();
    }
    return bin.get(id) instanceof RecycleBin.Item deleted
        ? deleted.dn().toString()
        : "(an entry that is gone)";
  }
}
