package dev.ratchet.directory.load;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ratchet.model.ByteReader;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Ids;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.ObjLongConsumer;

/**
 * A range of IDs. As provisional ones, one thread gives them out. As final ones, they become one
 * table file.
 */
@SuppressWarnings("BadInstanceof")
final class ImportSegment {
  static final int BITS = 15;

  private static final int KIND_BITS = 8;
  private static final int GROUP_BITS = 32;

  final long firstId;

  /**
   * Provisional ID, length, line, parent's DN, RDN, normalised RDN, and what {@link Imported}
   * writes.
   */
  final Spool entries;

  /** Group, kind and value, for each member value of this segment's groups. */
  final Spool members;

  /** This segment's memberships, as words of the member's place here, the group and the kind. */
  private final Spool links;

  /** The same records as {@link #entries}, of the entries whose final IDs lie here. */
  private final Spool arrivals;

  long nextId;

  ImportSegment(long firstId, Spool entries, Spool members, Spool links, Spool arrivals) {
    this.arrivals = arrivals;
    this.firstId = firstId;
    this.entries = entries;
    this.members = members;
    this.links = links;
    nextId = firstId;
  }

  synchronized void receive(long finalId, byte[] bytes, int from, int length) {
    arrivals.record().varLong(finalId).varLong(length).raw(bytes, from, length);
    arrivals.releaseIfFull();
  }

  /**
   * Gives what it has received, in the order of the IDs. Only one record is on the heap at a time.
   */
  synchronized void drainInOrder(Path scratch, ObjLongConsumer<byte[]> out) {
    long[] starts = new long[1 << BITS];
    int[] lengths = new int[1 << BITS];
    arrivals.seal();
    try (FileChannel file = FileChannel.open(scratch, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
      OutputStream plain = new BufferedOutputStream(Channels.newOutputStream(file), 1 << 16);
      long size = 0;
      while (arrivals.next() instanceof ByteReader in) {
        int place = (int) (in.varLong() - firstId);
        starts[place] = size;
        lengths[place] = in.varInt();
        plain.write(in.array(), in.skip(lengths[place]), lengths[place]);
        size += lengths[place];
      }
      plain.flush();
      for (int place = 0; place < starts.length; place++) {
        if (lengths[place] > 0) {
          out.accept(read(file, starts[place], lengths[place]), firstId + place);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] read(FileChannel file, long start, int length) throws IOException {
    byte[] record = new byte[length];
    for (ByteBuffer to = ByteBuffer.wrap(record); to.hasRemaining(); ) {
      if (file.read(to, start + to.position()) < 0) {
        throw new IOException("a temporary file of the import was cut short");
      }
    }
    return record;
  }

  synchronized void link(long member, long group, MemberKind kind) {
    links.record().varLong(((member - firstId) << GROUP_BITS | group) << KIND_BITS | kind.code());
  }

  /** The memberships in the order of their members, for {@link #isLinkOf} and {@link #linkIn}. */
  synchronized long[] sortedLinks() {
    Ids words = new Ids();
    links.seal();
    while (links.next() instanceof ByteReader in) {
      words.add(in.varLong());
    }
    return words.sorted();
  }

  static boolean isLinkOf(long word, long member) {
    return word >>> (GROUP_BITS + KIND_BITS) == member % (1 << BITS);
  }

  static MemberLink linkIn(long word) {
    return new MemberLink(
        (word >>> KIND_BITS) % (1L << GROUP_BITS),
        MemberKind.ofCode((int) (word % (1 << KIND_BITS))),
        true,
        EntryState.IMPORTED);
  }

  boolean full() {
    return nextId >>> BITS != firstId >>> BITS;
  }
}
