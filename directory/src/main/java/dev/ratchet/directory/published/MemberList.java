package dev.ratchet.directory.published;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.state.Ber;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Ids;
import java.util.Arrays;
import java.util.List;

/** The names of a group's members in ID order, encoded as one attribute. Immutable. */
public final class MemberList {
  static final MemberList EMPTY = new MemberList(new long[0], new int[1], new byte[0]);

  private final long[] ids;

  /** Where each value starts within the set, and then the set's length. */
  private final int[] starts;

  /** The whole attribute, which ends with that set. */
  private final byte[] ber;

  private MemberList(long[] ids, int[] starts, byte[] ber) {
    this.ids = ids;
    this.starts = starts;
    this.ber = ber;
  }

  public int size() {
    return ids.length;
  }

  /** The caller must not change it. */
  public long[] ids() {
    return ids;
  }

  /** The caller must not change it. */
  public byte[] ber() {
    return ber;
  }

  /** A member's name with a character for each byte, which is quick to hash. */
  public String latin1(int index) {
    int start = Ber.content(ber, offset(index));
    return new String(ber, start, offset(index + 1) - start, ISO_8859_1);
  }

  /** This list, followed by values that refer to no entry and so have no ID. */
  public MemberList and(List<byte[]> values, String attribute) {
    Builder both = new Builder(size() + values.size(), ber.length + 32 * values.size());
    both.add(this, 0, size());
    values.forEach(value -> both.add(EntryId.NONE, value));
    return both.build(attribute);
  }

  /** {@code members} are in order. */
  public MemberList without(long[] members, String attribute) {
    return members.length == 0 ? this : patch(members, EMPTY, attribute);
  }

  long weight() {
    return ber.length + (long) ids.length * (Long.BYTES + Integer.BYTES);
  }

  /** Drops the {@code changed} members, and puts in those of them that {@code fresh} has. */
  MemberList patch(long[] changed, MemberList fresh, String attribute) {
    Builder patched = new Builder(size() + fresh.size(), ber.length + fresh.ber.length);
    int old = 0;
    int next = 0;
    for (long id : changed) {
      int at = Arrays.binarySearch(ids, old, ids.length, id);
      patched.add(this, old, at < 0 ? -at - 1 : at);
      old = at < 0 ? -at - 1 : at + 1;
      if (Ids.contains(fresh.ids, id)) {
        patched.add(fresh, next, ++next);
      }
    }
    return patched.add(this, old, size()).build(attribute);
  }

  private int offset(int index) {
    return ber.length - starts[ids.length] + starts[index];
  }

  /** Takes members in ID order. */
  static final class Builder {
    private final long[] ids;
    private final int[] starts;
    private final ByteWriter set;
    private int size;

    Builder(int maxMembers, int expectedBytes) {
      ids = new long[maxMembers];
      starts = new int[maxMembers + 1];
      set = new ByteWriter(expectedBytes);
    }

    void add(long id, byte[] name) {
      ids[size++] = id;
      starts[size] = set.raw(Ber.value(name)).size();
    }

    Builder add(MemberList list, int from, int to) {
      int shift = set.size() - list.starts[from];
      System.arraycopy(list.ids, from, ids, size, to - from);
      for (int i = from + 1; i <= to; i++) {
        starts[++size] = list.starts[i] + shift;
      }
      set.raw(list.ber, list.offset(from), list.starts[to] - list.starts[from]);
      return this;
    }

    MemberList build(String attribute) {
      return new MemberList(
          Arrays.copyOf(ids, size), Arrays.copyOf(starts, size + 1), Ber.attribute(attribute, set));
    }
  }
}
