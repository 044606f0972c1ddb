package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.StoreHistory;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Removals;
import dev.ratchet.store.Database;
import dev.ratchet.store.Ids;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The values that a group shows for its texts. They are kept in parts, so that a read which a
 * change has disturbed reads again only the parts that it concerned.
 */
final class TextListing {
  private static final int PART_VALUES = 256;

  /** The values of the keys from its own up to the next part's. */
  private static final class Part {
    final List<byte[]> values = new ArrayList<>();

    /** Those of the values' normal forms, if two texts can show as one. */
    final Ids hashes = new Ids();

    /** The entries that its texts stand for, shown or not. */
    final Ids members = new Ids();

    /** Whether some text names no entry, and so may move with one that it does not name. */
    boolean waits;

    boolean mayBeRenamed(StoreHistory history, long usn) {
      for (int i = 0; i < members.size() && !waits; i++) {
        if (history.mayHaveChanged(members.get(i), usn)) {
          return true;
        }
      }
      return waits;
    }
  }

  private final EntryFinder lookup;
  private final PublishedState published;
  private final long group;
  private final MemberKind kind;
  private final NavigableMap<byte[], Part> parts = new TreeMap<>(Arrays::compareUnsigned);

  /** The parts show every change up to this one. Negative while they are being read. */
  private long usn = -1;

  TextListing(EntryFinder lookup, long group, MemberKind kind) {
    this.lookup = lookup;
    this.group = group;
    this.kind = kind;
    published = lookup.published();
  }

  long group() {
    return group;
  }

  /** Leaves out a name whose holder is a member by reference too, or by another text. */
  List<byte[]> values() {
    long now = published.appliedUsn();
    Set<byte[]> outdated = usn < 0 ? null : outdatedParts();
    usn = -1;
    try (ListingTurn turn = new ListingTurn()) {
      if (outdated == null) {
        parts.clear();
        read(Database.NONE, turn);
      } else {
        outdated.forEach(from -> read(from, turn));
      }
      usn = now;
      return joined();
    }
  }

  /** Null stands for all. */
  private @Nullable Set<byte[]> outdatedParts() {
    StoreHistory history = published.history();
    List<byte[]> edited = history.texts().editedSince(usn, group, kind);
    if (edited == null) {
      return null;
    }
    Set<byte[]> outdated = new TreeSet<>(Arrays::compareUnsigned);
    if (!kind.namesEntries()) {
      edited.forEach(key -> outdated.add(parts.floorKey(key)));
      return outdated;
    }
    long[] regrouped = history.regroupedSince(usn, Set.of(group));
    boolean dated = history.texts().mayBeDatedSince(usn, group);
    long[] renamed = dated ? history.renamedSince(usn) : new long[0];
    if (regrouped == null || renamed == null) {
      return null;
    } else if (dated) {
      parts.forEach((from, part) -> {
        if (part.mayBeRenamed(history, usn)) {
          outdated.add(from);
        }
      });
    }
    // An edit of one form of a value may hide or show its other forms.
    NameSpans spans = new NameSpans(published.store());
    NameResolver resolver = new NameResolver(lookup);
    Ids entries = new Ids().addAll(regrouped).addAll(renamed);
    for (byte[] key : edited) {
      spans.add(new String(NameSpans.firstRdn(key), UTF_8));
      entries.add(resolver.idOf(UidValue.nameIn(kind, key)));
    }
    for (long id : entries.sorted()) {
      if (lookup.entry(id) instanceof Entry entry) {
        spans.add(entry);
      }
    }
    spans.visit(
        UnaryOperator.identity(),
        (from, to) -> {
          outdated.addAll(parts.subMap(parts.floorKey(from), to).keySet());
          return true;
        });
    return outdated;
  }

  private void read(byte[] from, ListingTurn turn) {
    byte[] to = parts.higherKey(from);
    OverruledMembers overruled = new OverruledMembers(lookup, new NameResolver(lookup));
    Part[] last = {new Part()};
    parts.put(from, last[0]);
    new StoredTexts(lookup)
        .shown(
            group,
            kind,
            from,
            to,
            text -> {
              if (last[0].values.size() == PART_VALUES) {
                last[0] = new Part();
                parts.put(text.value().key(), last[0]);
                turn.grewTo(parts.size() * PART_VALUES);
              }
              if (text.member() == EntryId.NONE) {
                last[0].waits = true;
              } else {
                last[0].members.add(text.member());
              }
              if (!overruled.isLinked(text.holder(), group, kind)) {
                last[0].values.add(text.shown());
                if (kind.namesEntries()) {
                  last[0].hashes.add(Removals.hash(text.shownKey()));
                }
              }
              return true;
            });
  }

  private List<byte[]> joined() {
    List<byte[]> values = new ArrayList<>();
    Ids hashes = new Ids();
    for (Part part : parts.values()) {
      values.addAll(part.values);
      hashes.addAll(part.hashes.toArray());
    }
    // A set of all the names would take more memory than the answer, so hashes find the suspects.
    Set<Long> repeated = hashes.repeated();
    if (repeated.isEmpty()) {
      return values;
    }
    AttributeType type = DerivedAttributes.attr(kind).type();
    Set<ByteBuffer> seen = new HashSet<>();
    List<byte[]> distinct = new ArrayList<>(values.size());
    for (Part part : parts.values()) {
      for (int i = 0; i < part.values.size(); i++) {
        byte[] value = part.values.get(i);
        if (!repeated.contains(part.hashes.get(i))
            || seen.add(ByteBuffer.wrap(type.normalize(value)))) {
          distinct.add(value);
        }
      }
    }
    return distinct;
  }
}
