package dev.ratchet.directory.tree;

import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The undeleted groups whose members follow in later changes, for servers that had purged them. The
 * keys are kept for good among the {@link FormerNames}, and reach other servers as those do.
 */
public final class ReturningGroups {
  /**
   * An undelete whose members have not all been sent.
   *
   * @param deleteVersion that of the earliest delete that it cancelled
   * @param lastStep rises with each change that sends some of the group's members
   */
  public record Unfinished(long group, long deleteVersion, long lastStep) {}

  private ReturningGroups() {}

  static void keysOf(Op.HeldName op, Stamp stamp, Consumer<byte[]> keys) {
    if (op.event() == Op.HeldName.Event.MEMBERS_END) {
      keys.accept(Keys.posting(FormerNames.term(FormerNames.MEMBERS_SENT, op.id()), op.since()));
    } else {
      keys.accept(Keys.posting(FormerNames.term(FormerNames.RETURNING_GROUPS), op.id()));
      keys.accept(Keys.posting(FormerNames.term(FormerNames.MEMBERS_DUE, op.id()), op.since()));
      keys.accept(
          Keys.posting(FormerNames.term(FormerNames.MEMBER_STEPS, op.id()), stamp.version()));
    }
  }

  public static List<Unfinished> unfinished(CachedStore store) {
    List<Unfinished> unfinished = new ArrayList<>(0);
    for (long group : store.term(FormerNames.term(FormerNames.RETURNING_GROUPS))) {
      long[] sent = store.term(FormerNames.term(FormerNames.MEMBERS_SENT, group));
      for (long version : store.term(FormerNames.term(FormerNames.MEMBERS_DUE, group))) {
        if (!Ids.contains(sent, version)) {
          int steps = store.term(FormerNames.term(FormerNames.MEMBER_STEPS, group)).length;
          unfinished.add(new Unfinished(group, version, steps));
        }
      }
    }
    return unfinished;
  }
}
