package dev.ratchet.readonly.follower;

import dev.ratchet.model.PeerlessReplica;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.model.Write;
import dev.ratchet.security.hashing.Entropy;
import java.time.Duration;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * Stands where a full server's front end has its replica. All that a copy shows is common in its
 * source's site already, so only sessions wait, and nothing is written here.
 */
final class FollowerHandle extends PeerlessReplica {
  private static final Duration SESSION_PATIENCE = Duration.ofSeconds(2);

  /** The USNs are the run's own: a crash or a new seed gives them out anew. */
  private final UUID invocationId = UUID.nameUUIDFromBytes(Entropy.bytes(2 * Long.BYTES));

  private final SessionPoints points;
  private final Uplink uplink;
  private final SourceClock clock;
  private final BooleanSupplier tokenUnchanged;

  FollowerHandle(
      SessionPoints points, Uplink uplink, SourceClock clock, BooleanSupplier tokenUnchanged) {
    this.points = points;
    this.uplink = uplink;
    this.clock = clock;
    this.tokenUnchanged = tokenUnchanged;
  }

  @Override
  public boolean tokenUnchanged() {
    return tokenUnchanged.getAsBoolean();
  }

  /** Only a sign-in's bookkeeping comes here. A full server does its own when it is told. */
  @Override
  public void submit(Write write) {
    write.finish(Write.Outcome.NO_WITNESS);
  }

  @Override
  public SessionToken sessionToken(long usn) {
    return points.issued();
  }

  @Override
  public boolean covers(SessionToken token) {
    return points.covers(token);
  }

  @Override
  public void await(SessionToken token, SessionWaiter waiter) {
    var _ =
        uplink
            .forClient(() -> points.await(token, SESSION_PATIENCE))
            .exceptionally(_ -> false)
            .thenAccept(waiter::finish);
  }

  @Override
  public UUID invocationId() {
    return invocationId;
  }

  @Override
  public long timeMillis() {
    return clock.millis();
  }
}
