package dev.ratchet.write;

import dev.ratchet.model.Stamp;
import dev.ratchet.model.Step;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.Spellings;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.StampedValues.Element;
import dev.ratchet.state.change.Edit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stamps that a condition has read in one stored attribute, and the first places above them.
 */
final class LastWords {
  private final @Nullable StampedValues set;
  private final Stamp replaced;
  private final Map<Long, Element> sinceReplace = new HashMap<>();

  /** Above the replace, and above all that could end a value in another spelling or form. */
  private Step aboveRemovals;

  LastWords(@Nullable AttributeState held) {
    set = held instanceof StampedValues values ? values : null;
    replaced =
        Objects.requireNonNullElse(
            held instanceof AttributeState.Whole whole
                ? whole.stamp()
                : set == null ? null : set.replaced(),
            EntryState.IMPORTED);
    aboveRemovals = replaced.next();
    if (set != null) {
      boolean oneForm = Edit.perValue(set.name());
      for (Element element : set.elements()) {
        if (element.stamp().beats(replaced)) {
          sinceReplace.put(set.hash(element.value()), element);
          if (!oneForm && Spellings.isRemoval(element)) {
            aboveRemovals = element.stamp().next();
          }
        }
      }
      if (!oneForm) {
        aboveRemovals = from(set.condensed().highestVersion(), aboveRemovals);
      }
    }
  }

  /** That of the last replace. */
  Stamp ofWhole() {
    return replaced;
  }

  Stamp of(byte[] value) {
    return element(value) instanceof Element own ? own.stamp() : replaced;
  }

  /** The values that were added or removed after the last replace. */
  List<Element> sinceReplace() {
    return set == null
        ? List.of()
        : set.elements().stream().filter(each -> each.stamp().beats(replaced)).toList();
  }

  Step forReplace() {
    return unforgotten(replaced.next());
  }

  /**
   * For an account's attribute. A stronger hash or a lockout keeps the version that it saw, and
   * wins by its time. So the first step begins the next version, where only those and ties lie
   * below.
   *
   * @param least the version that a permanent lock needs, to stay ahead of lockouts
   */
  static Step forAccount(Stamp read, long least) {
    return from(least, read.step() == null ? Step.startOf(read.version() + 1) : read.next());
  }

  Step forRemoval(byte[] value) {
    return unforgotten(of(value).next());
  }

  /** The write removes the value, which would end any spelling of it that it adds further down. */
  void willRemove(byte[] value) {
    Step removal = forRemoval(value);
    if (EntryState.IMPORTED.at(removal).beats(EntryState.IMPORTED.at(aboveRemovals))) {
      aboveRemovals = removal;
    }
  }

  /** A condensed removal ends every add of its version, so one that follows needs the next. */
  Step forAdd(byte[] value) {
    if (set == null) {
      return aboveRemovals;
    }
    long last = set.condensed().versionOf(set.hash(value));
    if (element(value) instanceof Element own) {
      last = Math.max(last, own.stamp().placeVersion());
    }
    return unforgotten(from(last + 1, aboveRemovals));
  }

  /** Forgetting ends every edit up to the version that the set had when a server began it. */
  private Step unforgotten(Step least) {
    return set != null && Forgetting.mayBeUnderWay(set) ? Step.startOf(set.version() + 1) : least;
  }

  private static Step from(long version, Step least) {
    return version > least.after().version() ? Step.startOf(version) : least;
  }

  private @Nullable Element element(byte[] value) {
    return set == null || sinceReplace.isEmpty() ? null : sinceReplace.get(set.hash(value));
  }
}
