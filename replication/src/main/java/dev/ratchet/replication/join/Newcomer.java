package dev.ratchet.replication.join;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.identity.Suspicion;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import java.util.List;

/**
 * How much a site needs a server that has just started.
 *
 * @param spare whether it is a clone on probation that has not been reverted, and two other servers
 *     of the site serve
 * @param matesStarve whether one of those says that it loses time
 * @param awaited whether the site's writes may wait for it, or other clones for its files
 */
public record Newcomer(boolean spare, boolean matesStarve, boolean awaited) {
  public static Newcomer of(LocalRun self, Ledger ledger, Peers peers, boolean fetchesFiles) {
    List<Peer> mates = peers.all().stream().filter(it -> it.isLocal() && it.isServing()).toList();
    List<String> members = ledger.siteLists().of(self.settings().site()).members();
    boolean fresh =
        self.isYoungClone(ledger.roster().entry(self.address()))
            && !self.identity().reason().equals(Suspicion.NEW_TOKEN);
    return new Newcomer(
        fresh && mates.size() >= 2,
        mates.stream().anyMatch(Peer::losesTime),
        fetchesFiles || (self.isServing() && members.contains(self.address())));
  }
}
