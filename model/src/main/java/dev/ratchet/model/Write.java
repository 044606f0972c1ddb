package dev.ratchet.model;

import java.util.List;
import java.util.SequencedCollection;
import java.util.concurrent.CompletableFuture;

/** A client's write on its way through the sequencer. Its methods run on the replica's thread. */
public interface Write {
  /**
   * Checks the write against the shown entries and the journal's unapplied tail. It is called again
   * after any verdict that asks for it, and must not block.
   */
  Verdict check(Draft draft);

  /** Called exactly once. A saved write is already visible to reads. */
  void finish(Outcome outcome);

  /** The change that a {@linkplain Draft#defers deferring} draft took is the journal's next. */
  default void entersJournal(long usn) {}

  /** Tells a write that has its stamp what it waits for now. */
  default void enters(RequestStage stage) {}

  /** About how many bytes its change will have. */
  default long bytes() {
    return 0;
  }

  /**
   * By how much its version was ahead of the clock. Its answer waits for so long, so that no write
   * which is sent afterwards has a lower one.
   */
  default long leadMillis() {
    return 0;
  }

  /** Whether only the {@link OwnerHandle owner} may make it. */
  default boolean needsOwner() {
    return false;
  }

  /** The name and time that the change gets if it is accepted. */
  interface Draft {
    /** Returned by {@link #takeId} when the run's pools are empty. */
    long NO_ID = -1;

    RunId run();

    long usn();

    long timeMillis();

    /** The cluster's {@link Format}. The payload must be one that this format can read. */
    int format();

    /** Takes a number that no other call on any server ever returns, or {@link #NO_ID}. */
    long takeId();

    /** Whether the change enters the journal only later, if at all, and at another USN. */
    default boolean defers() {
      return false;
    }

    /**
     * The deferred changes that this one follows, oldest first. The check must take them as made. A
     * refusal that rests on them names a USN beyond the journal, and so waits for them all.
     */
    default SequencedCollection<Change> intended() {
      return List.of();
    }

    /**
     * For a plain write, the open notices. For a {@linkplain #defers deferred} one, those that
     * every site has shown.
     */
    default List<WriteNotice> notices() {
      return List.of();
    }

    /** For a deferred write, the open notices that some site has not shown. */
    default List<WriteNotice> unshownNotices() {
      return List.of();
    }
  }

  /** What a check decided. */
  sealed interface Verdict {
    record Accept(long version, byte[] payload, List<Lift> lifts) implements Verdict {
      public Accept(long version, byte[] payload) {
        this(version, payload, List.of());
      }
    }

    /** Write nothing, and answer once {@code afterUsn} is shown (0 for at once). */
    record Refuse(long afterUsn) implements Verdict {}

    /** Check again once {@code afterUsn} is shown. */
    record Retry(long afterUsn) implements Verdict {}

    /** Check again once the clock has moved on. */
    record TooSoon() implements Verdict {}

    /** Check again once the run has a pool. */
    record NeedsId() implements Verdict {}

    /**
     * The owner keeps the write for now. No other check says so.
     *
     * @param journaled true once its change is the journal's last, or false once its refusal rests
     *     on the journal alone
     */
    record Deferred(CompletableFuture<Boolean> journaled) implements Verdict {}
  }

  /** How a write ended. Only the saved ones and UNKNOWN can have written anything. */
  enum Outcome {
    /** Durable on two servers, in two sites if there are several, and shown. */
    SAVED,
    /** The same, but only in this site, which is alone. */
    SAVED_ALONE,
    /** The last check's refusal stands. */
    REFUSED,
    /** No witness is in reach, or the server is not serving: unavailable (52). */
    NO_WITNESS,
    /** No other site is in reach, and this one is set to refuse writes then: unavailable (52). */
    CUT_OFF,
    /** No pool could be claimed in time: unavailable (52). */
    NO_IDS,
    /** It needs the owner, and this server is not that now: unavailable (52). */
    NO_OWNER,
    /** The cluster's time is not known here: unavailable (52). */
    NO_TIME,
    /** The disk is nearly full: unavailable (52). */
    DISK_FULL,
    /** Too much is waiting: busy (51). */
    BUSY,
    /** Journaled but not confirmed in time: timeLimitExceeded (3). */
    UNKNOWN;

    public boolean isSaved() {
      return this == SAVED || this == SAVED_ALONE;
    }
  }
}
