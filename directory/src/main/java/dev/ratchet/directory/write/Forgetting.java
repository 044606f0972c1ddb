package dev.ratchet.directory.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.directory.state.AttributeState;
import dev.ratchet.directory.state.RemovedValues;
import dev.ratchet.directory.state.Spellings;
import dev.ratchet.directory.state.StampedValues;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.schema.Schema;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides when an attribute may forget its removed values. That also ends every edit older than
 * they are, so it waits until all such edits are here and no server can make another.
 */
final class Forgetting {
  /** An attribute with more removals than these tries to forget them. */
  static final int FROM_REMOVALS = 8192;

  /** One with more takes no new value until it has. They fill 4 MiB of its entry. */
  static final int MAX_REMOVALS = 262_144;

  /** An expired clone may be discarded, or saving writes. It is waited for over this many more. */
  static final int REMOVALS_FOR_EXPIRED = 65_536;

  private record Key(long id, String attribute) {}

  /** Whether the servers have seen the attribute's removals up to a version. */
  private record Question(
      long version,
      int removals,
      CompletableFuture<Boolean> seenByAll,
      CompletableFuture<Boolean> seenButForExpired) {
    boolean isSettled(int removalsNow) {
      return seenByAll.getNow(false)
          || (seenButForExpired.getNow(false)
              && removalsNow > Math.min(removals + REMOVALS_FOR_EXPIRED, MAX_REMOVALS));
    }
  }

  /** Whether every server but the expired clones has sent its edits up to a version. */
  private record Settling(long version, CompletableFuture<Boolean> answer) {}

  private final ReplicaHandle replica;
  private final Map<Key, Question> questions = new ConcurrentHashMap<>();
  private final Map<Key, Settling> beforeCondensing = new ConcurrentHashMap<>();

  Forgetting(ReplicaHandle replica) {
    this.replica = replica;
  }

  /** Adds what is due to the edits of a write. */
  void addTo(List<Edit> edits, Entry entry, Schema schema) throws Refusal {
    for (AttributeState attribute : entry.state().attributes()) {
      if (attribute instanceof StampedValues set && set.condensed().size() > FROM_REMOVALS) {
        Question question =
            questions.compute(
                new Key(entry.id(), set.name()),
                (_, last) ->
                    last != null && set.condensed().anyBefore(last.version) ? last : ask(set));
        if (question.isSettled(set.condensed().size())) {
          edits.add(RemovedValues.forget(set, schema.attr(set.name()).type(), question.version));
        } else if (set.condensed().size() > MAX_REMOVALS && addsValue(edits, set.name())) {
          throw Refusal.of(
              ResultCode.ADMIN_LIMIT_EXCEEDED,
              "%s takes no new value until every server has seen its %d removed ones"
                  .formatted(set.name(), set.condensed().size()));
        }
      }
    }
  }

  /** The version up to which every server's edits of an attribute are known to be here, or 0. */
  long settled(Entry entry, StampedValues set) {
    Settling settling =
        beforeCondensing.compute(
            new Key(entry.id(), set.name()),
            (_, last) ->
                last != null && isOfUse(last, set)
                    ? last
                    : new Settling(set.version(), callRoll(false)));
    return settling.answer.getNow(false) ? settling.version : 0;
  }

  private static boolean isOfUse(Settling settling, StampedValues set) {
    return set.elements().stream()
        .anyMatch(
            each -> Spellings.isWaitingRemoval(each) && each.stamp().version() <= settling.version);
  }

  private Question ask(StampedValues set) {
    return new Question(set.version(), set.condensed().size(), callRoll(true), callRoll(false));
  }

  private CompletableFuture<Boolean> callRoll(boolean withExpired) {
    var answer = new CompletableFuture<Boolean>();
    replica.callRoll(withExpired, answer::complete);
    return answer;
  }

  private static boolean addsValue(List<Edit> edits, String attribute) {
    return edits.stream()
        .anyMatch(edit ->
            edit instanceof Edit.Value value
                && value.present()
                && value.attribute().equalsIgnoreCase(attribute));
  }
}
