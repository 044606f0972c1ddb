package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.state.change.IdRanges;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.Refusal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Orders a large tree delete and the writes that change what its subtree holds. If any were
 * journaled while the delete made its list, it waits for them and lists again. From then on this
 * server refuses those that would outdate the last list, so that they cannot put it off for ever.
 * Used on the replica's thread only.
 */
final class ClosingTrees {
  private final Map<WriteJob, IdRanges> closing = new HashMap<>();

  /**
   * @throws StaleException if the ops begin a tree delete whose list must be brought up to date
   */
  void admit(WriteJob job, List<Op> ops, Unshown unshown) throws Refusal {
    if (!closing.isEmpty()) {
      closing.keySet().removeIf(delete -> delete.result().isDone());
      for (IdRanges tree : closing.values()) {
        if (ops.stream().anyMatch(op -> entersOrLeaves(op, tree))) {
          throw Refusal.of(ResultCode.BUSY, BusyEntryException.BEING_DELETED);
        }
      }
    }
    if (ops.getFirst() instanceof Op.HideTree hide) {
      long crossedAtUsn = unshown.lastWith(op -> entersOrLeaves(op, hide.entries()));
      if (crossedAtUsn > 0) {
        closing.put(job, hide.entries());
        throw new StaleException(crossedAtUsn);
      }
    }
  }

  private static boolean entersOrLeaves(Op op, IdRanges tree) {
    return switch (op) {
      case Op.Add add -> tree.contains(add.name().parent());
      case Op.Rename rename -> tree.contains(rename.name().parent()) != tree.contains(op.id());
      default -> false;
    };
  }
}
