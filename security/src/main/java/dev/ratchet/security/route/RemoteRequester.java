package dev.ratchet.security.route;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.write.Pauses;
import dev.ratchet.write.request.Requester;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A client whose write another server has passed on. */
public final class RemoteRequester implements Requester {
  private final Pauses pauses;
  private final long earliestNanos;
  private final long arrivedNanos;
  private final BooleanSupplier withdrawn;
  private final long forwardId;

  /**
   * The times are readings of this server's monotonic clock.
   *
   * @param earliestNanos the other server did not send the write before this
   * @param arrivedNanos when the first server on its way could have read it
   */
  public RemoteRequester(
      Pauses pauses, long earliestNanos, long arrivedNanos, BooleanSupplier withdrawn) {
    this(pauses, earliestNanos, arrivedNanos, withdrawn, 0);
  }

  RemoteRequester(
      Pauses pauses,
      long earliestNanos,
      long arrivedNanos,
      BooleanSupplier withdrawn,
      long forwardId) {
    this.forwardId = forwardId;
    this.pauses = pauses;
    this.earliestNanos = earliestNanos;
    this.arrivedNanos = arrivedNanos;
    this.withdrawn = withdrawn;
  }

  @Override
  public long forwardId() {
    return forwardId;
  }

  @Override
  public boolean isGivenUp() {
    return withdrawn.getAsBoolean();
  }

  @Override
  public long waitedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(pauses.nanos() - arrivedNanos);
  }

  @Override
  public void requireWaiting() throws LDAPException {
    if (isGivenUp()) {
      throw Requester.hasLeft();
    }
    if (pauses.noticedSince(earliestNanos)) {
      throw Requester.waitedThroughPause();
    }
  }

  @Override
  public OptionalLong earliestNanos() {
    return OptionalLong.of(earliestNanos);
  }
}
