package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.Edit;
import java.util.List;
import java.util.Objects;

/**
 * Some edits get the least version that beats what they saw, so that they lose to every write that
 * they did not see. That is still above a conditional write's step. So they get a place just below
 * the one that such a write would take.
 */
final class YieldingEdits {
  private YieldingEdits() {}

  /**
   * For a backdated write, such as an undo's or that of a membership's end.
   *
   * @param leastOfAccount see {@link LastWords#forAccount}
   */
  static List<Edit> ofBackdated(
      List<Edit> edits, Plan plan, Condition condition, long leastOfAccount) {
    Entry before = Objects.requireNonNull(plan.before());
    return edits.stream()
        .map(edit -> {
          if (edit instanceof Edit.Replace(String name, _)
              && before.state().attribute(name) instanceof AttributeState.Whole seen) {
            return edit.at(
                condition.isOfAccount(before.schema().attr(name).type())
                    ? LastWords.forAccount(seen.stamp(), leastOfAccount).previous()
                    : seen.stamp().next().previous());
          }
          return Cells.hasChangesStamp(edit)
                  && MemberValue.of(edit) instanceof MemberValue member
                  && plan.memberStamps().get(member.key()) instanceof Stamp seen
              ? edit.at(seen.next().previous())
              : edit;
        })
        .toList();
  }

  /**
   * For the edits that keep the version of an account's attribute, as a stronger hash and a lockout
   * do. A step lies above those unless they follow a step themselves, so they seldom need a place.
   */
  static List<Edit> ofKeptVersions(List<Edit> edits, Entry before) {
    if (!Lists.any(edits, Edit.Restate.class::isInstance)) {
      return edits;
    }
    return Lists.map(
        edits,
        edit ->
            edit instanceof Edit.Restate kept
                    && before.state().attribute(kept.attribute())
                        instanceof AttributeState.Whole seen
                    && seen.stamp().step() != null
                    && kept.version() >= seen.version()
                    && kept.version() <= seen.version() + 1
                ? edit.at(seen.stamp().step())
                : edit);
  }
}
