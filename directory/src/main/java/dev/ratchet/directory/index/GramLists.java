package dev.ratchet.directory.index;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.store.Ids;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The entries that hold each piece, in a hash table. An import adds dozens for every entry. */
@SuppressWarnings("BadInstanceof")
final class GramLists {
  /** At most half full. */
  private @Nullable Holders[] table = new Holders[16];

  private int size;

  /** IDs as the steps from each to the next, which mostly take one byte. */
  private static final class Holders {
    final int gram;
    private final ByteWriter steps = new ByteWriter(16);
    private long last = -1;
    private int count;

    Holders(int gram) {
      this.gram = gram;
    }

    void add(long id) {
      if (id != last) {
        steps.varLong(id - last);
        last = id;
        count++;
      }
    }

    long[] sorted() {
      long[] ids = new long[count];
      ByteReader in = new ByteReader(steps.array());
      boolean ascending = true;
      long id = -1;
      for (int i = 0; i < count; i++) {
        long step = in.varLong();
        ascending &= step > 0;
        id += step;
        ids[i] = id;
      }
      return ascending ? ids : new Ids().addAll(ids).sorted();
    }
  }

  void add(int gram, long id) {
    Holders holders = table[slot(gram)];
    (holders != null ? holders : insert(gram)).add(id);
  }

  /** Gives each piece's IDs, in order and without repeats. */
  void forEach(ObjIntConsumer<long[]> action) {
    for (Holders holders : table) {
      if (holders != null) {
        action.accept(holders.sorted(), holders.gram);
      }
    }
  }

  /** Where the piece is, or else where it belongs. */
  private int slot(int gram) {
    int slot = (int) ((gram * 0x9E3779B97F4A7C15L) >>> 32) & (table.length - 1);
    while (table[slot] instanceof Holders other && other.gram != gram) {
      slot = (slot + 1) & (table.length - 1);
    }
    return slot;
  }

  private Holders insert(int gram) {
    if (2 * ++size > table.length) {
      @Nullable Holders[] old = table;
      table = new Holders[4 * old.length];
      for (Holders holders : old) {
        if (holders != null) {
          table[slot(holders.gram)] = holders;
        }
      }
    }
    Holders holders = new Holders(gram);
    table[slot(gram)] = holders;
    return holders;
  }
}
