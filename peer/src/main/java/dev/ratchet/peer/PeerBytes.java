package dev.ratchet.peer;

import java.util.concurrent.atomic.LongAdder;

/** The bytes exchanged with one peer, seed copies included: after compression, before TLS. */
public final class PeerBytes {
  final LongAdder sent = new LongAdder();
  final LongAdder received = new LongAdder();
  final LongAdder changes = new LongAdder();

  PeerBytes() {}

  public long sentBytes() {
    return sent.sum();
  }

  public long receivedBytes() {
    return received.sum();
  }

  /** Whether or not they were new here. */
  public long receivedChanges() {
    return changes.sum();
  }
}
