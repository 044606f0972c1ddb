package dev.ratchet.server;

import dev.ratchet.disk.JournalListener;
import dev.ratchet.peer.LinkEvents;
import dev.ratchet.replication.log.Beat;
import dev.ratchet.replication.wire.Message;
import java.io.IOException;

/** What the network's and the journal's threads report to a run. */
record RunInputs(Run run) implements LinkEvents, JournalListener {
  @Override
  public void opened(long link, long nonce) {
    run.events().post(to -> to.opened(link, nonce));
  }

  @Override
  public void received(long link, Message message) {
    run.events().post(to -> to.received(link, message), message.canWait() ? Beat.MILLIS : 0);
  }

  @Override
  public void closed(long link) {
    run.events().post(to -> to.closed(link));
  }

  /** A sync of files that the host has taken away makes nothing durable. */
  @Override
  public void synced(long ticket) {
    if (run.checkInPlace()) {
      run.events().post(to -> to.synced(ticket));
    }
  }

  @Override
  public void failed(Exception cause) {
    run.fail(cause);
  }

  @Override
  public void displaced(String peer) {
    run.fail(
        new IOException(
            "its address does not lead to this server: %s reaches another server there. If this one is a clone, give it a host name of its own, and restart it"
                .formatted(peer)));
  }
}
