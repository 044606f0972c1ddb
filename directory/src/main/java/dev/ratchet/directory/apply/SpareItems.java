package dev.ratchet.directory.apply;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The slices' memory, which passes from round to round. In a virtual machine, memory that is new to
 * the process costs more than sorting what is in it.
 */
final class SpareItems {
  private final Queue<EntryItems> spare = new ConcurrentLinkedQueue<>();

  /** For changes of about this weight. */
  EntryItems take(int weight) {
    EntryItems used = spare.poll();
    return used != null ? used.clear() : new EntryItems(0, weight + weight / 4);
  }

  void giveBack(EntryItems items) {
    spare.add(items);
  }
}
