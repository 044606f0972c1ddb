package dev.ratchet.directory.apply;

import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.state.Ber;
import dev.ratchet.directory.state.Row;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.model.ByteWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The names of the entries that groups hold by reference, ready to send. Listing a group costs one
 * read for each member, so lists are kept, and a later read looks again only at the entries that
 * the {@link MembershipLog} names.
 */
public final class MemberLists {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 16;
  private static final int LIST_OVERHEAD_BYTES = 200;
  private static final int TYPICAL_NAME_BYTES = 72;
  private static final Listing EMPTY = new Listing(0, new long[0], new int[1], new byte[0]);

  final MembershipLog log = new MembershipLog();

  private final Shown shown;
  private final LinkedHashMap<Long, Listing> recent = new LinkedHashMap<>(16, 0.75f, true);
  private long bytes;

  /**
   * It shows every change up to {@code usn}, and perhaps later ones.
   *
   * @param starts where each member's value starts within the set, and then the set's length
   * @param ber the whole attribute, which ends with that set
   */
  private record Listing(long usn, long[] ids, int[] starts, byte[] ber) {
    long weight() {
      return LIST_OVERHEAD_BYTES + ber.length + (long) ids.length * (Long.BYTES + Integer.BYTES);
    }
  }

  MemberLists(Shown shown) {
    this.shown = shown;
  }

  /** The attribute in BER, which the caller must not change, or null if it has no such values. */
  public byte @Nullable [] attribute(long group, MemberKind kind, String name) {
    Long key = kind == MemberKind.MEMBER ? group : ~group;
    long usn = shown.appliedUsn();
    Listing known = recall(key);
    long[] changed = known == null ? null : log.since(known.usn, group, known.ids);
    Listing current;
    if (known == null || changed == null) {
      long[] candidates = shown.store().term(Keys.membersTerm(group, kind));
      current = patch(EMPTY, candidates, usn, group, kind, name);
    } else if (changed.length == 0) {
      current = new Listing(usn, known.ids, known.starts, known.ber);
    } else {
      current = patch(known, changed, usn, group, kind, name);
    }
    keep(key, current);
    return current.ids.length == 0 ? null : current.ber;
  }

  /** Merges what is known with the present state of the {@code changed} entries, both by ID. */
  private Listing patch(
      Listing known, long[] changed, long usn, long group, MemberKind kind, String name) {
    int knownLength = known.starts[known.ids.length];
    int knownSet = known.ber.length - knownLength;
    ByteWriter set = new ByteWriter(knownLength + changed.length * TYPICAL_NAME_BYTES);
    long[] ids = new long[known.ids.length + changed.length];
    int[] starts = new int[ids.length + 1];
    int size = 0;
    for (int old = 0, next = 0; old < known.ids.length || next < changed.length; ) {
      if (next == changed.length || (old < known.ids.length && known.ids[old] < changed[next])) {
        int start = known.starts[old];
        set.raw(known.ber, knownSet + start, known.starts[old + 1] - start);
        ids[size++] = known.ids[old++];
      } else {
        long id = changed[next++];
        old += old < known.ids.length && known.ids[old] == id ? 1 : 0;
        Row row = shown.store().row(id);
        if (row != null && Ids.contains(row.groups(kind), group)) {
          set.raw(Ber.value(shown.tree().place(row).dnBytes()));
          ids[size++] = id;
        }
      }
      starts[size] = set.size();
    }
    return new Listing(
        usn, Arrays.copyOf(ids, size), Arrays.copyOf(starts, size + 1), Ber.attribute(name, set));
  }

  private synchronized @Nullable Listing recall(Long key) {
    return recent.get(key);
  }

  private synchronized void keep(Long key, Listing listing) {
    Listing replaced = recent.put(key, listing);
    bytes += listing.weight() - (replaced == null ? 0 : replaced.weight());
    while (bytes > MAX_BYTES) {
      bytes -= recent.pollFirstEntry().getValue().weight();
    }
  }
}
