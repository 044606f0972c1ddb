package dev.ratchet.state;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;

/**
 * A member value that refers to no entry. Each has a record of its own, under its group's key.
 *
 * @param began the highest {@link Edit.MemberName#began} of all its edits
 */
public record NamedMember(byte[] value, boolean present, Stamp stamp, long began) {
  public static NamedMember decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new NamedMember(
        in.bytes(),
        in.flag(),
        in.hasMore() ? Stamp.read(in) : EntryState.IMPORTED,
        in.hasMore() ? in.varLong() : 0);
  }

  /** Two records of one value as one. */
  public static byte[] merge(byte[] a, byte[] b) {
    NamedMember one = decode(a);
    NamedMember other = decode(b);
    boolean first = one.stamp.beats(other.stamp);
    NamedMember last = first ? one : other;
    long began = Math.max(one.began, other.began);
    return began > last.began
        ? new NamedMember(last.value, last.present, last.stamp, began).encode()
        : first ? a : b;
  }

  /** The edit that gave this last word on the value with that key. */
  public Edit.MemberName edit(MemberKind kind, byte[] key) {
    return new Edit.MemberName(kind, key, value, present).since(began);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().bytes(value).flag(present);
    if (stamp.beats(EntryState.IMPORTED)) {
      stamp.write(out);
    }
    return (began == 0 ? out : out.varLong(began)).toArray();
  }
}
