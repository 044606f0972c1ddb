package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.RenamedAttribute;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.RemovedValues;
import dev.ratchet.state.Spellings;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides when an attribute may forget its removed values. That also ends every edit older than
 * they are, so it waits until all such edits are here and no server can make another.
 *
 * <p>A removed server or an expired clone may return with such edits, or never. Those are waited
 * for while the entry has room. They alone hold a saved edit only if an operator has given it up.
 */
final class Forgetting {
  /** An attribute with more removals than these tries to forget them. */
  static final int FROM_REMOVALS = 8192;

  private record Key(long id, String attribute) {}

  /**
   * Whether the servers have seen the attribute up to a version, and have sent their edits of it.
   *
   * @param replaced the attribute's last replace at that time
   */
  private record Question(
      long version,
      @Nullable Stamp replaced,
      boolean withDeparted,
      CompletableFuture<Boolean> answer) {
    boolean isSettled() {
      return answer.getNow(false);
    }

    boolean hasFailed() {
      return !answer.getNow(true);
    }

    boolean isAbout(StampedValues set) {
      return Objects.equals(replaced, set.replaced()) && set.condensed().anyBefore(version);
    }
  }

  private final ReplicaHandle replica;
  private final Map<Key, Question> toAll = new ConcurrentHashMap<>();
  private final Map<Key, Question> toThoseThatStay = new ConcurrentHashMap<>();
  private final Map<Key, Question> beforeCondensing = new ConcurrentHashMap<>();

  Forgetting(ReplicaHandle replica) {
    this.replica = replica;
  }

  /**
   * Whether some server may yet forget up to the set's present version. A new edit must then have a
   * higher one, or it would be ended with the removals.
   */
  static boolean mayBeUnderWay(StampedValues set) {
    return set.condensed().size() > FROM_REMOVALS || RemovedValues.hasForgotten(set);
  }

  /** Adds what is due to the edits of a write. */
  void addTo(List<Edit> edits, Entry entry, Schema schema) {
    for (AttributeState attribute : entry.state().attributes()) {
      if (attribute instanceof StampedValues set && due(entry, set) instanceof Question question) {
        Attr attr = schema.attr(set.name());
        List<byte[]> ended = RenamedAttribute.endedValues(attr, entry::state, schema);
        edits.addAll(
            RemovedValues.forget(
                set, attr.type(), question.version, !question.withDeparted, ended));
        if (!question.withDeparted) {
          System.getLogger("dev.ratchet.directory")
              .log(
                  System.Logger.Level.WARNING,
                  "%s of %s has no room to remember its removed values. Edits of it that `ratchet remove` gave up will not take effect if their server returns."
                      .formatted(set.name(), entry));
        }
      }
    }
  }

  /** How many of its removals the entry's next write forgets. */
  long removalsDue(Entry entry) {
    long removals = 0;
    for (AttributeState attribute : entry.state().attributes()) {
      if (attribute instanceof StampedValues set && due(entry, set) instanceof Question question) {
        removals += set.condensed().size() - set.condensed().since(question.version).size();
      }
    }
    return removals;
  }

  private @Nullable Question due(Entry entry, StampedValues set) {
    if (set.condensed().size() <= FROM_REMOVALS || RemovedValues.isDefinitions(set)) {
      return null;
    }
    Question question = question(toAll, true, entry, set);
    if (!question.isSettled() && EntrySize.isCrowdedByRemovals(entry.state())) {
      question = question(toThoseThatStay, false, entry, set);
    }
    return question.isSettled() ? question : null;
  }

  private Question question(
      Map<Key, Question> asked, boolean withDeparted, Entry entry, StampedValues set) {
    return asked.compute(
        new Key(entry.id(), set.name()),
        (_, last) ->
            last == null || last.hasFailed() || !last.isAbout(set) ? ask(set, withDeparted) : last);
  }

  /** The version up to which every server's edits of an attribute are known to be here, or 0. */
  long settled(Entry entry, StampedValues set) {
    Question settling =
        beforeCondensing.compute(
            new Key(entry.id(), set.name()),
            (_, last) ->
                last != null && !last.hasFailed() && isOfUse(last, set) ? last : ask(set, false));
    return settling.isSettled() ? settling.version : 0;
  }

  private static boolean isOfUse(Question settling, StampedValues set) {
    return set.elements().stream()
        .anyMatch(each ->
            Spellings.isWaitingRemoval(each) && each.stamp().placeVersion() <= settling.version);
  }

  private Question ask(StampedValues set, boolean withDeparted) {
    var answer = new CompletableFuture<Boolean>();
    replica.callRoll(withDeparted, answer::complete);
    return new Question(set.version(), set.replaced(), withDeparted, answer);
  }
}
