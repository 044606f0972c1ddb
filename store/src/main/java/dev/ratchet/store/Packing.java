package dev.ratchet.store;

import java.util.List;

/**
 * The base's records are packed one by one, so that a read unpacks no block and a compaction only
 * copies. Every read of {@link BaseTables} undoes it. From format 6 on, and only in a store that
 * has learnt a dictionary.
 */
public final class Packing {
  final RecordPacker packer = new RecordPacker();

  private final BaseTables base;
  private volatile int storedNumber;

  Packing(BaseTables base) {
    this.base = base;
  }

  /** Before any entry is read. */
  void load() {
    byte[] kind = Keys.Meta.DICTIONARY.key();
    base.scan(
        Family.META,
        kind,
        Keys.after(kind),
        at -> {
          storedNumber = (int) Keys.lastNumber(at.key());
          packer.add(new RecordPacker.Dictionary(storedNumber, at.value()));
          return true;
        });
  }

  /** It stores nothing, so it is safe under any format. */
  public void learn(List<byte[]> samples) {
    packer.learn(samples);
  }

  /** What to put into the base for a record of one state. More may be appended to it. */
  public byte[] forBase(byte[] record) {
    if (!(packer.newest() instanceof RecordPacker.Dictionary dictionary)) {
      return record;
    }
    if (dictionary.number != storedNumber) {
      store(dictionary);
    }
    return packer.pack(record, dictionary);
  }

  /** Writes become durable in their order, so no crash leaves a record without its dictionary. */
  private synchronized void store(RecordPacker.Dictionary dictionary) {
    KeyValueBatch batch = new KeyValueBatch();
    batch.put(Family.META, Keys.Meta.DICTIONARY.key(Keys.number(dictionary.number)), dictionary.bytes);
    base.write(batch);
    storedNumber = dictionary.number;
  }
}
