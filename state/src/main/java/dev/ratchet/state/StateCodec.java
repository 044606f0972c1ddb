package dev.ratchet.state;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.StampedValues.Element;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.NameCache;
import dev.ratchet.state.change.Removals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A stored record is one or more encoded states, end to end. Each is:
 *
 * <pre>
 * length, flags, member kinds, USN, arrival time, modification time,
 * [creation time, entryUUID], [name], live attributes in BER, live links,   -- {@link Row}
 * the stamps of all those, then what has been removed, with its stamps      -- merges only
 * </pre>
 *
 * Equal states have equal bytes, which the content digest relies on. A state that only format 1 has
 * written has the bytes that it had in 0.3.0, apart from the flag {@link #FLAWED}.
 */
public final class StateCodec {
  static final int CREATED = 1;
  static final int DELETED = 2;
  static final int NAMED = 4;
  static final int MARK_STAMP = 8;
  static final int MARKED = 16;
  static final int TIDY = 32;

  /** See {@link Flaws}. It follows from the rest, and is no part of the digest. */
  static final int FLAWED = 64;

  /** A tombstone that has a body. */
  private static final int KEPT = 128;

  static final int REMOVED_ATTRIBUTE = 1;
  static final int REMOVED_VALUE = 2;
  static final int REMOVED_LINK = 3;
  static final int FORMER_NAMING_VALUE = 4;
  static final int CONDENSED = 5;
  static final int DELETION = 6;

  /** The stamp that gave the name, if an undelete has claimed that again. */
  static final int NAME_GIVEN = 7;

  /** A live link once more, with the time of the add that it repeats. From format 5 on. */
  static final int REPEATED_LINK = 8;

  /** The same, and then the word beneath it with its time. From format 6 on. */
  static final int KEEPING_LINK = 9;

  private StateCodec() {}

  /** Merges the record's states. */
  public static EntryState decode(byte[] record) {
    return decodeInto(new EntryState(), record);
  }

  /** In a third of the time, as it may lack any attribute but the {@link SignInAttributes}. */
  static EntryState decodeForSignIn(byte[] record) {
    return decodeInto(new EntryState(), record, true);
  }

  static EntryState decodeInto(EntryState state, byte[] record) {
    return decodeInto(state, record, false);
  }

  private static EntryState decodeInto(EntryState state, byte[] record, boolean forSignIn) {
    for (int at = 0; at < record.length; ) {
      at = read(record, at, state, forSignIn);
    }
    return state;
  }

  /** The record's states, each by itself. */
  public static List<EntryState> fragments(byte[] record) {
    List<EntryState> fragments = new ArrayList<>();
    for (int at = 0; at < record.length; ) {
      fragments.add(new EntryState());
      at = read(record, at, fragments.getLast(), false);
    }
    return fragments;
  }

  /** Whether the record's first state is that of a tombstone. */
  public static boolean isDeleted(byte[] record) {
    return new Row(0, record, 0).has(DELETED);
  }

  public static int fragmentCount(byte[] record) {
    int count = 0;
    for (ByteReader in = new ByteReader(record); in.hasMore(); in.skip(in.varInt())) {
      count++;
    }
    return count;
  }

  /** The record as one state. */
  public static byte[] fold(byte[] record) {
    return fragmentCount(record) <= 1 ? record : encode(decode(record));
  }

  public static byte[] fold(byte[] record, byte[] later) {
    return encode(decodeInto(decode(record), later));
  }

  public static byte[] encode(EntryState state) {
    ByteWriter out = new ByteWriter(96 + 48 * state.attributes.size());
    int flags = state.erased ? DELETED : flags(state);
    writeHead(
        flags | (state.tidy ? TIDY : 0),
        state.memberKinds,
        state.usn,
        state.arrivedSeconds,
        state.modifiedSeconds,
        out);
    if (state.erased) {
      out.varLong(0).varLong(0);
    } else {
      writeBody(state, out);
    }
    int lengthBytes = (Integer.SIZE + 6 - Integer.numberOfLeadingZeros(out.size())) / 7;
    byte[] record = new byte[lengthBytes + out.size()];
    System.arraycopy(out.array(), 0, record, lengthBytes, out.size());
    System.arraycopy(
        out.clear().varLong(record.length - lengthBytes).array(), 0, record, 0, lengthBytes);
    return record;
  }

  static void writeHead(
      int flags,
      int memberKinds,
      long usn,
      long arrivedSeconds,
      long modifiedSeconds,
      ByteWriter out) {
    out.unsignedByte(flags).unsignedByte(memberKinds);
    out.varLong(usn).varLong(arrivedSeconds).varLong(modifiedSeconds);
  }

  private static int flags(EntryState state) {
    return (state.uuid != null ? CREATED : 0)
        | (state.name != null ? NAMED : 0)
        | (state.markStamp != null ? MARK_STAMP : 0)
        | (state.marked() ? MARKED : 0)
        | (state.deleted() ? DELETED | KEPT : 0)
        | (state.live() && Flaws.any(state) ? FLAWED : 0);
  }

  private static void writeBody(EntryState state, ByteWriter out) {
    StampWriter stamps = new StampWriter();
    if (state.uuid != null) {
      out.varLong(state.createdSeconds);
      out.fixed64(state.uuid.getMostSignificantBits())
          .fixed64(state.uuid.getLeastSignificantBits());
    }
    if (state.name != null) {
      state.name.write(out);
      stamps.write(state.nameStamp);
    }
    if (state.markStamp != null) {
      stamps.write(state.markStamp);
    }
    writeAttributes(state, out, stamps);
    int liveLinks = 0;
    for (MemberLink link : state.links) {
      liveLinks += link.present() ? 1 : 0;
    }
    out.varLong(liveLinks);
    for (MemberLink link : state.links) {
      if (link.present()) {
        out.varLong(link.group()).unsignedByte(link.kind().code());
        stamps.write(link.stamp());
      }
    }
    writeRemoved(state, stamps);
    out.raw(stamps.out.array(), 0, stamps.out.size());
  }

  private static void writeAttributes(EntryState state, ByteWriter out, StampWriter stamps) {
    List<AttributeState.Whole> encoded = new ArrayList<>(state.attributes.size());
    int length = 0;
    for (AttributeState attribute : state.attributes) {
      if (attribute instanceof AttributeState.Whole whole) {
        encoded.add(whole);
        if (whole.length() > 0) {
          stamps.write(whole.stamp());
        }
      } else if (attribute instanceof StampedValues set) {
        encoded.add(AttributeState.Whole.of(set.name(), set.values(), EntryState.IMPORTED));
        stamps.writeLive(set);
      }
      length += encoded.getLast().length();
    }
    out.varLong(length);
    for (AttributeState.Whole whole : encoded) {
      out.raw(whole.ber(), whole.offset(), whole.length());
    }
  }

  private static void writeRemoved(EntryState state, StampWriter stamps) {
    for (AttributeState attribute : state.attributes) {
      if (attribute instanceof AttributeState.Whole whole && whole.length() == 0) {
        stamps.out.unsignedByte(REMOVED_ATTRIBUTE).text(whole.name());
        stamps.write(whole.stamp());
      } else if (attribute instanceof StampedValues set) {
        writeRemoved(set, stamps);
      }
    }
    for (MemberLink link : state.links) {
      if (!link.present()) {
        stamps
            .out
            .unsignedByte(REMOVED_LINK)
            .varLong(link.group())
            .unsignedByte(link.kind().code());
        stamps.write(link.stamp());
      } else if (link.isRepeat()) {
        stamps
            .out
            .unsignedByte(link.beneath() == null ? REPEATED_LINK : KEEPING_LINK)
            .varLong(link.group());
        stamps.out.unsignedByte(link.kind().code());
        stamps.write(link.stamp());
        stamps.out.varLong(link.began());
        if (link.beneath() instanceof MemberLink.Beneath beneath) {
          stamps.write(beneath.stamp());
          stamps.out.varLong(beneath.began());
        }
      }
    }
    for (Deletion deletion : state.deletions) {
      stamps.out.unsignedByte(DELETION);
      stamps.write(deletion.stamp());
      stamps.out.varLong(deletion.author()).flag(deletion.cancelled());
    }
    if (state.nameStamp.beats(state.givenStamp)) {
      stamps.out.unsignedByte(NAME_GIVEN);
      stamps.write(state.givenStamp);
    }
  }

  private static void writeRemoved(StampedValues set, StampWriter stamps) {
    if (set.replaced() instanceof Stamp replaced && (!set.isWhole() || set.elements().isEmpty())) {
      stamps.out.unsignedByte(REMOVED_ATTRIBUTE).text(set.name());
      stamps.write(replaced);
    }
    List<Element> words = set.words();
    for (Element element : words) {
      if (!element.present()) {
        stamps.out.unsignedByte(element.naming() ? FORMER_NAMING_VALUE : REMOVED_VALUE);
        stamps.out.text(set.name()).bytes(element.value());
        stamps.write(element.stamp());
      }
    }
    // A set whose only word was a rename's that lost still has a say in how its name is spelled.
    if (set.condensed().size() > 0 || (words.isEmpty() && set.replaced() == null)) {
      set.condensed().write(stamps.out.unsignedByte(CONDENSED).text(set.name()));
    }
  }

  /** Merges the state at {@code offset} into {@code state}, and returns where it ends. */
  private static int read(byte[] record, int offset, EntryState state, boolean forSignIn) {
    Row row = new Row(0, record, offset);
    state.tidy = row.has(TIDY);
    state.erased |= row.has(DELETED) && !row.has(KEPT);
    state.memberKinds |= row.memberKinds;
    state.modified(row.modifiedSeconds());
    state.arrived(row.usn(), row.arrivedSeconds());
    if (row.has(CREATED)) {
      state.create(row.uuid(), row.createdSeconds());
    }
    ByteReader links = row.afterAttributes();
    ByteReader in = row.afterAttributes();
    for (int i = in.count(); i > 0; i--) {
      in.varLong();
      in.skip(1);
    }
    StampReader stamps = new StampReader(record, in);
    Stamp given = row.has(NAMED) ? stamps.read() : EntryState.IMPORTED;
    state.claim(given);
    if (row.has(MARK_STAMP)) {
      state.mark(stamps.read());
    }
    for (int at = row.attributesOffset(); at < row.attributesEnd(); at = Ber.end(record, at)) {
      if (forSignIn && !SignInAttributes.include(record, at) && !stamps.atRuns()) {
        for (int left = StampReader.countWithoutRuns(record, at); left > 0; left--) {
          var _ = stamps.read();
        }
        continue;
      }
      String name = Ber.name(record, at);
      if (stamps.areByValue(name)) {
        stamps.readLive(name, Ber.values(record, at), state);
      } else {
        state.put(
            new AttributeState.Whole(name, stamps.read(), record, at, Ber.end(record, at) - at));
      }
    }
    // These are merged last, since what follows may say that one is only a repeat.
    List<MemberLink> live = new ArrayList<>();
    for (int i = links.count(); i > 0; i--) {
      live.add(
          new MemberLink(
              links.varLong(), MemberKind.ofCode(links.unsignedByte()), true, stamps.read()));
    }
    while (in.hasMore()) {
      int part = in.unsignedByte();
      switch (part) {
        case REMOVED_ATTRIBUTE ->
            state.put(AttributeState.Whole.of(NameCache.text(in), List.of(), stamps.read()));
        case REMOVED_VALUE ->
            state.put(NameCache.text(in), new Element(in.bytes(), false, stamps.read()));
        case FORMER_NAMING_VALUE ->
            state.put(
                NameCache.text(in),
                new Element(in.bytes(), false, stamps.read(), Element.Kind.NAMING));
        case CONDENSED -> state.set(NameCache.text(in)).merge(Removals.read(in, record));
        case DELETION -> state.put(new Deletion(stamps.read(), in.varLong(), in.flag()));
        case NAME_GIVEN -> given = stamps.read();
        case REMOVED_LINK ->
            state.put(
                new MemberLink(
                    in.varLong(), MemberKind.ofCode(in.unsignedByte()), false, stamps.read()));
        case REPEATED_LINK, KEEPING_LINK -> {
          MemberLink repeat =
              new MemberLink(
                  in.varLong(),
                  MemberKind.ofCode(in.unsignedByte()),
                  true,
                  stamps.read(),
                  in.varLong(),
                  part == KEEPING_LINK
                      ? new MemberLink.Beneath(stamps.read(), in.varLong())
                      : null);
          live.set(Collections.binarySearch(live, repeat, MemberLink::order), repeat);
        }
        default -> throw new MalformedException("unknown part of a stored entry");
      }
    }
    live.forEach(state::put);
    if (row.has(NAMED)) {
      state.rename(row.name(), given);
    }
    return row.end;
  }
}
