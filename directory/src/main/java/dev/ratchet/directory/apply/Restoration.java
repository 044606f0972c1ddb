package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.Grams;
import dev.ratchet.directory.index.Postings;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.NamedMember;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.IndexedValue;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Brings back what this store took from a deleted entry: its keys, its name, its members, and the
 * remains of a purged tombstone. That depends on the store, so it goes to the base and into no
 * layer. It is written ahead of the undelete, and no reader can tell until that shows. For the
 * writer.
 */
final class Restoration {
  private static final int SLICE_BYTES = 256 << 10;

  private final CachedStore store;
  private final Database coming;
  private final EncodedChanges changes;
  private final KeyValueBatch slice = new KeyValueBatch();
  private final List<IndexedValue> values = new ArrayList<>();

  private Restoration(CachedStore store, Database coming, EncodedChanges changes) {
    this.store = store;
    this.coming = coming;
    this.changes = changes;
  }

  /**
   * Restores what {@code changes} undelete. Together with them, {@code coming} has every change.
   */
  static void run(CachedStore store, Database coming, EncodedChanges changes) {
    if (changes.undeleted.isEmpty()) {
      return;
    }
    Map<Long, byte[]> unwritten = new HashMap<>();
    KeyValueBatch writes = changes.writes;
    for (int i = 0; i < writes.size(); i++) {
      if (writes.family(i) == Family.ENTRIES
          && changes.undeleted.contains(Keys.lastNumber(writes.key(i)))) {
        unwritten.merge(Keys.lastNumber(writes.key(i)), writes.value(i), Keys::join);
      }
    }
    Restoration restoration = new Restoration(store, coming, changes);
    changes.undeleted.forEach(
        id -> restoration.restore(id, unwritten.getOrDefault(id, Database.NONE)));
    restoration.writeSlice();
    changes.sort();
  }

  private void restore(long id, byte[] unwritten) {
    EntryState state = StateCodec.decode(coming.get(Family.ENTRIES, Keys.number(id)));
    state.absorb(unwritten);
    byte[] purged = PurgedEntries.remainsOf(coming, id);
    if (purged.length > 0) {
      state.absorb(purged);
      slice.append(Family.ENTRIES, Keys.number(id), purged);
      byte[] held = store.database().get(Family.ENTRIES, Keys.number(id));
      if (state.whole() && !StateCodec.decode(held).whole()) {
        PurgedEntries.noteReturn(id, slice);
      }
    }
    if (!state.live()) {
      return;
    }
    changes.created.add(id);
    Postings.of(changes.catalog, id, state, this::addKey, values::add);
    if (state.name() instanceof Name name) {
      NameKeys.claim(id, name, slice);
      changes.claim(id, name);
    }
    state.links().forEach(link -> changes.links.add(link.group()).add(id));
    ParkedLinks.forEach(coming, id, this::restoreLink);
    coming.scanNames(
        Keys.namedMembers(id),
        at -> {
          NameKeys.ofMember(at.key(), NamedMember.decode(at.value()), this::addKey);
          return true;
        });
  }

  private void restoreLink(long member, MemberLink link) {
    EntryState fragment = new EntryState();
    changes.link(member, link, fragment);
    changes.touch(member);
    slice.append(Family.ENTRIES, Keys.number(member), StateCodec.encode(fragment));
    Postings.ofStructure(member, fragment, this::addKey);
  }

  private void addKey(byte[] key) {
    slice.put(Family.INDEX, key, Database.NONE);
    if (slice.bytes() >= SLICE_BYTES) {
      writeSlice();
    }
  }

  private void writeSlice() {
    slice.addAll(Grams.appends(values));
    store.write(slice);
    if (!values.isEmpty()) {
      store.database().layers().piecesChanged();
    }
    slice.clear();
    values.clear();
  }
}
