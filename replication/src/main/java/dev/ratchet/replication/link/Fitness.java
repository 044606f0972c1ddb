package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message.Echo;
import dev.ratchet.replication.wire.Message.Stalls;
import java.util.List;

/**
 * A server keeps what it holds for others only while it keeps up. It judges that itself, since only
 * it can tell its own slowness from that of a server it waits for, and tells every peer. Whoever
 * gives out a slot or a role asks {@link Peer#lags}, and a fetch of layers asks {@link
 * Peer#holdsUpFiles}. No promise rests on the answer. See journal/holders-that-lag.md.
 */
public final class Fitness {
  /** How a transfer of files to this server is going. */
  public enum Fetch {
    NONE,
    SOUND,
    /** It is far too slow, and the fault is here. */
    LAGS,
    /** The site has waited long enough for it. */
    OUTRUN
  }

  private enum Cause {
    NONE("", ""),
    PROCESSOR("is short of processor time", "has enough processor time again"),
    NETWORK("loses packets", "loses no more packets"),
    FETCH("stores the files that it fetches too slowly", "no longer lags in fetching files"),
    SUPPLY("reads the files that others fetch too slowly", "no longer lags in supplying files");

    final String fault;
    final String recovery;

    Cause(String fault, String recovery) {
      this.fault = fault;
      this.recovery = recovery;
    }
  }

  private final LocalRun self;
  private final Peers peers;
  private final Echoes echoes;
  private final TurnPace turns;
  private Fetch fetch = Fetch.NONE;
  private boolean suppliesSlowly;
  private Cause cause = Cause.NONE;
  private Stalls toldHome = Stalls.NONE;
  private Stalls toldAbroad = Stalls.NONE;
  private long toldRevision;
  private long neededUntil = Long.MIN_VALUE;

  Fitness(LocalRun self, Ledger ledger, Peers peers) {
    this.self = self;
    this.peers = peers;
    MemberLists lists = ledger.siteLists().of(self.settings().site());
    echoes = new Echoes(self, peers, lists);
    turns = new TurnPace(self, peers, lists, echoes);
  }

  void received(Peer peer, Echo echo) {
    echoes.received(peer, echo);
  }

  /** Others wait for this server, even if few changes come in. */
  public void needed() {
    neededUntil = self.now() + Lag.PERIOD_MILLIS;
  }

  public void setFetch(Fetch now) {
    fetch = now;
  }

  public void setSuppliesSlowly(boolean now) {
    suppliesSlowly = now;
  }

  /** Called on every turn. */
  void advance() {
    boolean needed = peers.isBusy() || self.now() < neededUntil || fetch != Fetch.NONE;
    echoes.advance(needed || turns.lags());
    turns.advance(needed);
    become(findCause());
    tell();
  }

  private Cause findCause() {
    if (turns.lags()) {
      return turns.blamesNetwork() ? Cause.NETWORK : Cause.PROCESSOR;
    } else if (suppliesSlowly) {
      return Cause.SUPPLY;
    }
    return fetchesSlowly() ? Cause.FETCH : Cause.NONE;
  }

  private boolean fetchesSlowly() {
    return fetch == Fetch.LAGS || fetch == Fetch.OUTRUN;
  }

  /** Late turns that cost a server its roles seldom slow a transfer. Lost packets always do. */
  private boolean holdsUpFiles() {
    return cause == Cause.NETWORK || suppliesSlowly || fetchesSlowly();
  }

  private void become(Cause found) {
    if (found != cause && found == Cause.NONE) {
      self.note(Notice.SITE_WHOLE, "this server " + cause.recovery);
    } else if (found != cause) {
      self.note(
          Notice.SITE_APART, "this server " + found.fault + ", so the others go on without it");
    }
    cause = found;
  }

  /** A server that is apart from its site is of no use to other sites, however quick it is. */
  private void tell() {
    Stalls home = new Stalls(turns.percent(), lags(), holdsUpFiles());
    Stalls abroad = new Stalls(turns.percent(), lags() || echoes.isApart(), holdsUpFiles());
    if (!home.equals(toldHome) || !abroad.equals(toldAbroad) || toldRevision != peers.revision()) {
      toldHome = home;
      toldAbroad = abroad;
      toldRevision = peers.revision();
      peers.all().forEach(peer -> peer.tell(peer.isLocal() ? home : abroad));
    }
  }

  /** What its mates have been told, and see as {@link Peer#lags}. */
  public boolean lags() {
    return cause != Cause.NONE;
  }

  /** Whether it lags by so much that its own clients are better off elsewhere. */
  public boolean keepsClientsWaiting() {
    return turns.keepsClientsWaiting();
  }

  /** Whether the network has just held it up, however its peers fared. */
  public boolean losesPackets() {
    return turns.losesPackets();
  }

  /** Whether its site has gone on without it in a heal. */
  public boolean isOutrun() {
    return fetch == Fetch.OUTRUN;
  }

  /** Why it lags, as a sentence for the status; or nothing. */
  public List<String> warnings() {
    return lags()
        ? List.of("It " + cause.fault + ", so the others go on without it. Check its machine.")
        : List.of();
  }
}
