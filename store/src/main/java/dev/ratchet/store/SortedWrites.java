package dev.ratchet.store;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A batch's writes, read in order where they lie. Nobody looks a key up before they are a layer, so
 * one sort does what a memory table would do at several times the cost.
 */
final class SortedWrites implements MergeSource {
  /** So many values of a key are condensed into one, or joining them would take squared time. */
  private static final int MAX_JOINED = 16;

  private final KeyValueBatch writes;
  private final Sections layout;
  private final int[] order;

  /** The batch must not change while this is in use. */
  SortedWrites(KeyValueBatch writes, Sections layout) {
    this.writes = writes;
    this.layout = layout;
    order = writes.order();
  }

  @Override
  public Set<String> sections() {
    return layout.names;
  }

  @Override
  public KeyScan rows(long fromId) {
    return new Scan(Family.ENTRIES, Database.NONE, Keys.number(fromId));
  }

  @Override
  public @Nullable KeyScan keys(String section, byte[] from, int filtered) {
    if (section.equals(Sections.NAMES)) {
      return new Scan(Family.NAMES, Database.NONE, from);
    } else if (section.equals(Sections.PARENTS)) {
      return parents().keys(Sections.NAMES, from, 0);
    }
    // An index and the one that is being built to replace it have one section.
    List<KeyScan> scans =
        layout.byNumber.entrySet().stream()
            .filter(index -> index.getValue().equals(section))
            .map(Map.Entry::getKey)
            .<KeyScan>map(index -> new Scan(Family.INDEX, Keys.index(index), from))
            .toList();
    return MergedScan.of(Family.INDEX, scans);
  }

  private SortedWrites parents() {
    KeyValueBatch parents = new KeyValueBatch();
    for (KeyScan names = new Scan(Family.NAMES, Database.NONE, Database.NONE); names.next(); ) {
      parents.put(Family.NAMES, Arrays.copyOf(names.key(), Long.BYTES), Database.NONE);
    }
    return new SortedWrites(parents, layout);
  }

  /** The place in {@link #order} of the first write at or after a family's key. */
  private int placeOf(int family, byte[] key) {
    int low = 0;
    for (int high = order.length; low < high; ) {
      int middle = (low + high) >>> 1;
      int found = writes.family(order[middle]).id;
      if (found < family
          || (found == family && Arrays.compareUnsigned(writes.key(order[middle]), key) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** The keys that start with a prefix, without it. */
  private final class Scan implements KeyScan {
    private final Family family;
    private final int skipped;
    private final int end;
    private int next;
    private byte[] key = Database.NONE;
    private byte[] value = Database.NONE;

    Scan(Family family, byte[] prefix, byte[] from) {
      this.family = family;
      skipped = prefix.length;
      next = placeOf(family.id, Keys.join(prefix, from));
      end = skipped == 0 ? placeOf(family.id + 1, prefix) : placeOf(family.id, Keys.after(prefix));
    }

    @Override
    public boolean next() {
      if (next == end) {
        return false;
      }
      int first = order[next++];
      key = writes.keyAfter(first, skipped);
      value = writes.value(first);
      for (int joined = 1; next < end && writes.haveSameKey(first, order[next]); joined++) {
        value = family.join(key, value, writes.value(order[next++]));
        value = joined % MAX_JOINED == 0 ? family.condense(key, value) : value;
      }
      return true;
    }

    @Override
    public byte[] key() {
      return key;
    }

    @Override
    public byte[] value() {
      return value;
    }
  }
}
