package dev.ratchet.ldif;

import dev.ratchet.ldif.BlockReader.Block;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** What must be known before the first entry is stored: the topmost name, and the file's schema. */
final class Layout {
  static final Dn CONFIG = Dn.of("cn=config");

  private final List<LdifRecord> schemaRecords = new ArrayList<>();
  private @Nullable LdifRecord top;

  /** Goes by the start of the file, as is right for any export. The blocks read are put aside. */
  static Layout guess(BlockReader reader, Queue<Block> aside) throws IOException {
    Layout layout = new Layout();
    for (Block block = reader.next();
        block != null;
        block = layout.top == null ? reader.next() : null) {
      aside.add(block);
      layout.read(block);
    }
    return layout;
  }

  static Layout survey(BlockReader reader) throws IOException {
    Layout layout = new Layout();
    for (Block block = reader.next(); block != null; block = reader.next()) {
      layout.read(block);
    }
    return layout;
  }

  private void read(Block block) throws LdifException {
    LdifParser parser = new LdifParser(block);
    for (LdifRecord record = parser.next(); record != null; record = parser.next()) {
      Dn dn = record.dn();
      if (dn.equals(Schema.ENTRY)) {
        schemaRecords.add(record);
      } else if (!dn.isRoot()
          && !dn.isWithin(CONFIG)
          && (top == null || dn.size() < top.dn().size())) {
        top = record;
      }
    }
  }

  @Nullable Dn top() {
    return top == null ? null : top.dn();
  }

  List<LdifRecord> schemaRecords() {
    return schemaRecords;
  }
}
