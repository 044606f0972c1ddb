package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.apply.NameKeys;
import dev.ratchet.directory.apply.ParkedLinks;
import dev.ratchet.directory.apply.PurgedEntries;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.DeletedNumbers;
import dev.ratchet.directory.index.Postings;
import dev.ratchet.directory.published.PollHorizon;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.Ber;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.Row;
import dev.ratchet.state.SharedRecord;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.IndexedValue;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The writes that leave one entry as a single state in the base, with exactly its keys. */
final class FoldedEntry {
  final long id;

  /** What the layers have for it. */
  final byte[] row;

  final KeyValueBatch batch = new KeyValueBatch();

  /** Values that enter the substring indexes. */
  final List<IndexedValue> values = new ArrayList<>(0);

  /** Names that the entry no longer claims. */
  final List<byte[]> staleNames = new ArrayList<>(0);

  /** For each lost value, the substring indexes that still list it. */
  final List<Integer> staleValues = new ArrayList<>(0);

  /** Whether the base or the layers may have keys for it that will be gone. */
  boolean losesKeys;

  /** Whether readers will find less in its record than before. */
  boolean shrinks;

  boolean deletedGroup;

  /** Whether the entry is live or can be undeleted. */
  boolean whole;

  private final PublishedState published;

  FoldedEntry(PublishedState published, long id, byte[] row) {
    this.published = published;
    this.id = id;
    this.row = row;
  }

  /** Takes nothing away, since an undelete that is not folded yet relies on the base's keys. */
  FoldedEntry append() {
    batch.append(Family.ENTRIES, Keys.number(id), row);
    putKeys(StateCodec.decode(row), true);
    losesKeys = true;
    return this;
  }

  /** It also takes out the links to those groups. */
  FoldedEntry mergeWith(byte[] stored, LongPredicate deletedGroups) {
    byte[] record = repeatsTombstone(stored) ? stored : Keys.join(stored, row);
    Row first = Row.first(id, record);
    List<EntryState> later = first.laterFragments();
    EntryState merged = StateCodec.decode(record);
    // It has to stay while the layers are read. Dated by its delete, it is purged soon after.
    EntryState state =
        merged.deleted() && wasPurged(stored, merged)
            ? StateCodec.decode(SharedRecord.of(merged))
            : merged;
    shrinks = dropLinks(state, deletedGroups);
    // What arrives for a purged entry is dropped. As a tombstone it would erase the entry
    // elsewhere.
    boolean fragment = state.isFragment();
    state.setTidy();
    deletedGroup = state.deleted() && state.isGroup();
    whole = state.whole();
    DeletedNumbers.note(state, published.schema(), batch);
    if (fragment) {
      PurgedEntries.noteLate(published.store().database(), id, state, batch);
      batch.delete(Family.ENTRIES, Keys.number(id));
    } else {
      batch.put(Family.ENTRIES, Keys.number(id), StateCodec.encode(state));
    }
    if (state.live() && row.length > 0) {
      EntryState added = stored.length == 0 ? state : later.getLast();
      putKeys(added, added.name() instanceof Name name && sameClaim(name, state));
    }

    Set<byte[]> stale = new TreeSet<>(Arrays::compareUnsigned);
    boolean plain =
        stored.length > 0 && first.live() && !shrinks && onlyLinksHaveKeys(first, later);
    if (plain) {
      findEndedLinks(later, state, stale);
    } else if (stored.length > 0 || state.deletions().size() > 1) {
      findStale(published.catalog(), StateCodec.fragments(record), state, stale);
    }
    losesKeys = !plain || !stale.isEmpty() || state.isGroup();
    replaceTimes(first, fragment ? null : state, stale);
    stale.forEach(key -> batch.delete(Family.INDEX, key));
    return this;
  }

  /** A mount may bring a delete again, which must not put off its purge. */
  private boolean repeatsTombstone(byte[] stored) {
    return stored.length > 0
        && StateCodec.isDeleted(stored)
        && Arrays.equals(
            SharedRecord.of(StateCodec.decode(stored)),
            SharedRecord.of(StateCodec.decode(Keys.join(stored, row))));
  }

  /**
   * Whether the base has only the deletes of a purged tombstone, and nothing cancels any of them.
   */
  private static boolean wasPurged(byte[] stored, EntryState state) {
    EntryState deletes = StateCodec.decode(stored);
    return deletes.isFragment()
        && deletes.deleted()
        && state.deletions().containsAll(deletes.deletions());
  }

  private void putKeys(EntryState added, boolean claims) {
    Postings.of(
        published.catalog(),
        id,
        added,
        key -> batch.put(Family.INDEX, key, Database.NONE),
        values::add);
    if (claims && added.name() instanceof Name name) {
      NameKeys.claim(id, name, batch);
    }
  }

  private void replaceTimes(Row first, @Nullable EntryState state, Set<byte[]> stale) {
    PollHorizon horizon = published.horizon();
    Postings.ofTimes(id, first, stale::add);
    if (state != null) {
      Postings.ofTimes(
          id,
          state,
          key -> {
            stale.remove(key);
            if (!horizon.hides(key)) {
              batch.put(Family.INDEX, key, Database.NONE);
            }
          });
    }
    stale.removeIf(horizon::hides);
  }

  /** As after password resets and group edits, which leave the other keys as they were. */
  private boolean onlyLinksHaveKeys(Row first, List<EntryState> fragments) {
    Catalog catalog = published.catalog();
    for (EntryState fragment : fragments) {
      if (fragment.name() != null || fragment.carriesMark() || fragment.deleted()) {
        return false;
      }
      for (AttributeState attribute : fragment.attributes()) {
        AttributeType type = catalog.schema().attr(attribute.name()).type();
        if (!catalog.indexes(type).isEmpty()
            || (Postings.mayHaveKeys(catalog, type) && !removesNothing(attribute, first))) {
          return false;
        }
      }
    }
    return true;
  }

  /** Every reset removes a hash that few entries have. */
  private static boolean removesNothing(AttributeState edit, Row first) {
    byte[] ber = first.bytes();
    for (int at = first.attributesOffset(); at < first.attributesEnd(); at = Ber.end(ber, at)) {
      if (Ber.name(ber, at).equalsIgnoreCase(edit.name())) {
        return false;
      }
    }
    return edit.values().isEmpty() && !first.flawed();
  }

  private void findEndedLinks(List<EntryState> fragments, EntryState state, Set<byte[]> stale) {
    for (EntryState fragment : fragments) {
      for (MemberLink link : fragment.links()) {
        if (state.link(link.group(), link.kind()) instanceof MemberLink last && !last.present()) {
          stale.add(Postings.ofLink(id, link));
        }
      }
    }
  }

  private void findStale(
      Catalog catalog, List<EntryState> fragments, EntryState state, Set<byte[]> stale) {
    Set<AttributeType> changedTypes = new HashSet<>();
    for (EntryState fragment : fragments) {
      lostKeys(catalog, fragment, state, stale::add, changedTypes);
      if (fragment.name() instanceof Name name && (state.deleted() || !sameClaim(name, state))) {
        staleNames.add(Keys.name(name.parent(), name.normalizedRdn()));
      }
    }
    if (state.live()) {
      Postings.ofStructure(id, state, stale::remove);
      for (AttributeState kept :
          changedTypes.isEmpty() ? List.<AttributeState>of() : state.indexedAttributes()) {
        AttributeType type = catalog.schema().attr(kept.name()).type();
        if (changedTypes.contains(type)) {
          Postings.ofAttribute(catalog.indexes(type), type, id, kept, stale::remove, null);
        }
      }
    }
  }

  private boolean dropLinks(EntryState state, LongPredicate deletedGroups) {
    List<MemberLink> dropped = state.removeLinks(deletedGroups);
    for (MemberLink link : dropped) {
      if (PurgedEntries.mayReturn(published.store().database(), link.group())) {
        ParkedLinks.park(id, link, batch);
      }
    }
    return !dropped.isEmpty();
  }

  /** The fragment's keys, less those of attributes that nothing has touched since. */
  private void lostKeys(
      Catalog catalog,
      EntryState fragment,
      EntryState state,
      Consumer<byte[]> keys,
      Set<AttributeType> changedTypes) {
    Postings.ofStructure(id, fragment, keys);
    for (AttributeState attribute : fragment.indexedAttributes()) {
      AttributeState kept = state.deleted() ? null : state.attribute(attribute.name());
      if (kept == null || !kept.keepsAllOf(attribute)) {
        AttributeType type = catalog.schema().attr(attribute.name()).type();
        if (Postings.mayHaveKeys(catalog, type)) {
          changedTypes.add(type);
          Postings.ofAttribute(
              catalog.indexes(type),
              type,
              id,
              attribute,
              keys,
              lost -> staleValues.add(lost.index()));
        }
      }
    }
  }

  private static boolean sameClaim(Name name, EntryState state) {
    return state.name() instanceof Name kept
        && kept.parent() == name.parent()
        && kept.normalizedRdn().equals(name.normalizedRdn());
  }
}
