package dev.ratchet.reference.simulated;

import static dev.ratchet.reference.simulated.Request.GROUP;
import static dev.ratchet.reference.simulated.Request.PERSON;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.reference.server.Mismatch;
import dev.ratchet.reference.simulated.Request.Kind;
import dev.ratchet.schema.Dn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What a healed cluster must show, given what its clients heard. */
record Outcomes(List<Request> requests, Directory directory) {
  /** The time after which a write may no longer win, and the clocks' error, in microseconds. */
  private static final long LEEWAY =
      120_000 + 2 * SimulatedSeed.MOST_CLOCK_ERROR_MILLIS * 1000 + 50_000;

  /** {@code announced} tells the conditional writes of which every site has heard in time. */
  void check(Predicate<Request> announced) {
    for (Request request : requests) {
      boolean unknown = request.code.equals(ResultCode.TIME_LIMIT_EXCEEDED);
      require(request.isSaved() || unknown || !request.mayBeWritten(), "a strange answer", request);
    }
    checkCounter();
    checkLock();
    checkSwaps();
    checkAdds(Kind.ADD_VALUE, it -> values(PERSON, it.kind).contains(it.value));
    checkAdds(Kind.ADD_MEMBER, it -> values(GROUP, it.kind).contains(it.value));
    checkAdds(Kind.ADD_ENTRY, it -> directory.get(Dn.of(it.newEntry())) != null);
    checkNumbers();
    checkLastReplace(announced);
  }

  private void checkCounter() {
    long rise = Long.parseLong(values(PERSON, Kind.INCREMENT).getFirst()) - 1;
    List<Request> steps =
        Stream.concat(of(Kind.INCREMENT).stream(), of(Kind.COUNT_UP).stream()).toList();
    long saved = steps.stream().filter(Request::isSaved).count();
    long possible = steps.stream().filter(Request::mayBeWritten).count();
    require(saved <= rise && rise <= possible, "the counter rose by " + rise, steps);
  }

  /** An unlock lifts only a lock that its server shows, so only a later lock is sure to win. */
  private void checkLock() {
    long lastUnlock =
        of(Kind.UNLOCK).stream()
            .filter(Request::mayBeWritten)
            .mapToLong(it -> it.sentAt)
            .max()
            .orElse(0);
    for (Request lock : of(Kind.LOCK)) {
      boolean binds = lock.isSaved() && lock.sentAt - LEEWAY > lastUnlock;
      require(!binds || !values(PERSON, Kind.LOCK).isEmpty(), "an earlier unlock has won", lock);
    }
  }

  /** The last value leads back to the first through every swap that was saved. */
  private void checkSwaps() {
    List<Request> chain = new ArrayList<>();
    String value = values(PERSON, Kind.SWAP).getFirst();
    while (writerOf(value) instanceof Request swap) {
      require(swap.mayBeWritten(), "a refused swap shows", swap);
      chain.add(swap);
      value = swap.found;
    }
    of(Kind.SWAP).forEach(it -> require(!it.isSaved() || chain.contains(it), "a swap is lost", it));
  }

  private void checkAdds(Kind kind, Predicate<Request> shows) {
    for (Request add : of(kind)) {
      boolean shown = shows.test(add);
      require(shown ? add.mayBeWritten() : !add.isSaved(), shown ? "it shows" : "it is lost", add);
    }
  }

  private void checkNumbers() {
    Set<String> taken = new HashSet<>();
    for (Request add : of(Kind.ADD_ENTRY)) {
      if (directory.get(Dn.of(add.newEntry())) != null) {
        for (String attribute : List.of("uidNumber", "entryUUID", "objectSid")) {
          String value = Request.values(directory, add.newEntry(), attribute).getFirst();
          require(taken.add(attribute + value), "its " + attribute + " repeats", add);
        }
      }
    }
  }

  /** No write wins over one that began after it had ended, or after its client could give up. */
  private void checkLastReplace(Predicate<Request> announced) {
    Request winner = writerOf(values(PERSON, Kind.REPLACE).getFirst());
    require(winner == null || winner.mayBeWritten(), "a refused replace shows", winner);
    for (Request other : requests) {
      boolean binds =
          other.kind == Kind.REPLACE
              || other.kind == Kind.LATE_REPLACE
              || (other.kind == Kind.REPLACE_AT_OWNER && announced.test(other));
      if (binds && other.isSaved()) {
        require(winner != null, "it is lost", other);
        long until = winner.kind == Kind.REPLACE_AT_OWNER ? winner.answeredAt : winner.sentAt;
        require(other.sentAt - LEEWAY <= until, "a late write has won", List.of(winner, other));
      }
    }
  }

  private Request writerOf(String value) {
    return requests.stream().filter(it -> it.value.equals(value)).findAny().orElse(null);
  }

  private List<Request> of(Kind kind) {
    return requests.stream().filter(request -> request.kind == kind).toList();
  }

  private List<String> values(String dn, Kind kind) {
    return Request.values(directory, dn, kind.attribute);
  }

  private static void require(boolean holds, String fault, Object evidence) {
    if (!holds) {
      throw new Mismatch("outcome", fault + ": " + evidence);
    }
  }
}
