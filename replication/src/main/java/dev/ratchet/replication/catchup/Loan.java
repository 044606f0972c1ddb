package dev.ratchet.replication.catchup;

import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.LayerAsk;
import dev.ratchet.replication.wire.Message.LayerRelease;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A request for one peer's layers. The peer keeps them for this server until it is released. */
final class Loan {
  private final LongSupplier tickets;
  private @Nullable Peer source;
  private long ticket;

  Loan(LongSupplier tickets) {
    this.tickets = tickets;
  }

  /** Present from the question until the release. */
  @Nullable Peer source() {
    return source;
  }

  /** Names the last question, and the fetch that follows from its answer. */
  long ticket() {
    return ticket;
  }

  void ask(Peer peer, List<Position> heads) {
    source = peer;
    ticket = tickets.getAsLong();
    peer.send(new LayerAsk(ticket, heads));
  }

  boolean isAnsweredBy(Peer peer, long question) {
    return peer.equals(source) && question == ticket;
  }

  void release() {
    if (source != null) {
      source.send(new LayerRelease());
      source = null;
    }
  }
}
