package dev.ratchet.directory.storage;

import dev.ratchet.directory.layer.KeyCursor;
import dev.ratchet.directory.layer.LayerFile;
import dev.ratchet.directory.layer.LayerWriter;
import dev.ratchet.directory.layer.RowCursor;
import dev.ratchet.directory.state.Arrival;
import dev.ratchet.directory.state.Row;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.LayerHead;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Writes a layer's file again, for a server that may not have all of it. */
public final class LayerRewrite {
  private LayerRewrite() {}

  /**
   * Returns the new file's CRC-32C. Its head has no control records. A store that mounts it builds
   * the index of any section that is left out.
   */
  public static int copy(Path from, Path to, UnaryOperator<byte[]> rows, Predicate<String> sections)
      throws IOException {
    try (LayerFile in = LayerFile.open(from);
        LayerWriter out = new LayerWriter(to)) {
      for (RowCursor at = in.rows(0); at.next(); ) {
        out.row(at.id(), Arrival.without(Row.fragment(at.id(), rows.apply(at.row()))));
      }
      for (String name : in.sections()) {
        if (Sections.FIXED.names.contains(name) || sections.test(name)) {
          out.section(name);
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
