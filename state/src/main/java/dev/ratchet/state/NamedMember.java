package dev.ratchet.state;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;

/** A member value that refers to no entry. Each has a record of its own, under its group's key. */
public record NamedMember(byte[] value, boolean present, Stamp stamp) {
  public static NamedMember decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new NamedMember(
        in.bytes(), in.flag(), in.hasMore() ? Stamp.read(in) : EntryState.IMPORTED);
  }

  /** The edit that gave this last word on the value with that key. */
  public Edit.MemberName edit(MemberKind kind, byte[] key) {
    return new Edit.MemberName(kind, key, value, present);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().bytes(value).flag(present);
    if (stamp.beats(EntryState.IMPORTED)) {
      stamp.write(out);
    }
    return out.toArray();
  }
}
