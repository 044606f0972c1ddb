package dev.ratchet.transfer.seed;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/** A seed's first message: the files of a checkpoint, or why there is none. */
record Manifest(List<Item> items) {
  /**
   * @param name relative to the checkpoint's folder
   * @param crc present for a file that never changes; a source of format 3 gives none
   */
  record Item(String name, long bytes, OptionalInt crc) {}

  static ByteWriter refusal(String cause) {
    return new ByteWriter().flag(false).text(cause);
  }

  ByteWriter encode() {
    ByteWriter out =
        new ByteWriter()
            .flag(true)
            .list(items, (item, to) -> to.text(item.name).varLong(item.bytes));
    items.forEach(item ->
        item.crc.ifPresentOrElse(crc -> out.flag(true).signedVarLong(crc), () -> out.flag(false)));
    return out;
  }

  /** Throws for a refusal. */
  static Manifest read(ByteReader in) throws IOException {
    if (!in.flag()) {
      throw new IOException("it could not make a checkpoint: " + in.text());
    }
    List<Item> items = new ArrayList<>();
    for (Item item : in.list(each -> new Item(each.text(), each.varLong(), OptionalInt.empty()))) {
      boolean hasCrc = in.hasMore() && in.flag();
      items.add(
          hasCrc
              ? new Item(item.name, item.bytes, OptionalInt.of((int) in.signedVarLong()))
              : item);
    }
    return new Manifest(items);
  }

  long bytes() {
    return items.stream().mapToLong(Item::bytes).sum();
  }
}
