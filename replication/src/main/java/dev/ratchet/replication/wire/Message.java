package dev.ratchet.replication.wire;

import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.replication.record.Epochs;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.Reopenings;
import dev.ratchet.replication.record.Sighting;
import dev.ratchet.replication.record.Trust;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What replicas say to each other. Either end of a link may pull, ask and answer. */
public sealed interface Message {
  /** Whether nobody waits for what the receiver does about it, so that its next beat will do. */
  default boolean canWait() {
    return false;
  }

  /**
   * The first message each way.
   *
   * @param lineage the journal's latest earlier runs, with the USN at which it left each
   * @param empty the sender has no data yet
   * @param knowsVoters false only before the first voter set has reached the sender
   * @param epoch of the sender's disk
   * @param rivalEpoch one that was serving beside the sender's, which keeps both closed; or 0
   * @param reopenings those that the sender holds or has joined
   * @param accepted its disk is part of the cluster's history, whichever reopenings it lacks. A
   *     server of an older format does not tell, and is believed
   * @param format the newest that both ends read; it is not sent, as the link agreed on it
   */
  record Hello(
      String address,
      String site,
      RunId run,
      UUID invocationId,
      List<Position> lineage,
      boolean empty,
      boolean knowsVoters,
      Pulse pulse,
      Epochs epoch,
      long rivalEpoch,
      Reopenings reopenings,
      boolean accepted,
      int format)
      implements Message {}

  /** Says why the sender will not replicate with the receiver, for the receiver's operator. */
  record Rejection(String reason) implements Message {}

  /**
   * A heartbeat, also sent as soon as a flag changes.
   *
   * @param pastGate also with a full or slow disk. In a hello it is {@code serving}
   * @param vouched it has fetched back any votes that an unseen revert took. False in a hello. A
   *     server of an older format does not tell, and is believed once it is past its gate
   */
  record Pulse(boolean serving, boolean suspect, long durableUsn, boolean pastGate, boolean vouched)
      implements Message {
    @Override
    public boolean canWait() {
      return true;
    }
  }

  /**
   * The share of the last second that the sender lost to its processor or its network, and whether
   * it has fallen far behind its peers in that or in a transfer. It keeps no link open.
   *
   * @param holdsUpFiles it lags in a way that slows a transfer
   */
  record Stalls(int percent, boolean lags, boolean holdsUpFiles) implements Message {
    public static final Stalls NONE = new Stalls(0, false, false);

    @Override
    public boolean canWait() {
      return true;
    }
  }

  /** Is sent back at once. It keeps no link open. */
  record Echo(boolean returns) implements Message {}

  /** What keeps the cluster's time. It keeps no link open. */
  sealed interface TimeMessage extends Message {}

  /** Asks for the receiver's wall clock, at this uptime of the sender. */
  record TimeAsk(long askedAt) implements TimeMessage {}

  record TimeReply(long askedAt, long timeMillis) implements TimeMessage {}

  /**
   * Goes before a reply, with the bounds of the cluster's time at the sender. It needs format 4.
   */
  record ClusterTime(long askedAt, long serial, long leastMillis, long mostMillis)
      implements TimeMessage {}

  /** Answers a hello with what the sender last knew of that address. */
  record Seen(Sighting sighting) implements Message {}

  /** A change of this origin, from the receiver, does not follow those that the sender holds. */
  record Gap(RunId origin) implements Message {}

  /** Answers the hello of a server that an operator removed, with the version of that departure. */
  record Removed(long version) implements Message {}

  /** Answers that, with the later version that the sender has had since. */
  record Readmitted(String address, long version) implements Message {}

  /** Answers the hello of a suspect from before a reopening, with all that the sender holds. */
  record Reopened(Reopenings reopenings, List<Position> heads) implements Message {}

  /** Asks the receiver to keep pulling, as a witness or as a neighbour, or to stop. */
  record Want(Duty duty, TreeRole role) implements Message {}

  /** What the receiver is to the sender in the tree, where a write waits for another site. */
  enum TreeRole {
    NONE,
    /** The next choice of parent. */
    STANDBY,
    PARENT
  }

  /** What keeps a write safe in two sites and in force across its own. */
  sealed interface SiteMessage extends Message {}

  /** What keeps a site's servers showing the same. It needs format 4. */
  sealed interface LeaseMessage extends SiteMessage {}

  /** A proposed list of the site's members, which the receiver's journal may not have yet. */
  record KnownList(Stamp proposal, List<String> members, boolean settled) implements LeaseMessage {}

  /**
   * Asks for a read lease.
   *
   * @param urgent the last one has run out, or is short
   * @param panel whom the sender asks for short leases; or empty
   * @param shortMillis the length that it wants, if the receiver is one of those; or 0
   * @param waitsForWan it shows all that has reached another site, and the rest is on its way
   * @param queued as in {@link Vouching}: that wait has become a standstill
   */
  record LeaseAsk(
      boolean urgent, List<RunId> panel, long shortMillis, boolean waitsForWan, boolean queued)
      implements LeaseMessage {
    @Override
    public boolean canWait() {
      return !urgent;
    }
  }

  /**
   * A lease that runs from when it was asked for.
   *
   * @param base with a link's first floor, a change that implies all that the floor leaves out
   * @param floor what the sender has come to show since its last one; empty for a renewal
   * @param refers it counts only beside leases from most of the panel that the ask named
   */
  record Grant(@Nullable Position base, List<Position> floor, long millis, boolean refers)
      implements LeaseMessage {}

  /**
   * The sender's part in the rounds.
   *
   * @param follows it takes what is common from the receiver
   * @param term 0 unless it wants reports, and a new number each time that it begins to
   * @param unheard the site's servers that it does not hear serve
   */
  record RoundRole(boolean follows, int term, List<String> unheard) implements LeaseMessage {
    public static final RoundRole NONE = new RoundRole(false, 0, List.of());
  }

  /** What the sender has come to show since its last report, and how it vouches if that is new. */
  record Report(int term, List<Position> heads, @Nullable Vouching vouching)
      implements LeaseMessage {}

  /**
   * Whom and what the sender's word depends on.
   *
   * @param holders the runs that may hold the sender's lease
   * @param panels those to which it may have referred a holder
   * @param vouches false while an earlier run's leases may last
   * @param queued the sender shows no more only because its journal waits for another site
   */
  record Vouching(List<RunId> holders, List<List<RunId>> panels, boolean vouches, boolean queued) {}

  /** Asks that the next report say how much of these origins is shown. */
  record Wanted(List<RunId> origins) implements LeaseMessage {}

  /** One round: every server of the site that may answer shows these changes. */
  record Common(List<Position> heads) implements LeaseMessage {}

  /** These runs lag behind a quorum, so their leases are not to be extended. */
  record Late(List<RunId> runs) implements LeaseMessage {}

  /** For the panel: only these runs lag behind a quorum at this moment. */
  record Lagging(List<RunId> runs) implements LeaseMessage {}

  /** What gets a site's changes into a second site. */
  sealed interface OffSiteMessage extends SiteMessage {}

  /**
   * How much of the receiver's journal, and of the sender's, is durable in another site.
   *
   * @param anchor a position that includes both, and that the other site's vector holds
   * @param timeMillis the least that the sender knows the cluster's time to be
   */
  record Relayed(long receiversUsn, long sendersUsn, Position anchor, long timeMillis)
      implements OffSiteMessage {}

  /** How a server stands with the other sites. */
  enum Standing {
    LINKED,
    /** It has saved or shown writes alone that no other site holds yet. */
    DRAINING,
    /** No other site has made progress with its changes for a while. */
    SILENT
  }

  /** What a server tells its own site whenever any of it changes. */
  record WanNews(Standing standing, long roundTripMillis) implements OffSiteMessage {}

  /**
   * Every client write of the receiver's journal up to a USN, or within those heads, is durable in
   * another site.
   */
  record Departed(long receiversUsn, List<Position> heads) implements OffSiteMessage {}

  /**
   * How the receiver's changes are getting to another site by way of the sender.
   *
   * @param hops between the sender and the WAN link
   */
  record WayOut(Flow flow, int hops) implements OffSiteMessage {}

  /** How a way to another site is doing, from the worst to the best, as the format has it. */
  enum Flow {
    /** The sender does not use the link, so it says nothing of whether the link would work. */
    UNUSED,
    CLOSED,

    /**
     * Its confirmations do not count, as the voters do not know its far end or that is yet to
     * speak.
     */
    UNLISTED,

    /** It works, but a backlog comes first. */
    BEHIND,

    /** New changes move, over a link outside the tree. */
    DETOUR,
    OPEN;

    public Flow atMost(Flow other) {
      return compareTo(other) <= 0 ? this : other;
    }

    /** Whether the other site is making progress with this one's changes, however slowly. */
    public boolean works() {
      return compareTo(BEHIND) >= 0;
    }

    public boolean moves() {
      return compareTo(DETOUR) >= 0;
    }
  }

  /** Asks a voter to say when it durably holds the sender's list of remote witnesses. */
  record ListAsk(long usn) implements OffSiteMessage {}

  /** The answer, with the sender's settled voter set and every later proposal. */
  record ListHeld(long usn, List<Stamp> proposals) implements OffSiteMessage {}

  /** Asks for a reply once the receiver holds what the next site holds now. */
  record Refresh(long question) implements OffSiteMessage {}

  record Refreshed(long question, long lastUsn) implements OffSiteMessage {}

  /**
   * Asks for a reply once the receiver holds what the tree beyond it holds now. It needs format 4.
   *
   * @param wave the run that began it, and a number
   * @param noticeUsn that run's record of notices, which the receiver is to show first, or 0
   */
  record Gather(Position wave, long noticeUsn) implements OffSiteMessage {}

  /**
   * The sender's journal up to a USN has all that was held in those sites.
   *
   * @param blocked whether the wave went on without a line that is alive but full
   * @param noticed the sites that had shown the record of notices before
   */
  record Gathered(
      Position wave, long lastUsn, List<String> sites, boolean blocked, List<String> noticed)
      implements OffSiteMessage {}

  /** A wish that only a server of format 3 has, and that is ignored. */
  record WantBlocks(int stream) implements Message {}

  /** What lets a server catch up by the store's layers. It needs format 4. */
  sealed interface LayerMessage extends Message {}

  /** Asks for the layers that lie beyond all of the sender's heads. It replaces any earlier ask. */
  record LayerAsk(long question, List<Position> heads) implements LayerMessage {}

  /**
   * The offer's files can be fetched until {@link LayerRelease}. Null if the sender can make none.
   */
  record LayerReply(long question, @Nullable LayerOffer offer) implements LayerMessage {}

  /**
   * Turns an ask away for now. It names the server of that site that is or was being supplied,
   * unless the sender is in a replay.
   */
  record LayersBusy(long question, String borrower) implements LayerMessage {}

  record LayerRelease() implements LayerMessage {}

  /** Tells a site from which other one the sender pulls a backlog, or with an empty name none. */
  record Replaying(String site) implements LayerMessage {}

  /**
   * Tells a site which layers the sender is fetching, and can pass on.
   *
   * @param end that of their offer, or null if there are none
   * @param ready whatever it needs could be mounted in a moment, so no mate need wait for it
   * @param borrower the server that it passes them to, or empty
   */
  record Fetching(@Nullable Position end, boolean ready, String borrower) implements LayerMessage {
    public static final Fetching NOTHING = new Fetching(null, true, "");

    /** The sender needs what a mate is fetching, and has no source for it yet. */
    public static final Fetching SEEKING = new Fetching(null, false, "");
  }

  /** Why one server follows another. */
  enum Duty {
    NONE,
    NEIGHBOUR,
    WITNESS
  }

  /**
   * Starts a stream, replacing the link's last one.
   *
   * @param follow false to end the stream when it first reaches the tail
   * @param bulk the puller has chosen this source for its backlog
   * @param heads the puller's newest change from each recently active origin
   * @param wanted runs whose vector entries the first note must carry
   */
  record Pull(
      int stream,
      long afterUsn,
      boolean follow,
      boolean bulk,
      List<Position> heads,
      List<RunId> wanted)
      implements Message {}

  record Stop(int stream) implements Message {}

  /**
   * All of the source's journal up to {@code untilUsn} that the puller may lack.
   *
   * @param remaining USNs between {@code untilUsn} and the source's tail
   * @param urgent someone waits for the confirmation
   * @param note entries of the source's vector; empty unless {@code remaining} is 0
   */
  record Changes(
      int stream,
      ChangeBlock block,
      long untilUsn,
      long remaining,
      long durableUsn,
      boolean urgent,
      List<Position> note)
      implements Message {
    /** Unpacks them, if they are packed. */
    public List<Change> changes() {
      return block.changes();
    }

    /** What it takes of the stream's credit. */
    public int weight() {
      return block instanceof PackedChanges packed ? packed.packedBytes() : block.weight();
    }

    @Override
    public boolean canWait() {
      return !urgent && remaining == 0;
    }
  }

  /**
   * A confirmation, and credit for more.
   *
   * @param heldUsn the sender's durable vector entry for the receiver's run
   * @param takenWeight of all the stream's changes that the sender is done with
   * @param heads what the sender got elsewhere meanwhile, so that a lagging stream can skip it
   * @param timeMillis the least that the cluster's time is at the sender, or 0
   */
  record Ack(long heldUsn, int stream, long takenWeight, List<Position> heads, long timeMillis)
      implements Message {}

  /**
   * Ends a stream that needs a bulk slot.
   *
   * @param retryMillis when a slot may be free. If none was asked for, it is the time to leave to
   *     the tree before asking again, or 0
   */
  record Behind(int stream, long backlog, long seedBytes, long retryMillis) implements Message {}

  /**
   * Ends a stream that began before the trim point, with the newest trimmed change of each origin.
   */
  record Trimmed(int stream, long trimmedUsn, List<Position> heads) implements Message {}

  /** Asks for a reply once the receiver has the sender's journal up to a USN. */
  record Ask(long question, long usn, Proof proof) implements Message {}

  /** How firmly the receiver of a question must have it. Each includes those before it. */
  enum Proof {
    DURABLE,
    SHOWN,
    /** The receiver has also ruled out that a silent revert took back an earlier vote. */
    VOUCHED
  }

  /** The asker has its answer once it has pulled up to {@code lastUsn}. */
  record Reply(long question, long lastUsn, Trust trust) implements Message {}

  /** Asks for a slot in which to copy a checkpoint, or gives it back. */
  record SeedAsk(boolean wanted) implements Message {}

  /** With {@code reverted}, the sender's disk is {@link Trust#REVERTED}. */
  record SeedReply(boolean granted, boolean reverted) implements Message {}

  /** Servers in the receiver's own site from which it might catch up. */
  record Nearby(List<String> addresses) implements Message {}

  /** Asks for {@link Heads}, which is all that a spare link carries. */
  record Compare() implements Message {}

  /** The sender's newest change from each recently active origin. */
  record Heads(List<Position> heads) implements Message {}

  /** What takes a request to the owner. It needs format 4. */
  sealed interface OwnerMessage extends Message {}

  /**
   * Asks for a reply once the receiver is ready for the owner's requests, or cannot become so.
   *
   * @param takeOver it is to claim the office if it finds no other server ready
   */
  record OwnerAsk(long question, boolean takeOver) implements OwnerMessage {}

  record OwnerReply(long question, boolean ready, long lastUsn, long uptime)
      implements OwnerMessage {}

  /** A request, sent no earlier than {@code sentAt} by the owner's uptime. */
  record Forward(long id, long sentAt, byte[] request, List<WriteNotice> notices)
      implements OwnerMessage {}

  /** The client of a forwarded request has left. */
  record Withdraw(long id) implements OwnerMessage {}

  record Forwarded(long id, Fate fate, byte[] answer) implements OwnerMessage {}

  /** What has become of a forwarded request. */
  enum Fate {
    ANSWERED,
    /** The receiver is not the owner now, and has done nothing. */
    TURNED_AWAY,
    UNKNOWN
  }

  /** Small messages for every server, which are not journaled. They need format 4. */
  record Bulletins(List<Bulletin> bulletins) implements Message {}

  /**
   * One of {@link Bulletins}.
   *
   * @param leftMillis how much longer it is passed on
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Bulletin(long id, long leftMillis, byte[] body) {}
}
