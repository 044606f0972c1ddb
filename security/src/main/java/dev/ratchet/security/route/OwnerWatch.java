package dev.ratchet.security.route;

import dev.ratchet.model.OwnerRequest;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.write.Pauses;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that the owner is out of reach, so that the writes which can do without it need not
 * each wait to learn that. Meanwhile it asks for the owner with a request that it takes back.
 */
final class OwnerWatch implements OwnerRequest {
  private static final long PAUSE_MILLIS = 100;

  private final ReplicaHandle replica;
  private final Pauses pauses;
  private final AtomicBoolean lost = new AtomicBoolean();

  OwnerWatch(ReplicaHandle replica, Pauses pauses) {
    this.pauses = pauses;
    this.replica = replica;
  }

  boolean isLost() {
    return lost.get();
  }

  void noteLoss() {
    if (lost.compareAndSet(false, true)) {
      replica.owner().submit(this);
    }
  }

  @Override
  public byte @Nullable [] encode() {
    lost.set(false);
    return null;
  }

  @Override
  public void runHere() {
    lost.set(false);
  }

  @Override
  public void answered(byte[] answer) {}

  /** The owner is in reach again, though not ready. */
  @Override
  public void turnedAway() {
    lost.set(false);
  }

  /** It is never sent, so only the end of the run says that it may have run. */
  @Override
  public void failed(boolean mayHaveRun) {
    if (!mayHaveRun && isLost()) {
      pauses.after(PAUSE_MILLIS, () -> replica.owner().submit(this));
    }
  }
}
