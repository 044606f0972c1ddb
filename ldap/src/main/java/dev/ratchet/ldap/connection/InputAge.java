package dev.ratchet.ldap.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.ratchet.platform.NativeFunction;
import dev.ratchet.write.Pauses;
import io.netty.channel.unix.UnixChannel;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Tells which of a connection's requests may have been sent before the server's last stall ended:
 * all, until the connection has been seen to have no input left. Confined to the network thread.
 */
final class InputAge {
  /** TCP's longest wait before it sends a lost packet again. */
  private static final long RESENDING_MILLIS = 120_000;

  /** A round trip and a delayed acknowledgement. */
  private static final long HANG_UP_MILLIS = 250;

  private static final long FIONREAD = 0x541B;

  /** Looked up when it is first needed. */
  private static final class Libc {
    static final NativeFunction IOCTL = NativeFunction.named("ioctl");
  }

  private final Pauses pauses;
  private final UnixChannel channel;
  private final Runnable wake;
  private final long acceptedNanos;
  private long earliestNanos;
  private boolean mayBeResent;
  private boolean holdsUpdates;

  InputAge(Pauses pauses, UnixChannel channel, Runnable wake) {
    this.pauses = pauses;
    this.channel = channel;
    this.wake = wake;
    // A pause that has only just ended is noticed now, and so not after the connection began.
    var _ = pauses.count();
    acceptedNanos = pauses.nanos();
    earliestNanos = acceptedNanos - MILLISECONDS.toNanos(Pauses.ACCEPTING_MILLIS);
  }

  /** What is read now was not sent before this reading of the monotonic clock. */
  long earliestNanos() {
    return earliestNanos;
  }

  /** Everything that was read from the socket has been cut into requests. */
  void inboxIsEmpty() {
    if (pauses.stalledSince(earliestNanos)) {
      long now = pauses.nanos();
      if (unreadBytes() == 0) {
        mayBeResent |= pauses.noticedSince(earliestNanos) && pauses.noticedSince(acceptedNanos);
        earliestNanos = now;
      }
    }
  }

  /**
   * A frozen guest's kernel receives nothing, so the client's sends an old request again later, and
   * only then the news that the client has gone. The first input after a pause waits for that news.
   */
  void inputArrived() {
    if (mayBeResent) {
      mayBeResent = false;
      holdsUpdates = pauses.noticedWithin(RESENDING_MILLIS);
      var _ = channel.eventLoop().schedule(this::releaseUpdates, HANG_UP_MILLIS, MILLISECONDS);
    }
  }

  boolean holdsUpdates() {
    return holdsUpdates;
  }

  private void releaseUpdates() {
    holdsUpdates = false;
    wake.run();
  }

  /** What the socket holds, or -1 if it has failed. */
  int unreadBytes() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment unread = arena.allocate(ValueLayout.JAVA_INT);
      int failure = (int) Libc.IOCTL.call(channel.fd().intValue(), FIONREAD, unread.address());
      return failure == 0 ? unread.get(ValueLayout.JAVA_INT, 0) : -1;
    }
  }
}
