package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.model.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Takes numbers from the run's pool, passing over those that an import or a client has used as a
 * uidNumber or gidNumber, even of an entry that is deleted now. A RID needs no such care: every
 * import makes a new domain SID.
 *
 * <p>Each number that leaves the pool is given to an entry, or an entry had it already. So no
 * client and no fault can use up numbers here faster than entries are made.
 */
final class Numbers {
  private static final long WARM_FOR_MILLIS = 100;

  /** An import may have used whole pools, and the replica's thread has other work. */
  private static final int MOST_PASSED_AT_ONCE = 128;

  /** The answer to a write that needs a number. */
  sealed interface Offer {
    record Free(long number) implements Offer {}

    /** The write must be checked again, when the verdict says. */
    record Later(Write.Verdict verdict) implements Offer {}

    /** The write must start again, once the deleted entries have been read. */
    record Behind(CompletableFuture<?> read) implements Offer {}
  }

  private final Directory directory;
  final HeldNumbers held;
  private long offered = Write.Draft.NO_ID;
  private volatile long last;
  private volatile long lastProbeMillis;

  Numbers(Directory directory) {
    this.directory = directory;
    held = new HeldNumbers(directory);
  }

  static byte[] text(long number) {
    return Long.toString(number).getBytes(UTF_8);
  }

  /** Brings the part of each index that {@link #offer} will probably probe into memory. */
  void prefetch(List<PosixNumber> uses) {
    if (uses.isEmpty() || System.currentTimeMillis() - lastProbeMillis < WARM_FOR_MILLIS) {
      return;
    }
    for (PosixNumber use : uses) {
      var _ = held.contains(use.type(), text(last + 1));
    }
  }

  /**
   * The next number that is free for each use. It stays on offer until {@link #used}, so a write
   * that is refused later costs none. Runs on the replica's thread.
   *
   * @throws StaleException if a change that is not applied yet may have given it to an entry
   */
  Offer offer(Write.Draft draft, List<PosixNumber> uses, Unshown unshown, UniqueValues unique) {
    for (int passed = 0; passed < MOST_PASSED_AT_ONCE; passed++) {
      if (offered == Write.Draft.NO_ID) {
        offered = draft.takeId();
        if (offered == Write.Draft.NO_ID) {
          return new Offer.Later(new Write.Verdict.NeedsId());
        }
        last = offered;
      }
      if (!uses.isEmpty()) {
        lastProbeMillis = draft.timeMillis();
      }
      long notedUsn = held.notedUsn();
      if (!isHeld(offered, uses, unshown, unique)) {
        // The chore that reads them too reports a failure.
        return uses.isEmpty() || held.isComplete(notedUsn)
            ? new Offer.Free(offered)
            : new Offer.Behind(held.catchUp().handle((_, _) -> true));
      }
      offered = Write.Draft.NO_ID;
    }
    return new Offer.Later(new Write.Verdict.TooSoon());
  }

  /** The number on offer is in a change that the journal will take. */
  void used() {
    offered = Write.Draft.NO_ID;
  }

  /** Only an entry that has a number proves it taken. Any doubt makes the write wait. */
  private boolean isHeld(
      long number, List<PosixNumber> uses, Unshown unshown, UniqueValues unique) {
    for (PosixNumber use : uses) {
      byte[] value = text(number);
      long touched =
          Math.max(
              unshown.lastTouched(List.of(ReadKey.number(use.type(), value))),
              unique.lastClaim(use.type(), value, unshown));
      if (touched > directory.appliedUsn()) {
        throw new StaleException(touched);
      }
      if (held.contains(use.type(), value)) {
        return true;
      }
    }
    return false;
  }
}
