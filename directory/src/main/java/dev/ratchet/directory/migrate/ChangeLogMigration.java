package dev.ratchet.directory.migrate;

import dev.ratchet.directory.index.Grams;
import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.LayerHead;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.store.AppliedBatch;
import dev.ratchet.store.Database;
import dev.ratchet.store.EntryEvent;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.IndexedValue;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Layer;
import dev.ratchet.store.LayerBuilder;
import dev.ratchet.store.Progress;
import java.util.Arrays;
import java.util.List;

/**
 * Formats 1 to 3 appended changes to the base, and listed their entries in a log. This turns the
 * log into a layer of empty rows, by which polls find those entries and a fold merges their
 * records. It runs before the first read, and can be repeated after a crash.
 */
final class ChangeLogMigration {
  private static final int SLICE_IDS = 4096;

  private ChangeLogMigration() {}

  static void run(PublishedState published) {
    Database database = published.store().database();
    byte[] values = Keys.Meta.RECENT_VALUES.key();
    database.scan(
        Family.META,
        values,
        Keys.after(values),
        at -> {
          KeyValueBatch batch = Grams.appends(new ByteReader(at.value()).list(IndexedValue::read));
          batch.delete(Family.META, at.key());
          database.base().write(batch);
          return true;
        });
    IdSet ids = new IdSet();
    long[] latestSeconds = {0};
    byte[] log = Keys.Meta.LOG.key();
    database.sweep(
        Family.META,
        log,
        Keys.after(log),
        at -> {
          ByteReader in = new ByteReader(at.value());
          latestSeconds[0] = Math.max(latestSeconds[0], in.varLong());
          Arrays.stream(new Ids().read(in).toArray()).forEach(ids::add);
          return true;
        });
    if (ids.size() > 0) {
      replaceLog(published, layerOf(published, ids), latestSeconds[0]);
    }
  }

  private static Layer layerOf(PublishedState published, IdSet ids) {
    byte[] empty = StateCodec.encode(new EntryState());
    try (LayerBuilder layer = published.layers().newBuilder(published.catalog().sections())) {
      for (long[] some = ids.from(0, SLICE_IDS);
          some.length > 0;
          some = ids.from(some[some.length - 1] + 1, SLICE_IDS)) {
        KeyValueBatch rows = new KeyValueBatch();
        for (long id : some) {
          rows.append(Family.ENTRIES, Keys.number(id), empty);
          rows.put(Family.INDEX, EntryEvent.UNTIDIED.key(id), Database.NONE);
        }
        layer.add(rows, List.of());
      }
      return layer.finishUndated();
    }
  }

  private static void replaceLog(PublishedState published, Layer layer, long latestSeconds) {
    Progress progress = published.layers().progress();
    KeyValueBatch batch = new KeyValueBatch();
    batch.deleteAll(Family.META, Keys.Meta.LOG.key());
    layer.place(progress.usn(), progress.usn(), latestSeconds);
    published
        .store()
        .mount(
            List.of(layer),
            new AppliedBatch(batch, List.of(), new long[0], 0, LayerHead.EMPTY, progress),
            null);
    layer.release();
  }
}
