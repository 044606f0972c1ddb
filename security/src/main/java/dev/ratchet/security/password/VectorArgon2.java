package dev.ratchet.security.password;

import static dev.ratchet.security.password.Argon2Blocks.BYTES;
import static dev.ratchet.security.password.Argon2Blocks.WORDS;
import static dev.ratchet.security.password.Argon2Blocks.offsetOf;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.ratchet.platform.HugePages;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Argon2id (RFC 9106) on memory that is kept. libsodium spends half of each hash on mapping its
 * own.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer is allocated here, and filled whole.
final class VectorArgon2 {
  private static final int MOST_KIB = Argon2.USUAL.memoryKib();

  private static final int VERSION = 0x13;
  private static final int ARGON2ID = 2;
  private static final int SLICES = 4;
  private static final int DIGEST_BYTES = 64;

  // The blocks that make addresses lie before the others.
  private static final long ZEROS = 0;
  private static final long COUNTERS = BYTES;
  private static final long ADDRESSES = 2L * BYTES;
  private static final long FIRST_BLOCK = 3L * BYTES;

  /** As many as have ever hashed at one time. */
  private static final Deque<VectorArgon2> IDLE = new ConcurrentLinkedDeque<>();

  private final Argon2Blocks blocks = new Argon2Blocks();
  private final MemorySegment memory = HugePages.map(at(MOST_KIB), Arena.global());

  private VectorArgon2() {}

  static byte[] derive(byte[] password, byte[] salt, Argon2.Cost cost, int tagBytes) {
    return derive(List.of(password, salt, new byte[0], new byte[0]), cost, tagBytes);
  }

  /** The inputs are the password, the salt, the secret and the associated data. */
  static byte[] derive(List<byte[]> inputs, Argon2.Cost cost, int tagBytes) {
    ByteBuffer all = buffer(10 * Integer.BYTES + inputs.stream().mapToInt(it -> it.length).sum());
    all.putInt(cost.lanes()).putInt(tagBytes).putInt(cost.memoryKib()).putInt(cost.passes());
    all.putInt(VERSION).putInt(ARGON2ID);
    inputs.forEach(input -> all.putInt(input.length).put(input));
    VectorArgon2 hasher = IDLE.poll() instanceof VectorArgon2 idle ? idle : new VectorArgon2();
    byte[] last = hasher.fill(Sodium.blake2b(all.array(), DIGEST_BYTES), cost);
    IDLE.push(hasher);
    return stretch(last, tagBytes);
  }

  /** Returns the XOR of the lanes' last blocks. */
  private byte[] fill(byte[] seed, Argon2.Cost cost) {
    int columns = cost.memoryKib() / cost.lanes() / SLICES * SLICES;
    for (int lane = 0; lane < cost.lanes(); lane++) {
      for (int column = 0; column < 2; column++) {
        ByteBuffer input = buffer(seed.length + Long.BYTES).put(seed).putInt(column).putInt(lane);
        ByteBuffer words = ByteBuffer.wrap(stretch(input.array(), BYTES)).order(LITTLE_ENDIAN);
        for (int word = 0; word < WORDS; word++) {
          memory.set(JAVA_LONG, at(lane * columns + column) + offsetOf(word), words.getLong());
        }
      }
    }
    for (int slices = 0; slices < cost.passes() * SLICES; slices++) {
      for (int lane = 0; lane < cost.lanes(); lane++) {
        fillSegment(slices / SLICES, slices % SLICES, lane, columns, cost);
      }
    }
    ByteBuffer last = buffer(BYTES);
    for (int word = 0; word < WORDS; word++) {
      long sum = 0;
      for (int lanes = 1; lanes <= cost.lanes(); lanes++) {
        sum ^= memory.get(JAVA_LONG, at(lanes * columns - 1) + offsetOf(word));
      }
      last.putLong(sum);
    }
    return last.array();
  }

  private void fillSegment(int pass, int slice, int lane, int columns, Argon2.Cost cost) {
    int length = columns / SLICES;
    int first = pass == 0 && slice == 0 ? 2 : 0;
    boolean independent = pass == 0 && slice < SLICES / 2;
    for (int index = first; index < length; index++) {
      int column = slice * length + index;
      long previous = at(lane * columns + (column == 0 ? columns : column) - 1);
      if (independent && (index == first || index % WORDS == 0)) {
        makeAddresses(
            pass, lane, slice, columns * cost.lanes(), cost.passes(), ARGON2ID, index / WORDS + 1);
      }
      long random =
          memory.get(JAVA_LONG, independent ? ADDRESSES + offsetOf(index % WORDS) : previous);
      int otherLane = first > 0 ? lane : (int) ((random >>> 32) % cost.lanes());
      // The choice is among so many blocks of this slice, and the three slices before them.
      int inSlice = otherLane == lane || index == 0 ? index - 1 : 0;
      int choices = (pass == 0 ? slice : SLICES - 1) * length + inSlice;
      long low = random & 0xFFFFFFFFL;
      int other = slice * length + inSlice - 1 - (int) ((choices * ((low * low) >>> 32)) >>> 32);
      long reference = at(otherLane * columns + (other < 0 ? other + columns : other));
      blocks.compress(memory, previous, reference, at(lane * columns + column), pass > 0);
    }
  }

  private void makeAddresses(int... counters) {
    for (int word = 0; word < counters.length; word++) {
      memory.set(JAVA_LONG, COUNTERS + offsetOf(word), counters[word]);
    }
    blocks.compress(memory, ZEROS, COUNTERS, ADDRESSES, false);
    blocks.compress(memory, ZEROS, ADDRESSES, ADDRESSES, false);
  }

  /** The RFC's hash of any length, H'. */
  private static byte[] stretch(byte[] input, int length) {
    ByteBuffer out = buffer(length);
    byte[] chain = buffer(Integer.BYTES + input.length).putInt(length).put(input).array();
    while (out.remaining() > DIGEST_BYTES) {
      chain = Sodium.blake2b(chain, DIGEST_BYTES);
      out.put(chain, 0, DIGEST_BYTES / 2);
    }
    return out.put(Sodium.blake2b(chain, out.remaining())).array();
  }

  private static long at(int block) {
    return FIRST_BLOCK + (long) BYTES * block;
  }

  private static ByteBuffer buffer(int bytes) {
    return ByteBuffer.allocate(bytes).order(LITTLE_ENDIAN);
  }
}
