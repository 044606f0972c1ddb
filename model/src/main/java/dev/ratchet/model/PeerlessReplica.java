package dev.ratchet.model;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The part of a replica that is alike wherever it has no peers to wait for or to tell. */
public abstract class PeerlessReplica implements ReplicaHandle {
  @Override
  public int format() {
    return Format.NEWEST;
  }

  @Override
  public long commonUsn() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isCurrent() {
    return true;
  }

  @Override
  public void awaitCurrent(SessionWaiter waiter) {
    waiter.finish(true);
  }

  @Override
  public ReadStart startRead() {
    return new ReadStart(new PassedWrites(), commonUsn());
  }

  @Override
  public void awaitCommon(long usn, SessionWaiter waiter) {
    waiter.finish(true);
  }

  @Override
  public void refresh(SessionWaiter waiter) {
    waiter.finish(true);
  }

  @Override
  public void catchUp(SessionWaiter waiter) {
    waiter.finish(true);
  }

  @Override
  public void callRoll(boolean withDeparted, SessionWaiter waiter) {
    waiter.finish(true);
  }

  @Override
  public CompletableFuture<List<SessionToken>> shownPositions() {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  public OwnerHandle owner() {
    return OwnerHandle.ITSELF;
  }

  @Override
  public void listen(Consumer<byte[]> listener) {}

  @Override
  public void broadcast(byte[] body) {}
}
