package dev.ratchet.ldap.capacity;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The one budget for all that clients make the server hold: input, waiting and running requests,
 * searches between their pages, and unread results. Each quarter of it that is used takes something
 * more away from those who want much. A small request of the server's own clients is never refused.
 * Safe for any thread.
 */
public final class ClientMemory {
  /** Up to this much, a request or a result is small. */
  public static final int SMALL_BYTES = 128 << 10;

  /** A write is held as it came, as it is parsed, as a change and as its intent. */
  private static final int COPIES_OF_A_WRITE = 4;

  private static final int WRITE_OVERHEAD_BYTES = 4 << 10;

  public final RoomQueue largeEntries = new RoomQueue();

  private final AtomicLong held = new AtomicLong();
  private final AtomicLong passedOn = new AtomicLong();
  private final long quarter;

  public ClientMemory(long budget) {
    quarter = budget / 4;
  }

  public static LDAPException busy() {
    return new LDAPException(
        ResultCode.BUSY, "the server's memory for clients is in use; nothing was done, try again");
  }

  long held() {
    return held.get();
  }

  public void add(long bytes) {
    held.addAndGet(bytes);
  }

  /** For work that goes on even if its connection closes. */
  public void holdUntil(CompletableFuture<?> work, long bytes) {
    add(bytes);
    releaseAfter(work, bytes);
  }

  public void releaseAfter(CompletableFuture<?> work, long bytes) {
    var _ = work.whenComplete((_, _) -> add(-bytes));
  }

  /** Throws if one request could not have so much even on an idle server. */
  public void requireFeasible(long bytes) throws LDAPException {
    if (bytes > mostForOneRequest()) {
      throw new LDAPException(
          ResultCode.ADMIN_LIMIT_EXCEEDED,
          "the request needs more than the %d MiB of memory that this server can give to one"
              .formatted(mostForOneRequest() >> 20));
    }
  }

  /** Adds the bytes if they are few or there is room, and otherwise throws the client's refusal. */
  public void reserve(long bytes) throws LDAPException {
    requireFeasible(bytes);
    while (true) {
      long before = held.get();
      if (bytes > SMALL_BYTES && before + bytes > mostForOneRequest()) {
        throw busy();
      }
      if (held.compareAndSet(before, before + bytes)) {
        return;
      }
    }
  }

  /**
   * For a write that another server passes on, until {@code over} ends. Their senders cannot be
   * made to wait as connections are, so together they get a quarter, and the rest are refused.
   * Large ones must {@link #reserve} their room too, and so count here for only a part of it.
   */
  public void admitPassedOn(long bytes, CompletableFuture<?> over) throws LDAPException {
    long share = Math.min(COPIES_OF_A_WRITE * bytes + WRITE_OVERHEAD_BYTES, quarter / 3);
    if (passedOn.getAndUpdate(used -> used + share > quarter ? used : used + share) + share
        > quarter) {
      throw busy();
    }
    var _ = over.whenComplete((_, _) -> passedOn.addAndGet(-share));
  }

  public boolean hasRoomFor(long bytes) {
    return held.get() + bytes <= mostForOneRequest();
  }

  public long mostForOneRequest() {
    return 3 * quarter;
  }

  public boolean wouldCrowd(long bytes) {
    return bytes > quarter;
  }

  public boolean wouldRunShort(long bytes) {
    return bytes > 2 * quarter;
  }

  /** Each connection keeps fewer updates in flight. */
  public boolean isCrowded() {
    return wouldCrowd(held.get());
  }

  /** Nobody is read ahead of, large entries wait, and those who sit on memory lose it. */
  public boolean isShort() {
    return isShortWithout(0);
  }

  public boolean isShortWithout(long ownBytes) {
    return wouldRunShort(held.get() - ownBytes);
  }

  /** Large requests are refused, and new long searches wait. */
  public boolean isTight() {
    return held.get() > 3 * quarter;
  }

  /** Long searches are ended, and the heaviest connections closed at once. */
  public boolean isExhausted() {
    return held.get() > 4 * quarter;
  }
}
