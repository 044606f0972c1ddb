package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.port.Network;
import dev.ratchet.replication.wire.Message;
import java.util.ArrayList;
import java.util.List;

/** Holds every message until the token has been read after it was composed. */
public final class Outbox {
  private record Letter(long link, Message message, boolean betweenSites) {}

  private final LocalRun self;
  private final Network network;
  private final List<Letter> letters = new ArrayList<>();

  public Outbox(LocalRun self, Network network) {
    this.self = self;
    this.network = network;
  }

  void add(long link, Message message, boolean betweenSites) {
    letters.add(new Letter(link, message, betweenSites));
  }

  /** Whether the other end is in the middle of a message, which is as good as hearing from it. */
  boolean isArriving(long link) {
    return network.isArriving(link);
  }

  /** Without the token read, a memory clone would confirm in its original's name. */
  public void send() {
    // Safety rule: token-before-speaking.
    if (!letters.isEmpty() && self.tokenUnchanged()) {
      for (Letter letter : letters) {
        network.send(letter.link, letter.message, letter.betweenSites);
      }
      letters.clear();
      network.flush();
    }
  }
}
