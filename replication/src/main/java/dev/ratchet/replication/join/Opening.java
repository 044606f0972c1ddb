package dev.ratchet.replication.join;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.quorum.Pools;
import java.util.List;

/**
 * Opens the LDAP port of a run that has passed its gate, once its site could go on in a WAN cut.
 *
 * <p>A site needs the voters for its first list of members, and to add to a list of one. A server
 * that opened before that would, after a cut, say busy until the heal. It takes part in its site
 * meanwhile, which is how it gets on the list. Safety does not rest on this wait.
 */
final class Opening {
  private final LocalRun self;
  private final Log log;
  private final Pools pools;
  private final MemberLists lists;
  private final long startUsn;
  private long passedAt = -1;

  /** A pool needs the voters too. Only a new server waits for one, or one that waits anyway. */
  private boolean awaitsPool;

  private boolean warmsUp;
  private boolean done;

  Opening(LocalRun self, Log log, Pools pools) {
    this.self = self;
    this.log = log;
    this.pools = pools;
    lists = log.ledger().siteLists().of(self.settings().site());
    startUsn = log.lastUsn();
    awaitsPool = log.ledger().roster().entry(self.address()) == null && !self.identity().cloned();
  }

  /** With {@code ordered}, an operator wants the port open whatever the site lacks. */
  void advance(boolean ordered) {
    if (!isPending()) {
      return;
    }
    passedAt = passedAt < 0 ? self.now() : passedAt;
    awaitsPool |= needsVoters();
    boolean ready = !needsVoters() && !(awaitsPool && pools.reserve() == 0 && !pools.isStarved());
    boolean due = ready || self.reached(passedAt + self.timing().answer());
    warmsUp = due && !ordered && self.host().warmsUp();
    if ((due || ordered) && !warmsUp && self.tokenUnchanged()) {
      done = true;
      long changes = log.lastUsn() - startUsn;
      self.note(
          Notice.SERVING,
          "serving, after catching up on " + changes + " changes in " + self.ageMillis() + " ms");
      self.host().serve();
    }
  }

  private boolean needsVoters() {
    return lists.members().size() < 2 && !lists.members().equals(List.of(self.address()));
  }

  /** Why it is pending, as a sentence. */
  String nextStep() {
    return warmsUp
        ? "Warming up for a few seconds, while the site's other servers take the clients."
        : "Waiting to join the roster of its site, which needs most of the voters.";
  }

  /** Whether the run has passed its gate, and its port is still closed. */
  boolean isPending() {
    return !done && self.isServing();
  }
}
