package dev.ratchet.replication.topology;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.wire.Message.Compare;
import dev.ratchet.replication.wire.Message.Heads;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Now and then compares heads with a server drawn at random, and pulls from it only if what it had
 * does not arrive by the tree. This bridges cuts that the tree cannot see.
 */
public final class Spare {
  private static final long PAUSE_MILLIS = 5000;
  private static final long STEP_MILLIS = 3000;

  /** A backlog that the tree is delivering gets this many steps before it is fetched here too. */
  private static final int STEPS_WITH_PROGRESS = 8;

  private final LocalRun self;
  private final Ledger ledger;
  private final Peers peers;
  private final List<Position> lacking = new ArrayList<>();
  private @Nullable String address;
  private boolean asked;
  private int steps;
  private long shortfall;
  private long nextAt;

  public Spare(LocalRun self, Ledger ledger, Peers peers) {
    this.self = self;
    this.ledger = ledger;
    this.peers = peers;
    rest();
  }

  public void review() {
    Peer peer = address == null ? null : peers.reach(address);
    if (peer != null && !asked && peer.inbound().position() >= peer.durableUsn()) {
      rest();
    } else if (peer != null && !asked) {
      asked = true;
      peer.send(new Compare());
    }
    if (peers.clock().awake() < nextAt) {
      return;
    }
    nextAt = peers.clock().awake() + STEP_MILLIS;
    List<ServerEntry> servers = ledger.roster().active();
    long before = shortfall;
    if (address == null && !servers.isEmpty()) {
      ServerEntry drawn = servers.get(self.random().nextInt(servers.size()));
      address =
          ledger.siteMap().allows(self.settings().site(), drawn.site()) ? drawn.address() : null;
    } else if (peer == null || measure() == 0) {
      rest();
    } else if (shortfall == before || ++steps == STEPS_WITH_PROGRESS) {
      peer.inbound().refresh();
      rest();
    }
  }

  public void received(Peer peer, Heads heads) {
    if (peer.address().equals(address)) {
      lacking.addAll(heads.heads());
      nextAt = peers.clock().awake() + (measure() == 0 ? 0 : STEP_MILLIS);
    }
  }

  private long measure() {
    shortfall = 0;
    for (Position head : lacking) {
      shortfall += Math.max(0, head.usn() - ledger.vector().head(head.run()));
    }
    return shortfall;
  }

  private void rest() {
    address = null;
    asked = false;
    steps = 0;
    lacking.clear();
    nextAt = peers.clock().awake() + PAUSE_MILLIS + self.random().nextLong(PAUSE_MILLIS);
  }
}
