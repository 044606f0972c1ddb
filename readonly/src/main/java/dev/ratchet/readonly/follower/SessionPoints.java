package dev.ratchet.readonly.follower;

import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Waits;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * A copy's place among session tokens. It has no journal that others know, so it gives out points
 * in its source's, and has the source translate all others. Any thread.
 */
final class SessionPoints {
  private final Uplink uplink;

  /** For each run, how much of its journal the copy is known to show. */
  private final Map<RunId, Long> shown = new ConcurrentHashMap<>();

  private volatile SessionToken issued;

  SessionPoints(Uplink uplink, Bookmark mark) {
    this.uplink = uplink;
    issued = mark.issued;
    shown.put(mark.reached.run(), mark.reached.usn());
  }

  SessionToken issued() {
    return issued;
  }

  /** It comes before any read can see what the token adds. */
  void issue(SessionToken token) {
    issued = token;
  }

  synchronized void reach(RunId run, long usn) {
    shown.merge(run, usn, Math::max);
    notifyAll();
  }

  boolean covers(SessionToken token) {
    // Safety rule: session-covered.
    return token.usn() <= shown.getOrDefault(token.run(), 0L);
  }

  /** Blocks until the copy shows that point, or for about that long. */
  boolean await(SessionToken token, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    try {
      while (!covers(token) && System.nanoTime() - deadline < 0) {
        RunId followed = issued.run();
        Messages.Covered covered =
            token.run().equals(followed)
                ? new Messages.Covered(token, true)
                : translate(token, patience);
        if (awaitWhileFollowing(followed, covered.by(), deadline)) {
          if (covered.exactly()) {
            reach(token.run(), token.usn());
          }
          return true;
        }
      }
    } catch (IOException noSourceHasIt) {
      // The client is told that the server is busy.
    }
    return covers(token);
  }

  private Messages.Covered translate(SessionToken token, Duration patience) throws IOException {
    return uplink.call(
        patience,
        source ->
            Messages.Covered.read(source.link().call(Call.SESSION, token.encode(), patience)));
  }

  private synchronized boolean awaitWhileFollowing(RunId run, SessionToken point, long deadline)
      throws IOException {
    try {
      while (!covers(point) && issued.run().equals(run) && System.nanoTime() - deadline < 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
      return covers(point);
    } catch (InterruptedException e) {
      throw Waits.interrupted();
    }
  }
}
