package dev.ratchet.store.layer;

import dev.ratchet.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Numbers distinct strings of bytes in the order of their first use. Finding one allocates nothing.
 */
final class Numbering {
  private final List<byte[]> strings = new ArrayList<>();

  /** Open addressing. A slot holds a string's number plus one. */
  private int[] slots = new int[16];

  int of(byte[] bytes, int from, int to) {
    int slot = slotOf(bytes, from, to);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    strings.add(Arrays.copyOfRange(bytes, from, to));
    slots[slot] = strings.size();
    if (4 * strings.size() > slots.length) {
      slots = new int[4 * slots.length];
      for (int number = 0; number < strings.size(); number++) {
        slots[slotOf(strings.get(number), 0, strings.get(number).length)] = number + 1;
      }
    }
    return strings.size() - 1;
  }

  private int slotOf(byte[] bytes, int from, int to) {
    for (int slot = (int) Hashes.of(bytes, from, to); ; slot++) {
      slot &= slots.length - 1;
      if (slots[slot] == 0) {
        return slot;
      }
      byte[] known = strings.get(slots[slot] - 1);
      if (Arrays.equals(known, 0, known.length, bytes, from, to)) {
        return slot;
      }
    }
  }

  int size() {
    return strings.size();
  }

  void write(ByteWriter out) {
    out.list(strings, (string, to) -> to.bytes(string));
  }
}
