package dev.ratchet.directory.load;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.store.Database;
import dev.ratchet.store.Keys;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Numbers an import's entries anew, so that siblings are stored together and in the order in which
 * searches list them. One block then serves many entries of a listing. They arrive in any order,
 * and so have provisional IDs until all are known.
 */
final class TreeOrder {
  private static final int END_OF_RDN = 1;
  private static final int END_OF_PARENT = 0;

  private final ExternalSort names;

  /** By provisional ID, or 0 for an ID that stays. */
  private int[] finalIds = {};

  TreeOrder(Path scratch) throws IOException {
    names = new ExternalSort(scratch);
  }

  /** For any thread. */
  void add(Dn dn, long provisionalId) {
    ByteWriter key = new ByteWriter(128);
    for (Rdn above : dn.parent().rdns().reversed()) {
      key.raw(above.key()).unsignedByte(END_OF_RDN);
    }
    key.unsignedByte(END_OF_PARENT).raw(dn.rdn().key()).unsignedByte(END_OF_RDN);
    names.add(key.fixed64(provisionalId).toArray(), Database.NONE);
  }

  /** Once all are added. The first of those segments keeps the fixed IDs. */
  void assignIds(int segments) {
    finalIds = new int[segments << ImportSegment.BITS];
    int[] next = {1 << ImportSegment.BITS};
    names.drain((key, _) -> finalIds[(int) Keys.lastNumber(key)] = next[0]++);
  }

  long finalId(long provisionalId) {
    boolean stays = provisionalId >= finalIds.length || finalIds[(int) provisionalId] == 0;
    return stays ? provisionalId : finalIds[(int) provisionalId];
  }

  long bytes() {
    return (long) Integer.BYTES * finalIds.length;
  }
}
