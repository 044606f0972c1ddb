package dev.ratchet.ldap.operation;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.request.Requester;
import dev.ratchet.directory.write.Pauses;
import java.util.OptionalLong;

/**
 * A server that has passed a write on. It cannot call the write back, but that may have waited
 * through a freeze here.
 */
final class RemoteRequester implements Requester {
  private final Pauses pauses;
  private final long earliestNanos;

  RemoteRequester(Pauses pauses, long earliestNanos) {
    this.pauses = pauses;
    this.earliestNanos = earliestNanos;
  }

  @Override
  public void requireWaiting() throws LDAPException {
    if (pauses.noticedSince(earliestNanos)) {
      throw Requester.waitedThroughPause();
    }
  }

  @Override
  public OptionalLong earliestNanos() {
    return OptionalLong.of(earliestNanos);
  }
}
