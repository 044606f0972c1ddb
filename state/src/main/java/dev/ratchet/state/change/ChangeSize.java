package dev.ratchet.state.change;

import java.util.List;

/**
 * The bounds on one change. Every server must send, receive and apply it, so they do not depend on
 * the heap of the one that takes the write. An earlier version may have journaled a larger one.
 */
public final class ChangeSize {
  public static final int MAX_BYTES = 32 << 20;
  public static final int MAX_PARTS = 500_000;

  private ChangeSize() {}

  /** The operations and their edits, each of which becomes several objects on the heap. */
  public static int parts(List<Op> ops) {
    int parts = ops.size();
    for (Op op : ops) {
      for (Edit edit : editsOf(op)) {
        // A link of this kind only goes with the add of a former member.
        parts += edit instanceof Edit.Member link && !link.kind().namesEntries() ? 0 : 1;
      }
    }
    return parts;
  }

  public static List<Edit> editsOf(Op op) {
    return switch (op) {
      case Op.Modify modify -> modify.edits();
      case Op.Add add -> add.edits();
      case Op.Rename rename -> rename.edits();
      default -> List.of();
    };
  }
}
