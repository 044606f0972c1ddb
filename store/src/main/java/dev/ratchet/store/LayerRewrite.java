package dev.ratchet.store;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.LayerHead;
import dev.ratchet.state.Arrival;
import dev.ratchet.state.Row;
import dev.ratchet.store.layer.KeyCursor;
import dev.ratchet.store.layer.LayerFile;
import dev.ratchet.store.layer.LayerWriter;
import dev.ratchet.store.layer.RowCursor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Writes a layer's file again, for a server that may not have all of it. */
public final class LayerRewrite {
  private LayerRewrite() {}

  /**
   * Returns the new file's CRC-32C. Its head has no control records.
   *
   * @param sections for each attribute's section, whether it keeps its keys. Any other is left out,
   *     and a store that has its index builds that again.
   */
  public static int copy(
      Path from, Path to, UnaryOperator<byte[]> rows, Map<String, Boolean> sections)
      throws IOException {
    try (LayerFile in = LayerFile.open(from);
        LayerWriter out = new LayerWriter(to)) {
      for (RowCursor at = in.rows(0); at.next(); ) {
        out.row(at.id(), Arrival.without(Row.fragment(at.id(), rows.apply(at.row()))));
      }
      for (String name : in.sections()) {
        boolean fixed = Sections.FIXED.names.contains(name);
        if (fixed || sections.containsKey(name)) {
          out.section(name);
        }
        if (sections.getOrDefault(name, fixed)) {
          for (KeyCursor at = Objects.requireNonNull(in.section(name)).from(Database.NONE);
              at.next(); ) {
            byte[] key = at.key();
            out.key(key, Sections.filtered(name, key.length), at.value());
          }
        }
      }
      ByteReader head = new ByteReader(in.head());
      ByteWriter bare = new ByteWriter().varLong(head.varLong());
      new LayerHead(LayerHead.read(head).spans(), List.of()).write(bare);
      return out.finish(bare.toArray());
    }
  }
}
