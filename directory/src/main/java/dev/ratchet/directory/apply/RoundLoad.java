package dev.ratchet.directory.apply;

import dev.ratchet.directory.change.ChangeSize;
import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.change.Op;
import dev.ratchet.model.ChangeBlock;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that a bulk round needs beyond its changes' bytes. A member is a few bytes in a change
 * and many times that in a round, which shows only once the blocks are unpacked. Any thread.
 */
final class RoundLoad {
  private static final int BYTES_A_LINK = 120;
  private static final int BYTES_A_NAMED_MEMBER = 500;
  private static final long LEAST_ROOM = 8 << 20;

  /** Such a block has a change that may be too large even to decode on several threads. */
  static final int HEAVY_BLOCK_WEIGHT = 4 << 20;

  private final AtomicLong room;

  RoundLoad(long roundBytes) {
    room = new AtomicLong(Math.max(roundBytes, LEAST_ROOM));
  }

  void add(ChangeBlock block) {
    if (block.weight() > HEAVY_BLOCK_WEIGHT) {
      room.set(-1);
    }
  }

  void add(Op op) {
    long bytes =
        op instanceof Op.Merge merge ? (long) BYTES_A_NAMED_MEMBER * merge.names().size() : 0;
    for (Edit edit : ChangeSize.editsOf(op)) {
      bytes +=
          edit instanceof Edit.Member
              ? BYTES_A_LINK
              : edit instanceof Edit.MemberName ? BYTES_A_NAMED_MEMBER : 0;
    }
    if (bytes > 0) {
      room.addAndGet(-bytes);
    }
  }

  /** Once true, it stays so. */
  boolean isTooMuch() {
    return room.get() < 0;
  }
}
