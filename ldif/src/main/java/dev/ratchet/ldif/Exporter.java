package dev.ratchet.ldif;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Access;
import dev.ratchet.directory.Attribute;
import dev.ratchet.directory.Cursor;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.Entry;
import dev.ratchet.directory.Scope;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Definitions;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Writes a directory as LDIF that imports to the same directory, parents before children. */
public final class Exporter {
  private static final int BATCH_ENTRIES = 256;

  /** A batch is also cut after a few groups, each of which may have to look up many names. */
  private static final int GROUP_WEIGHT = 32;

  /** Half of the cores, because the server may be serving. */
  private static final int THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);

  private static final int BATCHES_AHEAD = 4 * THREADS;

  private final Directory directory;
  private final OutputStream out;
  private final Executor formatters;
  private final Queue<CompletableFuture<LdifWriter>> pending = new ArrayDeque<>();

  private Exporter(Directory directory, OutputStream out, Executor formatters) {
    this.directory = directory;
    this.out = out;
    this.formatters = formatters;
  }

  /**
   * Returns the number of entries under the base. With {@code withConfig}, whatever an
   * administrator has added to cn=schema and cn=config comes first.
   */
  public static long write(Directory directory, OutputStream out, boolean withConfig)
      throws IOException {
    try (ExecutorService formatters =
        Executors.newFixedThreadPool(
            THREADS, Thread.ofPlatform().name("export-", 0).daemon().factory())) {
      Exporter exporter = new Exporter(directory, out, formatters);
      if (withConfig) {
        exporter.writeSchema();
        exporter.writeTree(Layout.CONFIG);
      }
      long count = exporter.writeTree(directory.base());
      out.flush();
      return count;
    }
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
        .filter(text -> !Definitions.isStandIn(text) && !schema.rejected().containsKey(text))
        .map(text -> text.getBytes(UTF_8))
        .toList();
  }

  private long writeTree(Dn top) throws IOException {
    Entry topEntry = directory.get(top);
    if (topEntry == null) {
      return 0;
    }
    Cursor cursor = directory.search(topEntry, Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL);
    long count = 0;
    while (!cursor.done()) {
      List<Entry> batch = nextBatch(cursor);
      count += batch.size();
      pending.add(CompletableFuture.supplyAsync(() -> format(batch), formatters));
      while (pending.size() > (cursor.done() ? 0 : BATCHES_AHEAD)) {
        pending.remove().join().writeTo(out);
      }
    }
    return count;
  }

  private static List<Entry> nextBatch(Cursor cursor) {
    List<Entry> batch = new ArrayList<>();
    for (int weight = 0; weight < BATCH_ENTRIES && !cursor.done(); ) {
      Entry entry = cursor.next();
      if (entry != null && !isBareFixture(entry)) {
        batch.add(entry);
        weight += entry.derived().getFirst().type().operational() ? 1 : GROUP_WEIGHT;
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

  private static LdifWriter format(List<Entry> batch) {
    LdifWriter text = new LdifWriter();
    for (Entry entry : batch) {
      text.field("dn", entry.dnBytes());
      for (Attribute attribute : entry.attributes()) {
        text.fields(attribute.attr(), attribute.values());
      }
      for (Attr attr : entry.derived()) {
        if (!Bookkeeping.covers(attr)) {
          text.fields(attr, entry.values(attr));
        }
      }
      text.endRecord();
    }
    return text;
  }
}
