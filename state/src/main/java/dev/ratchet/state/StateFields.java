package dev.ratchet.state;

import dev.ratchet.model.BerHeader;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;

/**
 * Finds the fields of one encoded state, for a codec that packs each kind in its own way. What lies
 * between them is flags, counts and tags. For one thread.
 */
public final class StateFields {
  /** Each length and number in a field is in its shortest encoding. */
  public enum Kind {
    /** A varint. */
    NUMBER,
    SECONDS,
    PARENT,
    GROUP,
    /** 16 bytes. */
    UUID,
    /** Bytes after a varint of their number. */
    RDN,
    BYTES,
    /** The varint that counts the bytes up to the empty field {@link #END_OF_ATTRIBUTES}. */
    ATTRIBUTES,
    /** An attribute's BER up to its first value. The content is its name. */
    ATTRIBUTE,
    /** One of its values, with that one's BER header. */
    VALUE,
    END_OF_ATTRIBUTES,
    /** As {@link Stamp#write} writes one that has no step. */
    STAMP
  }

  private static final int MAX_FIELDS = 256;

  private final Kind[] kinds = new Kind[MAX_FIELDS];

  /** For each field: its start, its content's start and end, and its end. */
  private final int[] bounds = new int[4 * MAX_FIELDS];

  private int count;
  private int longest;
  private byte[] bytes = {};
  private ByteReader in = new ByteReader(bytes);

  /** False unless the bytes are exactly one state, with at most a few hundred fields. */
  public boolean read(byte[] state) {
    bytes = state;
    in = new ByteReader(state);
    count = 0;
    longest = 0;
    try {
      return state.length > 0 && shortest() == state.length - in.position() && readState();
    } catch (MalformedException | IndexOutOfBoundsException notSuchAState) {
      return false;
    }
  }

  public int count() {
    return count;
  }

  /** The length of the longest content. */
  public int longest() {
    return longest;
  }

  public Kind kind(int field) {
    return kinds[field];
  }

  public int start(int field) {
    return bounds[4 * field];
  }

  public int contentStart(int field) {
    return bounds[4 * field + 1];
  }

  public int contentEnd(int field) {
    return bounds[4 * field + 2];
  }

  public int end(int field) {
    return bounds[4 * field + 3];
  }

  private boolean readState() {
    int flags = in.unsignedByte();
    in.skip(1);
    number(Kind.NUMBER);
    number(Kind.SECONDS);
    number(Kind.SECONDS);
    if ((flags & StateCodec.CREATED) != 0) {
      number(Kind.SECONDS);
      addWhole(Kind.UUID, in.skip(2 * Long.BYTES));
    }
    if ((flags & StateCodec.NAMED) != 0) {
      number(Kind.PARENT);
      counted(Kind.RDN);
      counted(Kind.BYTES);
    }
    int ofName = Integer.bitCount(flags & (StateCodec.NAMED | StateCodec.MARK_STAMP));
    int firstAttribute = count + 1;
    readAttributes();
    int endOfAttributes = count - 1;
    int links = in.count();
    for (int i = 0; i < links; i++) {
      link();
    }
    stamps(ofName);
    stampsOfAttributes(firstAttribute, endOfAttributes);
    stamps(links);
    return readRemoved();
  }

  private void readAttributes() {
    int start = in.position();
    long end = shortest() + in.position();
    addWhole(Kind.ATTRIBUTES, start);
    while (in.position() < end) {
      int attribute = in.position();
      int attributeEnd = header(Ber.SEQUENCE) + in.position();
      int name = in.skip(header(Ber.OCTET_STRING));
      int nameEnd = in.position();
      require(header(Ber.SET) + in.position() == attributeEnd);
      add(Kind.ATTRIBUTE, attribute, name, nameEnd);
      while (in.position() < attributeEnd) {
        add(Kind.VALUE, in.position(), in.skip(header(Ber.OCTET_STRING)), in.position());
      }
      require(in.position() == attributeEnd);
    }
    require(in.position() == end);
    addWhole(Kind.END_OF_ATTRIBUTES, in.position());
  }

  /** Passes a BER header, and returns the length of its content. */
  private int header(byte tag) {
    int at = in.position();
    int size = BerHeader.size(bytes[at + 1]);
    long length = BerHeader.length(bytes, at);
    require(bytes[at] == tag && length <= bytes.length && size == BerHeader.sizeFor((int) length));
    in.skip(size);
    return (int) length;
  }

  private void stampsOfAttributes(int from, int to) {
    for (int field = from, next; field < to; field = next) {
      next = field + 1;
      while (kinds[next] == Kind.VALUE) {
        next++;
      }
      int values = next - field - 1;
      if (bytes[in.position()] == StampWriter.RUNS) {
        in.skip(1);
        while (values > 0) {
          values -= in.varInt();
          if (in.unsignedByte() >= StampWriter.COVERED) {
            counted(Kind.BYTES);
          }
          stamps(1);
        }
      } else {
        stamps(values != 1 && Edit.perValue(Ber.name(bytes, start(field))) ? values : 1);
      }
    }
  }

  private boolean readRemoved() {
    while (in.hasMore()) {
      switch (in.unsignedByte()) {
        case StateCodec.REMOVED_ATTRIBUTE -> {
          counted(Kind.BYTES);
          stamps(1);
        }
        case StateCodec.REMOVED_VALUE, StateCodec.FORMER_NAMING_VALUE -> {
          counted(Kind.BYTES);
          counted(Kind.BYTES);
          stamps(1);
        }
        case StateCodec.CONDENSED -> {
          counted(Kind.BYTES);
          counted(Kind.BYTES);
        }
        case StateCodec.REMOVED_LINK -> {
          link();
          stamps(1);
        }
        case StateCodec.REPEATED_LINK -> {
          link();
          stamps(1);
          number(Kind.NUMBER);
        }
        case StateCodec.KEEPING_LINK -> {
          link();
          for (int word = 0; word < 2; word++) {
            stamps(1);
            number(Kind.NUMBER);
          }
        }
        case StateCodec.NAME_GIVEN -> stamps(1);
        case StateCodec.DELETION -> {
          stamps(1);
          number(Kind.NUMBER);
          in.skip(1);
        }
        default -> {
          return false;
        }
      }
    }
    return true;
  }

  private void link() {
    number(Kind.GROUP);
    in.skip(1);
  }

  private void stamps(int stamps) {
    for (int i = 0; i < stamps; i++) {
      if (in.varInt() == StampWriter.NEW) {
        int start = in.position();
        require(shortest() < Stamp.STEPPED);
        shortest();
        in.skip(2 * Long.BYTES);
        shortest();
        addWhole(Kind.STAMP, start);
      }
    }
  }

  /** 0 and 1 count as flags. */
  private void number(Kind kind) {
    int start = in.position();
    if (shortest() >>> 1 != 0) {
      addWhole(kind, start);
    }
  }

  private void counted(Kind kind) {
    int start = in.position();
    long length = shortest();
    require(length == (int) length);
    if (length != 0) {
      add(kind, start, in.skip((int) length), in.position());
    }
  }

  private long shortest() {
    int start = in.position();
    long value = in.varLong();
    int length = in.position() - start;
    require(length == 1 || (length < 10 && bytes[in.position() - 1] != 0));
    return value;
  }

  private void addWhole(Kind kind, int start) {
    add(kind, start, start, in.position());
  }

  private void add(Kind kind, int start, int contentStart, int contentEnd) {
    require(count < MAX_FIELDS);
    longest = Math.max(longest, contentEnd - contentStart);
    bounds[4 * count] = start;
    bounds[4 * count + 1] = contentStart;
    bounds[4 * count + 2] = contentEnd;
    bounds[4 * count + 3] = in.position();
    kinds[count++] = kind;
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new MalformedException("not a plain state");
    }
  }
}
