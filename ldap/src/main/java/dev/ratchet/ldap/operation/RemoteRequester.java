package dev.ratchet.ldap.operation;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.model.Format;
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
  private final int format;
  private final BooleanSupplier withdrawn;
  private final long forwardId;

  /**
   * The times are readings of this server's monotonic clock.
   *
   * @param earliestNanos the other server did not send the write before this
   * @param arrivedNanos when the first server on its way could have read it
   * @param format the cluster's, which a read-only server does not know
   */
  public RemoteRequester(
      Pauses pauses, long earliestNanos, long arrivedNanos, int format, BooleanSupplier withdrawn) {
    this(pauses, earliestNanos, arrivedNanos, format, withdrawn, 0);
  }

  RemoteRequester(
      Pauses pauses,
      long earliestNanos,
      long arrivedNanos,
      int format,
      BooleanSupplier withdrawn,
      long forwardId) {
    this.forwardId = forwardId;
    this.pauses = pauses;
    this.earliestNanos = earliestNanos;
    this.arrivedNanos = arrivedNanos;
    this.format = format;
    this.withdrawn = withdrawn;
  }

  @Override
  public long forwardId() {
    // The sender may have heard of the format before this server.
    return format < Format.FIFTH ? 0 : forwardId;
  }

  @Override
  public boolean isGivenUp() {
    return withdrawn.getAsBoolean();
  }

  @Override
  public long waitedMillis() {
    // While changes cannot say their dates, the client's earlier ones would seem newer.
    return format < Format.FIFTH ? 0 : TimeUnit.NANOSECONDS.toMillis(pauses.nanos() - arrivedNanos);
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
