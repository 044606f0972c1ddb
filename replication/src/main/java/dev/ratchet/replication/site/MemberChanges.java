package dev.ratchet.replication.site;

import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Electorate;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.ledger.SiteLists;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.link.Peers;
import dev.ratchet.replication.link.Poll;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.record.MemberRecord;
import dev.ratchet.replication.wire.Message.Proof;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Founds and changes this site's list of members. The first member that serves takes the
 * initiative. That only avoids needless proposals, and two that both act break no promise.
 *
 * <p>A proposal is polled twice, since a server that is reverted after its first answer may have
 * forgotten it. Polls ask only that it be durable, so they need neither witnesses nor a WAN.
 */
final class MemberChanges {
  private static final long NEVER = Long.MAX_VALUE / 2;

  private final LocalRun self;
  private final Log log;
  private final Peers peers;
  private final Mates mates;
  private final SiteLists groups;
  private final MemberLists lists;
  private final MemberChoice choice;
  private final String site;
  private @Nullable Stamp proposal;
  private List<String> proposed = List.of();
  private Poll poll;
  private @Nullable Map<String, Poll.Answer> firstAnswers;
  private long polledAt;
  private long hopefulAt;
  private long pausedUntil;
  private long addsPausedUntil;
  private long droppedAt = -NEVER;
  private long quorumAt;

  MemberChanges(LocalRun self, Log log, Peers peers, Mates mates, MemberLists lists) {
    this.self = self;
    this.log = log;
    this.peers = peers;
    this.mates = mates;
    this.lists = lists;
    site = self.settings().site();
    groups = log.ledger().siteLists();
    choice = new MemberChoice(self, log.ledger().roster(), peers, mates, lists);
    poll = new Poll(peers, 0, Proof.DURABLE);
  }

  /** Proposes a better list if there is one, or gives up a proposal that cannot pass. */
  void review() {
    long now = peers.clock().awake();
    quorumAt = lists.hasQuorum(choice.present()) ? now : quorumAt;
    if (proposal != null) {
      // A server whose disk or store hangs is still heard, but will never answer.
      hopefulAt = mayPass(proposed) && choice.best().containsAll(proposed) ? now : hopefulAt;
      if (now - hopefulAt > self.timing().rescue() || lists.from(null).lastKey().beats(proposal)) {
        // Safety rule: only-proposer-withdraws.
        log.originate(0, new MemberRecord.Withdrawn(site, proposal));
        proposal = null;
        pausedUntil = now + self.timing().rescue();
      }
    } else if (now >= pausedUntil
        && peers.canBeLeanedOn()
        && (choice.isFirst() || now - quorumAt > self.timing().ballot())
        && !hasLiveRival()) {
      propose(choice.best(), now);
    }
  }

  private boolean hasLiveRival() {
    return lists.hasOpenProposal()
        && mates.linked().stream()
            .anyMatch(mate ->
                mate.run().equals(lists.from(null).lastKey().origin())
                    && mates.isPresent(mate.address()));
  }

  private void propose(List<String> best, long now) {
    boolean drops = !best.containsAll(lists.members());
    boolean adds =
        !lists.members().containsAll(best)
            && (now >= addsPausedUntil || lists.members().size() < 2);
    if (!best.isEmpty() && (drops || adds || lists.hasOpenProposal()) && mayPass(best)) {
      if (drops) {
        // On a starved host servers fall silent again and again, and the list must not flap.
        addsPausedUntil = now - droppedAt < self.timing().answer() ? now + self.timing().drop() : 0;
        droppedAt = now;
      }
      proposed = best;
      proposal = log.originate(lists.nextVersion(), new MemberRecord.Proposed(site, best));
      hopefulAt = now;
      beginPoll(proposal, null);
    }
  }

  /** Whether enough servers are in reach. A minority so proposes nothing. */
  private boolean mayPass(List<String> list) {
    Set<String> inReach = new HashSet<>(Set.of(self.address()));
    Set<String> vouched = new HashSet<>();
    for (String address : electors(list)) {
      if (peers.reach(address) instanceof Peer peer && canAnswer(peer)) {
        inReach.add(address);
        if (peer.isVouched()) {
          vouched.add(address);
        }
      }
    }
    return agree(list, inReach, vouched);
  }

  /** A newcomer that fetches layers may take no change until it has mounted them. */
  private boolean canAnswer(Peer peer) {
    return !peer.isSuspect()
        && (!peer.fetches() || lists.members().contains(peer.address()))
        && !peer.isEmpty()
        && (peer.isLocal() ? peer.quietMillis() < self.timing().rescue() : peer.isInReach());
  }

  /** The voters are left alone while the site's own servers are enough. */
  private Set<String> electors(List<String> list) {
    Set<String> electors = lists.everyone();
    electors.addAll(list);
    Electorate electorate = log.ledger().electorate();
    if ((lists.members().size() <= 1 || !lists.hasQuorum(choice.present()))
        && electorate.settled() instanceof Stamp voters) {
      electors.addAll(electorate.members(voters));
    }
    electors.remove(self.address());
    return electors;
  }

  private boolean agree(List<String> list, Set<String> agreed, Set<String> vouched) {
    // A list of one cannot grow again in a WAN cut, so a member that still answers then stays.
    boolean strands =
        list.size() == 1
            && lists.members().stream().anyMatch(it -> agreed.contains(it) && !list.contains(it))
            && !groups.hasMostVoters(agreed);
    // Safety rule: groups-meet.
    return !strands
        && groups.mayChange(site, agreed, vouched)
        && MemberLists.isQuorum(list, agreed);
  }

  /** Drives this server's open proposal, if it has one. */
  void advance() {
    // Safety rule: settle-after-leases.
    if (proposal == null || log.durableUsn() < proposal.originUsn()) {
      return;
    }
    Map<String, Poll.Answer> first = firstAnswers;
    Map<String, Poll.Answer> answers =
        poll.ask(first == null ? electors(proposed) : first.keySet());
    Set<String> agreed = new HashSet<>(Set.of(self.address()));
    Set<String> vouched = new HashSet<>();
    answers.forEach((address, answer) -> {
      Poll.Answer earlier = first == null ? answer : first.get(address);
      if (!answer.suspect() && earlier != null && earlier.run().equals(answer.run())) {
        agreed.add(address);
        if (earlier.vouched()) {
          vouched.add(address);
        }
      }
    });
    if (!agree(proposed, agreed, vouched)) {
      poll.renewOpened();
      if (peers.clock().awake() - polledAt > self.timing().ballot() && peers.backlog() == 0) {
        beginPoll(proposal, null);
      }
    } else if (first == null) {
      if (awaitsOthers(answers.keySet())) {
        return;
      }
      Map<String, Poll.Answer> counted = new LinkedHashMap<>(answers);
      counted.keySet().retainAll(agreed);
      beginPoll(proposal, counted);
    } else if (peers.clock().reached(polledAt + self.timing().longestHold())) {
      log.originate(0, new MemberRecord.Settled(site, proposal));
      proposal = null;
      self.note(Notice.SITE_WHOLE, "the site's members are now " + String.join(", ", proposed));
    }
  }

  /**
   * Removed members may be the only ones here that showed a common change. So the poll then also
   * pulls from every voter that replies, since the change is in another site too.
   */
  private boolean awaitsOthers(Set<String> answered) {
    return lists.everyone().stream().anyMatch(log.ledger().roster()::isDeclaredGone)
        && electors(proposed).stream()
            .filter(address -> !answered.contains(address) && peers.isInReach(address))
            .anyMatch(address ->
                poll.hasReplied(address)
                    || !peers.clock().reached(polledAt + self.timing().rescue()));
  }

  private void beginPoll(Stamp stamp, @Nullable Map<String, Poll.Answer> answers) {
    firstAnswers = answers;
    poll = new Poll(peers, stamp.originUsn(), Proof.DURABLE);
    polledAt = peers.clock().awake();
    self.again();
  }
}
