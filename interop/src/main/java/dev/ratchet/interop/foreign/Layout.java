package dev.ratchet.interop.foreign;

import dev.ratchet.interop.ldif.BlockReader;
import dev.ratchet.interop.ldif.BlockReader.Block;
import dev.ratchet.interop.ldif.LdifException;
import dev.ratchet.interop.ldif.LdifParser;
import dev.ratchet.interop.ldif.LdifRecord;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * What must be known before the first entry is stored: the topmost name, the file's schema, and the
 * old server's policies.
 */
public final class Layout {
  public static final Dn CONFIG = Dn.of("cn=config");

  private final List<LdifRecord> schemaRecords = new ArrayList<>();
  private final OldPolicies policies = new OldPolicies();
  private @Nullable LdifRecord top;
  private boolean ownExport;
  private boolean hasConfig;

  /** Goes by the start of the file, as is right for any export. The blocks read are put aside. */
  public static Layout guess(BlockReader reader, Queue<Block> aside) throws IOException {
    Layout layout = new Layout();
    for (Block block = reader.next();
        block != null;
        block = layout.top == null ? reader.next() : null) {
      aside.add(block);
      layout.read(block);
    }
    layout.policies.readMembers();
    return layout;
  }

  public static Layout survey(BlockReader reader) throws IOException {
    Layout layout = new Layout();
    for (Block block = reader.next(); block != null; block = reader.next()) {
      layout.read(block);
    }
    layout.policies.readMembers();
    return layout;
  }

  private void read(Block block) throws LdifException {
    LdifParser parser = new LdifParser(block);
    for (LdifRecord record = parser.next(); record != null; record = parser.next()) {
      Dn dn = record.dn();
      policies.offer(record);
      hasConfig |= dn.equals(Schema.ENTRY) || dn.isWithin(CONFIG);
      if (dn.equals(Schema.ENTRY)) {
        schemaRecords.add(record);
      } else if (!dn.isRoot()
          && !dn.isWithin(CONFIG)
          && (top == null || dn.size() < top.dn().size())) {
        top = record;
        OldEntry entry = new OldEntry(record);
        ownExport =
            entry.has("entryUUID")
                && entry.values("objectSid").stream().anyMatch(sid -> sid.startsWith("S-1-"));
      }
    }
  }

  public @Nullable Dn top() {
    return top == null ? null : top.dn();
  }

  public OldPolicies policies() {
    return policies;
  }

  /** Whether Ratchet wrote the file. Its accounts' state then needs no translation. */
  public boolean isOwnExport() {
    return ownExport;
  }

  /** Whether Ratchet wrote the file with its configuration, which has all the read rules. */
  public boolean hasOwnRules() {
    return ownExport && hasConfig;
  }

  public List<LdifRecord> schemaRecords() {
    return schemaRecords;
  }
}
