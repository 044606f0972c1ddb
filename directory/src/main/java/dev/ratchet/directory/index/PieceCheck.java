package dev.ratchet.directory.index;

import dev.ratchet.model.ByteReader;
import dev.ratchet.state.Ber;
import dev.ratchet.state.Row;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.IndexedValue;
import dev.ratchet.store.Keys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Checks the substring indexes against entries. Neighbours share lists, so it takes many at once.
 */
public final class PieceCheck {
  private PieceCheck() {}

  /** Those of the entries that the list of one of their pieces lacks, in order. */
  public static long[] unlisted(Database database, Catalog catalog, List<Row> rows) {
    if (rows.isEmpty()) {
      return new long[0];
    }
    // These are read first, because a seal moves them into the lists.
    Map<Integer, long[]> waiting = new HashMap<>();
    for (Index index : catalog.indexes()) {
      if (index.grams() && index.ready()) {
        waiting.put(
            index.number(),
            database.above(levels -> levels.waitingForPieces(index.number(), _ -> true)).sorted());
      }
    }
    Grams due = new Grams();
    Consumer<IndexedValue> noteIfDue =
        value -> {
          if (waiting.get(value.index()) instanceof long[] ids && !Ids.contains(ids, value.id())) {
            due.add(value);
          }
        };
    for (Row row : rows) {
      byte[] ber = row.bytes();
      for (int at = row.attributesOffset(); at < row.attributesEnd(); at = Ber.end(ber, at)) {
        Postings.ofEncoded(catalog, row.id(), ber, at, _ -> {}, noteIfDue);
      }
    }
    Ids unlisted = new Ids();
    due.drain((key, ids) -> unlisted.addAll(lacking(database, key, Ids.decode(ids))));
    return unlisted.sorted();
  }

  private static long[] lacking(Database database, byte[] key, long[] ids) {
    long[] left = ids;
    for (Database part : database.widening(ids)) {
      left = left.length == 0 ? left : Ids.without(left, listed(part, key));
    }
    return left;
  }

  private static long[] listed(Database database, byte[] key) {
    Ids ids = new Ids();
    database.scan(
        Family.INDEX,
        key,
        Keys.next(key),
        at -> {
          ids.read(new ByteReader(at.value()));
          return true;
        });
    return ids.sorted();
  }
}
