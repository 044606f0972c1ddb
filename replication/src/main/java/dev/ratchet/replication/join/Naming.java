package dev.ratchet.replication.join;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.quorum.FormatUpgrade;
import dev.ratchet.replication.wire.Message.Hello;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds back this run's greetings until it has a name. The name takes in a nonce from each link so
 * far, since all that is on this machine can be replayed by a memory snapshot.
 */
public final class Naming {
  private final LocalRun self;
  private final Log log;
  private final Peers peers;
  private final ByteWriter nonces = new ByteWriter();
  private final List<Long> ungreeted = new ArrayList<>();
  private long firstLinkAt;

  public Naming(LocalRun self, Log log, Peers peers) {
    this.self = self;
    this.log = log;
    this.peers = peers;
  }

  public void opened(long link, long nonce) {
    // Safety rule: fresh-names.
    if (self.isNamed()) {
      peers.opened(link);
      return;
    }
    firstLinkAt = ungreeted.isEmpty() ? self.now() : firstLinkAt;
    ungreeted.add(link);
    nonces.fixed64(nonce);
    if (!self.identity().suspect()) {
      name();
    }
  }

  public void greeted(Hello hello) {
    if (!self.isNamed()) {
      hello.run().write(nonces.varLong(hello.pulse().durableUsn()));
      name();
    }
  }

  /** An operator's command cannot wait for a peer. Its moment stands in for the nonce. */
  public void nameForOperator() {
    if (!self.isNamed()) {
      nonces.varLong(self.host().uptimeMillis());
      name();
    }
  }

  public void advance() {
    if (!ungreeted.isEmpty() && self.reached(firstLinkAt + self.timing().gate().greeting())) {
      name();
    }
  }

  private void name() {
    self.name(nonces.toArray());
    self.note(Notice.NAMED, "run " + self.run() + " begins at USN " + log.lastUsn());
    log.begin();
    FormatUpgrade.raiseFounder(self, log);
    ungreeted.forEach(peers::opened);
    ungreeted.clear();
  }
}
