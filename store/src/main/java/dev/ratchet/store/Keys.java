package dev.ratchet.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.state.change.MemberKind;
import java.util.Arrays;
import java.util.UUID;

/**
 * Every key's layout. An index key is a <i>term</i> (index number, value, 0) and then an entry's
 * ID, so one index serves equality, presence, ordering and prefixes.
 */
public final class Keys {
  /** See {@link EntryEvent}. */
  public static final int EVENT_INDEX = 0;

  public static final int UUID_INDEX = 1;
  public static final int USN_INDEX = 2;
  public static final int ARRIVAL_INDEX = 3;
  public static final int MEMBERS_INDEX = 4;
  public static final int MEMBER_NAME_INDEX = 5;
  public static final int MARKED_INDEX = 6;
  public static final int TOMBSTONE_INDEX = 7;

  /** The hash of a DN, and in place of an ID each version at which an entry gave it up. */
  public static final int VACATED_INDEX = 8;

  /** The member values of deleted groups, which their members' records no longer hold. */
  public static final int PARKED_LINK_INDEX = 9;

  /** The memberships and the cancelled deletes of each purged tombstone. */
  public static final int PURGED_PART_INDEX = 10;

  /** The deletes that were in force on each purged tombstone. */
  public static final int PURGED_DELETE_INDEX = 11;

  /** The IDs of purged tombstones that had no stamp. */
  public static final int PURGED_INDEX = 12;

  /** Who gave up each name under format 3, and when. */
  public static final int FORMER_NAME_INDEX = 13;

  /** The entries whose RDNs have invisible characters, by what those RDNs look like. */
  public static final int LOOK_ALIKE_INDEX = 14;

  /** The entries with a bound value of an attribute that is not built in, by that one's name. */
  public static final int BOUND_INDEX = 15;

  public static final int FIRST_ATTRIBUTE_INDEX = 16;

  /** Longer values are cut, which can only add candidates. */
  public static final int MAX_TERM_VALUE_BYTES = 128;

  public static final int INDEX_NUMBER_BYTES = 2;
  public static final int MAX_INDEX_KEY_BYTES =
      INDEX_NUMBER_BYTES + MAX_TERM_VALUE_BYTES + 1 + Long.BYTES;

  /** Kinds of key in {@link Family#META}. */
  public enum Meta {
    IDENTITY('a'),
    PROGRESS('b'),
    INDEXES('c'),
    CONTESTED('d'),
    SUSPECT('e'),
    /** Formats 1 to 3 wrote this and the next. */
    LOG('f'),
    RECENT_VALUES('g'),
    STALE_VALUES('h'),
    REACHED('i'),
    /** Only 0.3.0 wrote it. */
    REACHED_BY_FILES('j'),
    LAYERS('l'),
    ARRIVAL_MINUTES('m'),
    DELETED_NUMBER('n'),
    NUMBERS_NOTED('t'),
    POLL_HORIZON('o'),
    /** Only formats 2 and 3 wrote it. */
    PURGED_DELETES('p'),
    PURGED_USN('q'),
    LAST_SERVED('r'),
    RETURNED_AFTER_PURGE('u'),
    SYNC_FLOOR('s');

    private final byte code;

    Meta(char code) {
      this.code = (byte) code;
    }

    public byte[] key() {
      return new byte[] {code};
    }

    public byte[] key(byte[] rest) {
      return join(key(), rest);
    }
  }

  private Keys() {}

  public static byte[] number(long value) {
    byte[] key = new byte[Long.BYTES];
    put(key, 0, value);
    return key;
  }

  public static long numberAt(byte[] key, int offset) {
    long value = 0;
    for (int i = 0; i < Long.BYTES; i++) {
      value = value << 8 | (key[offset + i] & 0xFF);
    }
    return value;
  }

  public static long lastNumber(byte[] key) {
    return numberAt(key, key.length - Long.BYTES);
  }

  public static byte[] name(long parent, String normalizedRdn) {
    return join(number(parent), normalizedRdn.getBytes(UTF_8));
  }

  /** The sign bit keeps a group's named members apart from its children. */
  public static byte[] namedMembers(long group) {
    return number(group | Long.MIN_VALUE);
  }

  public static byte[] namedMember(long group, MemberKind kind, byte[] key) {
    return join(namedMembers(group), withKind(kind, key));
  }

  public static boolean isNamedMember(byte[] name) {
    return name[0] < 0;
  }

  public static MemberKind kindOf(byte[] namedMember) {
    return MemberKind.ofCode(namedMember[Long.BYTES]);
  }

  public static byte[] memberKeyOf(byte[] namedMember) {
    return Arrays.copyOfRange(namedMember, Long.BYTES + 1, namedMember.length);
  }

  public static byte[] index(int index) {
    return new byte[] {(byte) (index >> 8), (byte) index};
  }

  public static int indexOf(byte[] key) {
    return (key[0] & 0xFF) << 8 | (key[1] & 0xFF);
  }

  /** Whether a key is in an index of times or USNs, which is read only by range. */
  public static boolean isTime(byte[] key) {
    int index = indexOf(key);
    return index == USN_INDEX || index == ARRIVAL_INDEX || index == TOMBSTONE_INDEX;
  }

  /** What every key of a value that starts with {@code value} starts with. */
  public static byte[] prefix(int index, byte[] value) {
    return start(index, value, 0);
  }

  public static byte[] term(int index, byte[] value) {
    return start(index, value, 1);
  }

  public static byte[] posting(int index, byte[] value, long id) {
    byte[] key = start(index, value, 1 + Long.BYTES);
    put(key, key.length - Long.BYTES, id);
    return key;
  }

  public static byte[] posting(byte[] term, long id) {
    return join(term, number(id));
  }

  public static byte[] termOf(byte[] posting) {
    return Arrays.copyOf(posting, posting.length - Long.BYTES);
  }

  public static byte[] uuidTerm(UUID uuid) {
    return term(
        UUID_INDEX,
        join(number(uuid.getMostSignificantBits()), number(uuid.getLeastSignificantBits())));
  }

  public static byte[] membersTerm(long group, MemberKind kind) {
    return term(MEMBERS_INDEX, join(number(group), new byte[] {(byte) kind.code()}));
  }

  public static byte[] memberNameTerm(MemberKind kind, byte[] key) {
    return term(MEMBER_NAME_INDEX, withKind(kind, key));
  }

  /** It has a posting once the group has lost a value that was written before its entry. */
  public static byte[] removedMemberNamesTerm(long group, MemberKind kind) {
    return memberNameTerm(kind, ("," + group).getBytes(UTF_8));
  }

  public static byte[] memberNamePrefix(MemberKind kind) {
    return memberNamePrefix(kind, new byte[0]);
  }

  public static byte[] memberNamePrefix(MemberKind kind, byte[] start) {
    return prefix(MEMBER_NAME_INDEX, withKind(kind, start));
  }

  /** The least key above all that start with {@code prefix}. */
  public static byte[] after(byte[] prefix) {
    int length = prefix.length;
    while (prefix[length - 1] == (byte) 0xFF) {
      length--;
    }
    byte[] next = Arrays.copyOf(prefix, length);
    next[length - 1]++;
    return next;
  }

  /** The least key above this one. */
  public static byte[] next(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  public static long hash(byte[] key) {
    return ByteCache.hash(0, key);
  }

  public static byte[] join(byte[] a, byte[] b) {
    byte[] both = Arrays.copyOf(a, a.length + b.length);
    System.arraycopy(b, 0, both, a.length, b.length);
    return both;
  }

  private static byte[] withKind(MemberKind kind, byte[] key) {
    return join(new byte[] {(byte) kind.code()}, key);
  }

  private static byte[] start(int index, byte[] value, int room) {
    int length = Math.min(value.length, MAX_TERM_VALUE_BYTES);
    byte[] key = new byte[INDEX_NUMBER_BYTES + length + room];
    key[0] = (byte) (index >> 8);
    key[1] = (byte) index;
    System.arraycopy(value, 0, key, INDEX_NUMBER_BYTES, length);
    return key;
  }

  private static void put(byte[] key, int offset, long value) {
    for (int i = 0; i < Long.BYTES; i++) {
      key[offset + i] = (byte) (value >>> (56 - 8 * i));
    }
  }
}
