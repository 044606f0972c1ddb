package dev.ratchet.directory.upkeep;

import dev.ratchet.directory.apply.ParkedLinks;
import dev.ratchet.directory.change.Name;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Postings;
import dev.ratchet.directory.published.PollHorizon;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.state.AttributeState;
import dev.ratchet.directory.state.EntryState;
import dev.ratchet.directory.state.MemberLink;
import dev.ratchet.directory.state.Row;
import dev.ratchet.directory.state.StateCodec;
import dev.ratchet.directory.storage.CachedStore;
import dev.ratchet.directory.storage.Database;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.KeyValueBatch;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.schema.AttributeType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The writes that leave one entry as a single state, with none of the keys of what it has lost. */
final class Tidying {
  private static final int MAX_SPARED_FRAGMENTS = 2;
  private static final int MAX_SPARED_BYTES = 1024;

  /** How much is done for an entry, from the most to the least. */
  enum Care {
    /** Even an unchanged entry is tidied, which drops its links to deleted groups. */
    THOROUGH,
    USUAL,
    /** Its groups are not read, so links to deleted ones stay until a reader minds them. */
    HURRIED,
    /** Nor does it get keys for its times. They are past the horizon, or still in the log. */
    UNDATED,
    /** Nor is its record written again, if it has only a few small additions. */
    SPARING
  }

  final long id;
  final KeyValueBatch batch = new KeyValueBatch();

  /** Names that the entry no longer claims. */
  final List<byte[]> staleNames = new ArrayList<>();

  /** For each lost value, the substring indexes that still list it. */
  final List<Integer> staleValues = new ArrayList<>();

  boolean deletedGroup;

  /** Whether the entry is live or can be undeleted. */
  boolean whole;

  private final PollHorizon horizon;

  Tidying(PublishedState published, long id, byte[] record, Care care) {
    this.id = id;
    horizon = published.log().horizon();
    if (record.length == 0) {
      return;
    }
    Row first = Row.first(id, record);
    List<EntryState> later = first.laterFragments();
    boolean plain = first.live() && onlyLinksHaveKeys(published, later);
    Set<byte[]> stale = new TreeSet<>(Arrays::compareUnsigned);
    if (care == Care.SPARING
        && plain
        && later.size() <= MAX_SPARED_FRAGMENTS
        && first.laterBytes() <= MAX_SPARED_BYTES) {
      if (later.stream().anyMatch(fragment -> !fragment.links().isEmpty())) {
        findEndedLinks(later, StateCodec.decode(record), stale);
        stale.forEach(key -> batch.delete(Family.INDEX, key));
      }
      return;
    }
    EntryState state = StateCodec.decode(record);
    if (later.isEmpty() && state.tidy() && care != Care.THOROUGH) {
      if (state.live()) {
        putTimes(state, care);
      }
      return;
    }
    int links = state.links().size();
    if (care == Care.THOROUGH || care == Care.USUAL) {
      dropLinksToDeletedGroups(published.store(), state);
    }
    // What arrives for a purged entry is dropped. As a tombstone it would erase the entry
    // elsewhere.
    boolean fragment = state.isFragment();
    state.setTidy();
    deletedGroup = state.deleted() && state.isGroup();
    whole = state.whole();
    if (fragment) {
      batch.delete(Family.ENTRIES, Keys.number(id));
    } else {
      batch.put(Family.ENTRIES, Keys.number(id), StateCodec.encode(state));
    }

    if (plain && state.links().size() == links) {
      findEndedLinks(later, state, stale);
    } else {
      findStale(published.catalog(), StateCodec.fragments(record), state, stale);
    }
    Postings.ofTimes(id, first, stale::add);
    Postings.ofTimes(id, state, stale::remove);
    stale.removeIf(horizon::hides);
    stale.forEach(key -> batch.delete(Family.INDEX, key));
    if (!fragment) {
      putTimes(state, care);
    }
  }

  private void putTimes(EntryState state, Care care) {
    if (care.compareTo(Care.UNDATED) < 0 || !state.live()) {
      Postings.ofTimes(
          id,
          state,
          key -> {
            if (!horizon.hides(key)) {
              batch.put(Family.INDEX, key, Database.NONE);
            }
          });
    }
  }

  /** As after password resets and group edits, which leave the other keys as they were. */
  private static boolean onlyLinksHaveKeys(PublishedState published, List<EntryState> fragments) {
    Catalog catalog = published.catalog();
    for (EntryState fragment : fragments) {
      if (fragment.name() != null || fragment.carriesMark() || fragment.deleted()) {
        return false;
      }
      for (AttributeState attribute : fragment.attributes()) {
        if (Postings.mayHaveKeys(catalog, catalog.schema().attr(attribute.name()).type())) {
          return false;
        }
      }
    }
    return true;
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

  private void dropLinksToDeletedGroups(CachedStore store, EntryState state) {
    for (MemberLink link : state.removeLinks(group -> store.row(group) == null)) {
      if (StateCodec.decode(store.database().get(Family.ENTRIES, Keys.number(link.group())))
          .whole()) {
        ParkedLinks.park(id, link, batch);
      }
    }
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
