package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.Message.Ask;
import dev.ratchet.replication.wire.Message.Proof;
import dev.ratchet.replication.wire.Message.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The questions that are open on one link, in both directions. */
final class Questions {
  /** A question of this server's, and its reply once that has come. */
  static final class Open {
    @Nullable Reply reply;
  }

  private final LocalRun self;
  private final Log log;
  private final Peer peer;
  private final Map<Long, Open> asked = new HashMap<>();
  private final List<Ask> owed = new ArrayList<>();
  private long lastQuestion;

  Questions(LocalRun self, Log log, Peer peer) {
    this.self = self;
    this.log = log;
    this.peer = peer;
  }

  Open ask(long usn, Proof proof) {
    Open open = new Open();
    asked.put(++lastQuestion, open);
    send(new Ask(lastQuestion, usn, proof));
    return open;
  }

  void received(Reply reply) {
    Open open = asked.remove(reply.question());
    if (open != null) {
      open.reply = reply;
    }
  }

  void received(Ask ask) {
    owed.add(ask);
    peer.inbound().need(ask.usn());
  }

  /** A question about showing hurries this server's witnesses, since a pool may hang on it. */
  void hurry() {
    for (Ask ask : owed) {
      if (ask.proof() != Proof.DURABLE && peer.inbound().need(ask.usn())) {
        log.hurryToWitnesses();
      }
    }
  }

  /** Only a server that has passed its gate votes; any that has data confirms. */
  void answer(Applier applier) {
    if (owed.isEmpty()) {
      return;
    }
    for (Iterator<Ask> asks = owed.iterator(); asks.hasNext(); ) {
      Ask ask = asks.next();
      if (peer.inbound().heldUsn() >= ask.usn()
          && switch (ask.proof()) {
            case DURABLE -> true;
            case SHOWN -> shows(applier, ask);
            case VOUCHED -> shows(applier, ask) && self.isVouched();
          }) {
        send(new Reply(ask.question(), log.lastUsn(), self.identity().trust()));
        asks.remove();
      }
    }
  }

  /** A question and a reply each name a USN that the peer is about to wait for. */
  private void send(Message message) {
    peer.outbound().hurry();
    peer.send(message);
  }

  private boolean shows(Applier applier, Ask ask) {
    return self.isServing() && applier.shows(peer.run(), ask.usn());
  }

  boolean isOwing() {
    return !owed.isEmpty();
  }
}
