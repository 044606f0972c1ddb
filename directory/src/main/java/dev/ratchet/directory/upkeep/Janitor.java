package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.apply.NameKeys;
import dev.ratchet.directory.apply.ParkedLinks;
import dev.ratchet.directory.apply.PurgedEntries;
import dev.ratchet.directory.index.UpperRdns;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.NameClaims;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import dev.ratchet.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Removes what nothing needs any more: deleted groups' keys, settled anomalies and old tombstones.
 */
final class Janitor {
  private static final int SLICE_KEYS = 256;
  private static final int MAX_PURGED_A_PASS = 100_000;

  private final PublishedState published;
  private final Database database;

  Janitor(PublishedState published) {
    this.published = published;
    database = published.store().database();
  }

  /**
   * A whole tombstone keeps its members, and only searches by name forget it. A purged one keeps
   * its links, unless it was erased.
   */
  void forgetMembers(long group, boolean whole) {
    KeyValueBatch deletes = new KeyValueBatch();
    if (!PurgedEntries.mayReturn(database, group)) {
      for (byte[] links :
          List.of(Keys.prefix(Keys.MEMBERS_INDEX, Keys.number(group)), ParkedLinks.prefix(group))) {
        database.sweep(
            Family.INDEX,
            links,
            Keys.after(links),
            at -> {
              deletes.delete(Family.INDEX, at.key());
              return deletes.size() < SLICE_KEYS || forget(group, deletes);
            });
      }
    }
    database.scanNames(
        Keys.namedMembers(group),
        at -> {
          byte[] name = at.key();
          deletes.delete(Family.INDEX, NameKeys.posting(name));
          if (!whole) {
            deletes.delete(Family.NAMES, name);
            UpperRdns.keys(
                Keys.kindOf(name),
                Keys.memberKeyOf(name),
                group,
                above -> deletes.delete(Family.INDEX, above));
          }
          return deletes.size() < SLICE_KEYS || forget(group, deletes);
        });
    forget(group, deletes);
  }

  /** Writes the deletes unless the group is back, and empties them. Says to go on. */
  private boolean forget(long deletedGroup, KeyValueBatch deletes) {
    if (deletes.size() > 0) {
      write(batch -> {
        if (published.store().row(deletedGroup) == null) {
          batch.addAll(deletes);
        }
      });
      deletes.clear();
    }
    return true;
  }

  void pruneAnomalies() {
    NameClaims names = published.tree().names();
    for (byte[] name : published.anomalies().contested()) {
      note(batch -> {
        if (Ids.decode(database.get(Family.NAMES, name)).length <= 1) {
          published.anomalies().settle(name, batch);
        }
      });
    }
    for (long id : published.anomalies().suspects()) {
      note(batch -> {
        Row row = published.store().row(id);
        if (row == null ? database.parentsAmong(id).length == 0 : !names.inCycle(row)) {
          published.anomalies().clear(id, batch);
        }
      });
    }
  }

  /** An entry that is not held counts as deleted, so no change can tell that this has run. */
  void purgeTombstones(StoreSettings settings) {
    long before = Math.max(0, published.nowSeconds() - settings.tombstoneLifetime().toSeconds());
    List<byte[]> expired =
        tombstonesBefore(before, 1).isEmpty()
            ? List.of()
            : tombstonesBefore(
                Math.min(before, settings.purgeHorizon().getAsLong()), MAX_PURGED_A_PASS);
    for (byte[] key : expired) {
      long id = Keys.lastNumber(key);
      boolean group = stateOf(id).isGroup();
      published.asWriter(() -> {
        // With a late change it is left to be folded first, which dates it anew.
        EntryState state = stateOf(id);
        if (!database.above(levels -> levels.holds(id)) && !state.live()) {
          KeyValueBatch batch = new KeyValueBatch();
          Purges.note(database, id, state, batch);
          batch.delete(Family.ENTRIES, Keys.number(id));
          batch.delete(Family.INDEX, key);
          published.store().write(batch);
          // Only now, since a mount takes the purges that are counted for visible.
          published.purged.incrementAndGet();
        }
      });
      if (group && recordOf(id).length == 0) {
        forgetMembers(id, false);
      }
    }
  }

  private List<byte[]> tombstonesBefore(long seconds, int max) {
    List<byte[]> keys = new ArrayList<>();
    database.sweep(
        Family.INDEX,
        Keys.index(Keys.TOMBSTONE_INDEX),
        Keys.prefix(Keys.TOMBSTONE_INDEX, Keys.number(seconds)),
        at -> keys.add(at.key()) && keys.size() < max);
    return keys;
  }

  private EntryState stateOf(long id) {
    return StateCodec.decode(recordOf(id));
  }

  private byte[] recordOf(long id) {
    return database.get(Family.ENTRIES, Keys.number(id));
  }

  void write(Consumer<KeyValueBatch> fill) {
    published.asWriter(() -> {
      KeyValueBatch batch = new KeyValueBatch();
      fill.accept(batch);
      if (batch.size() > 0) {
        published.store().write(batch);
      }
    });
  }

  /** For what holds only with the changes so far, and so must not be durable before them. */
  private void note(Consumer<KeyValueBatch> fill) {
    published.asWriter(() -> {
      KeyValueBatch batch = new KeyValueBatch();
      fill.accept(batch);
      published.layers().saveWithNextSeal(batch);
    });
  }
}
