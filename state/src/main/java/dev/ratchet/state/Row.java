package dev.ratchet.state;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.Invariant;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The front of an encoded state: all that a read needs, with the stamps left undecoded. {@link
 * StateCodec} gives the layout.
 */
public final class Row {
  private static final long[] NO_GROUPS = {};

  private final long id;
  private final byte[] bytes;
  final int end;
  final int flags;
  final int memberKinds;
  private final long usn;
  private final long arrivedSeconds;
  private final long modifiedSeconds;
  private long createdSeconds;
  private int uuidOffset;
  private long parent;
  private int nameOffset;
  private int nameEnd;
  private int rdnOffset;
  private int rdnLength;
  private final int attributesOffset;
  private final int attributesEnd;
  private @Nullable Name name;
  private @Nullable EntryState state;
  private @Nullable EntryState signInState;

  Row(long id, byte[] bytes, int offset) {
    this.id = id;
    this.bytes = bytes;
    ByteReader in = new ByteReader(bytes, offset, bytes.length - offset);
    end = in.varInt() + in.position();
    flags = in.unsignedByte();
    memberKinds = in.unsignedByte();
    usn = in.varLong();
    arrivedSeconds = in.varLong();
    modifiedSeconds = in.varLong();
    if (has(StateCodec.CREATED)) {
      createdSeconds = in.varLong();
      uuidOffset = in.skip(2 * Long.BYTES);
    }
    if (has(StateCodec.NAMED)) {
      nameOffset = in.position();
      parent = in.varLong();
      rdnLength = in.varInt();
      rdnOffset = in.skip(rdnLength);
      in.skip(in.varInt());
      nameEnd = in.position();
    }
    attributesOffset = in.skip(in.varInt());
    attributesEnd = in.position();
  }

  /** The entry in a {@linkplain StateCodec#fold folded} record, or null if it is not live. */
  public static @Nullable Row live(long id, byte[] folded) {
    if (folded.length == 0) {
      return null;
    }
    Row row = new Row(id, folded, 0);
    return row.live() ? row : null;
  }

  /** The first state of a record, whatever follows it. */
  public static Row first(long id, byte[] record) {
    return new Row(id, record, 0);
  }

  public boolean live() {
    return has(StateCodec.CREATED) && !has(StateCodec.DELETED);
  }

  public boolean tidy() {
    return has(StateCodec.TIDY);
  }

  /** The record's states after this one, each by itself. */
  public List<EntryState> laterFragments() {
    return StateCodec.fragments(Arrays.copyOfRange(bytes, end, bytes.length));
  }

  /** The first state in {@code bytes}, which need not be a whole entry. */
  public static Row fragment(long id, byte[] bytes) {
    return new Row(id, bytes, 0);
  }

  boolean has(int flag) {
    return (flags & flag) != 0;
  }

  public long id() {
    return id;
  }

  public byte[] bytes() {
    return bytes;
  }

  public UUID uuid() {
    ByteReader in = new ByteReader(bytes, uuidOffset, 2 * Long.BYTES);
    return new UUID(in.fixed64(), in.fixed64());
  }

  public long usn() {
    return usn;
  }

  public long arrivedSeconds() {
    return arrivedSeconds;
  }

  public long modifiedSeconds() {
    return modifiedSeconds;
  }

  public long createdSeconds() {
    return createdSeconds;
  }

  public long parent() {
    return parent;
  }

  public Name name() {
    if (name == null) {
      Invariant.check(has(StateCodec.NAMED), "a live entry has a name");
      name = Name.read(new ByteReader(bytes, nameOffset, nameEnd - nameOffset));
    }
    return name;
  }

  /** The stored RDN followed by {@code suffix}, without decoding either. */
  public byte[] rdnAnd(byte[] suffix) {
    byte[] dn = new byte[rdnLength + suffix.length];
    System.arraycopy(bytes, rdnOffset, dn, 0, rdnLength);
    System.arraycopy(suffix, 0, dn, rdnLength, suffix.length);
    return dn;
  }

  public boolean marked() {
    return has(StateCodec.MARKED);
  }

  /** Whether a merge may have left it without its naming value, or with one value spelled twice. */
  public boolean flawed() {
    return has(StateCodec.FLAWED);
  }

  public boolean isGroup() {
    return memberKinds != 0;
  }

  /** Whether the entry has, or has had, such members. */
  public boolean hasMembers(MemberKind kind) {
    return (memberKinds & (1 << kind.code())) != 0;
  }

  /** Where the live attributes start, one after another, in BER. */
  public int attributesOffset() {
    return attributesOffset;
  }

  public int attributesEnd() {
    return attributesEnd;
  }

  /** The groups that hold this entry by reference, in order; some may have been deleted since. */
  public long[] groups(@Nullable MemberKind kind) {
    ByteReader in = afterAttributes();
    int count = in.count();
    if (count == 0) {
      return NO_GROUPS;
    }
    long[] groups = new long[count];
    int size = 0;
    for (int i = 0; i < count; i++) {
      long group = in.varLong();
      int code = in.unsignedByte();
      if ((kind == null || code == kind.code()) && (size == 0 || groups[size - 1] != group)) {
        groups[size++] = group;
      }
    }
    return size == count ? groups : Arrays.copyOf(groups, size);
  }

  /** Whether an attribute of that name may have been removed. False is certain, and cheap. */
  boolean mayHaveRemoved(byte[] name) {
    for (int at = attributesEnd; at + name.length <= end; at++) {
      if (bytes[at] == name[0]
          && Arrays.equals(bytes, at, at + name.length, name, 0, name.length)) {
        return true;
      }
    }
    return false;
  }

  /** The whole state with its stamps. It is shared, so the caller must not change it. */
  public EntryState state() {
    if (state == null) {
      state = StateCodec.decode(bytes);
    }
    return state;
  }

  /** One attribute of the {@link #state}. */
  public @Nullable AttributeState attribute(String name) {
    return (SignInAttributes.include(name) ? signInState() : state()).attribute(name);
  }

  /** Those of the {@link #state}. */
  public List<Deletion> deletions() {
    return signInState().deletions();
  }

  private EntryState signInState() {
    if (signInState == null) {
      signInState = state != null ? state : StateCodec.decodeForSignIn(bytes);
    }
    return signInState;
  }

  ByteReader afterAttributes() {
    return new ByteReader(bytes, attributesEnd, end - attributesEnd);
  }
}
