package dev.ratchet.replication.link;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.log.Log;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.Sighting;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.Message.Duty;
import dev.ratchet.replication.wire.Message.Hello;
import dev.ratchet.replication.wire.Message.Pulse;
import dev.ratchet.replication.wire.Message.TreeRole;
import dev.ratchet.replication.wire.Message.Want;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A link to one run of another server, from its hello on. */
public final class Peer {
  private static final int OFTEN_PERCENT = 15;

  private final LocalRun self;
  private final AwakeClock clock;
  private final Log log;
  private final Outbox outbox;
  private final ActivePeers active;
  private final long link;
  private final Hello hello;
  private final boolean dialled;
  private final boolean local;
  private final InboundReplication inbound;
  private final OutboundReplication outbound;
  private final Questions questions;
  private final List<Message> deferred = new ArrayList<>();
  private long deferredUntil = Long.MAX_VALUE;
  private Pulse theirPulse;
  private Message.Stalls stalls = Message.Stalls.NONE;
  private Message.Stalls myStalls = Message.Stalls.NONE;
  private @Nullable Pulse myPulse;
  private Duty theirWant = Duty.NONE;
  private Duty myWant = Duty.NONE;
  private TreeRole theirRole = TreeRole.NONE;
  private TreeRole myRole = TreeRole.NONE;
  private Questions.@Nullable Open echo;
  private Questions.@Nullable Open holding;
  private boolean neighbour;
  private boolean closed;
  private boolean holdsSeedSlot;
  private boolean fetches;
  private long durableUsn;
  private long sightedUsn = -1;
  private long heardAt;
  private long heardAwakeAt;
  private long wholeMessageAt;
  private long sentAt;
  private long neededAt;
  private long lateAt = Long.MIN_VALUE / 2;
  private long lateSince;
  private long trailsUntil = Long.MIN_VALUE;
  private OptionalLong roundTrip = OptionalLong.empty();

  /** Its index in {@link Peers#all}. */
  int place;

  Peer(
      LocalRun self,
      AwakeClock clock,
      Log log,
      Outbox outbox,
      ActivePeers active,
      long link,
      Hello hello,
      boolean dialled) {
    this.self = self;
    this.clock = clock;
    this.log = log;
    heardAwakeAt = clock.awake();
    this.outbox = outbox;
    this.active = active;
    this.link = link;
    this.hello = hello;
    this.dialled = dialled;
    local = hello.site().equals(self.settings().site());
    theirPulse = hello.pulse();
    durableUsn = theirPulse.durableUsn();
    heardAt = self.now();
    wholeMessageAt = heardAwakeAt;
    sentAt = self.now();
    neededAt = self.now();
    inbound = new InboundReplication(self, clock, log, this);
    outbound = new OutboundReplication(self, clock, log, this);
    questions = new Questions(self, log, this);
  }

  public void send(Message message) {
    deferred.add(message);
    sendDeferred();
  }

  /** Sends a message together with the link's next one, or else at that uptime. */
  public void sendBy(long uptimeMillis, Message message) {
    deferred.add(message);
    deferredUntil = Math.min(deferredUntil, uptimeMillis);
    wake();
    sendDeferredIfDue();
  }

  private void sendDeferredIfDue() {
    if (self.reached(deferredUntil)) {
      sendDeferred();
    }
  }

  private void sendDeferred() {
    sentAt = self.now();
    deferred.forEach(message -> outbox.add(link, message, !local));
    deferred.clear();
    deferredUntil = Long.MAX_VALUE;
  }

  /** Says what this server needs of the peer from now on. Neighbours follow each other. */
  public void want(boolean witness, boolean asNeighbour, TreeRole role) {
    neighbour = asNeighbour;
    Duty duty = witness ? Duty.WITNESS : asNeighbour ? Duty.NEIGHBOUR : Duty.NONE;
    if (duty != myWant || role != theirRole) {
      send(new Want(duty, role));
      if (!local && role == TreeRole.PARENT && role != theirRole) {
        askForEcho();
      }
      myWant = duty;
      theirRole = role;
    }
  }

  /** Marks off one round trip, however long the line or its queue is now. */
  private void askForEcho() {
    echo = questions.ask(0, Message.Proof.DURABLE);
  }

  public boolean awaitsEcho() {
    return echo != null && echo.reply == null;
  }

  void pulse(Pulse pulse) {
    if (outbox.isArriving(link)) {
      heard();
    }
    sendDeferredIfDue();
    if (isNews(myPulse, pulse) || self.now() >= nextPulseAt()) {
      myPulse = pulse;
      send(pulse);
    }
    self.reached(nextPulseAt());
  }

  static boolean isNews(@Nullable Pulse last, Pulse pulse) {
    return last == null
        || last.serving() != pulse.serving()
        || last.pastGate() != pulse.pastGate()
        || last.suspect() != pulse.suspect()
        || last.vouched() != pulse.vouched();
  }

  /** Pulses fall on whole multiples of their period, so that all links share a wake-up. */
  private long nextPulseAt() {
    long period = myRole == TreeRole.PARENT ? self.patience().parentPulse() : self.timing().pulse();
    return (Math.floorDiv(sentAt, period) + 1) * period;
  }

  private void heard() {
    heardAwakeAt = clock.awake();
    heardAt = self.now();
  }

  void heard(Message message) {
    heard();
    wholeMessageAt = heardAwakeAt;
    if (message instanceof Pulse pulse) {
      theirPulse = pulse;
      reportedDurable(pulse.durableUsn());
    } else if (message instanceof Message.Stalls told) {
      stalls = told;
    } else if (!(message instanceof Message.TimeMessage || message instanceof Message.Echo)) {
      needed();
    }
  }

  /** Only a server that has passed its gate may replace what is known of its address. */
  void reportedDurable(long usn) {
    durableUsn = Math.max(durableUsn, usn);
    if (isPastGate() && usn > sightedUsn && !self.isEmpty()) {
      sightedUsn = usn;
      log.see(new Sighting(address(), hello.invocationId(), new Position(run(), usn)));
    }
  }

  /** How many changes its journal has taken, as it last reported. */
  public long durableUsn() {
    return durableUsn;
  }

  void timed(long roundTripMillis) {
    roundTrip = OptionalLong.of(roundTripMillis);
  }

  /** The last round trip that has been timed since the last call, in milliseconds. */
  public OptionalLong takeRoundTrip() {
    OptionalLong last = roundTrip;
    roundTrip = OptionalLong.empty();
    return last;
  }

  void wanted(Want want) {
    theirWant = want.duty();
    myRole = want.role();
  }

  void needed() {
    neededAt = self.now();
    wake();
  }

  /** Puts it among {@link Peers#active} until the links have next been served. */
  public void wake() {
    if (!closed) {
      active.add(this);
    }
  }

  /** Whether it has no duty, stream, question or waiting message, in either direction. */
  boolean isAtRest() {
    return !isFollowed()
        && !isLasting()
        && !inbound.isBusy()
        && !outbound.isActive()
        && !questions.isOwing()
        && deferred.isEmpty();
  }

  /** How long the link has had no purpose. */
  long idleMillis() {
    if (theirWant != Duty.NONE
        || myWant != Duty.NONE
        || holdsSeedSlot
        || questions.isOwing()
        || inbound.isBusy()) {
      needed();
    }
    return self.now() - neededAt;
  }

  void close() {
    closed = true;
  }

  public boolean isClosed() {
    return closed;
  }

  /** The age of its last word. That says whether the link has lapsed, and nothing of the peer. */
  long silentMillis() {
    return self.now() - heardAt;
  }

  /** For how long after that awake time it has been sending other messages. */
  long talkedMillisSince(long awakeMillis) {
    return wholeMessageAt - awakeMillis;
  }

  /** How long one message has been arriving, which holds up all that the peer has sent since. */
  public long arrivingMillis() {
    return heardAwakeAt - wholeMessageAt;
  }

  /** Has the peer pull and confirm this journal up to a USN, one question at a time. */
  public void askToHold(long usn) {
    if (outbound.heldUsn() < usn && (holding == null || holding.reply != null)) {
      holding = questions.ask(usn, Message.Proof.DURABLE);
    }
  }

  /** Its silence, less the time for which this server was itself frozen. */
  public long quietMillis() {
    return clock.awake() - heardAwakeAt;
  }

  /** Whether a parent's frequent pulses should be arriving from it by now. */
  public boolean pulsesOften() {
    return theirRole == TreeRole.PARENT && !awaitsEcho();
  }

  public boolean isMyParent() {
    return theirRole == TreeRole.PARENT;
  }

  /** With a detour, each end of a link may be the other's parent. */
  boolean isMyChild() {
    return myRole == TreeRole.PARENT;
  }

  public boolean isInTree() {
    return myRole == TreeRole.PARENT || theirRole == TreeRole.PARENT;
  }

  /** Whether the link is a witness's, or part of the tree or next to be, in either direction. */
  public boolean isLasting() {
    return myRole != TreeRole.NONE
        || theirRole != TreeRole.NONE
        || isMyWitness()
        || needsMeAsWitness();
  }

  public boolean isInReach() {
    return !closed && quietMillis() < self.timing().reach();
  }

  /** In reach, past its gate, and able to take changes. */
  public boolean isServing() {
    return isInReach() && saidServing();
  }

  /** Whether its last word was that it serves, however long ago that was. */
  public boolean saidServing() {
    return theirPulse.serving();
  }

  /** Whether this mate has said that it is seeking, fetching or readying layers. */
  public boolean fetches() {
    return fetches;
  }

  public void setFetches(boolean now) {
    fetches = now;
  }

  /** Whether its run has fetched back any votes that an unseen revert took from it. */
  public boolean isVouched() {
    return theirPulse.vouched();
  }

  /**
   * Whether it has fallen far behind, and so is to hold nothing for others: see {@link Fitness}.
   */
  public boolean lags() {
    return stalls.lags();
  }

  /** Whether files pass through it so slowly that they are better fetched elsewhere. */
  public boolean holdsUpFiles() {
    return stalls.holdsUpFiles();
  }

  /** Whether it stalls so often that a short lease would lapse many times a second. */
  public boolean stallsOften() {
    return stalls.percent() > OFTEN_PERCENT;
  }

  /** Whether its turns are overdue for most of the time. */
  public boolean isSwamped() {
    return stalls.percent() > 50;
  }

  /** Whether it can be given a role. */
  public boolean isFit() {
    return isServing() && !lags();
  }

  /** The site's gatherer has named it late. */
  public void namedLate() {
    boolean goesOn = (isServing() || lags()) && self.now() - lateAt <= self.timing().probation();
    lateSince = goesOn ? lateSince : self.now();
    lateAt = self.now();
    if (lateAt - lateSince > self.patience().witness()) {
      trailsUntil = lateAt + self.patience().laggard();
    }
  }

  /**
   * Whether it is unfit to be a witness. A mate is after seconds of being late. A new list is work
   * for the whole site, which need not come while other roles move.
   */
  public boolean trails() {
    return local ? self.now() < trailsUntil : lags();
  }

  public boolean losesTime() {
    return lostPercent() > TurnPace.HARMLESS_PERCENT;
  }

  int lostPercent() {
    return stalls.percent();
  }

  void tell(Message.Stalls mine) {
    if (!mine.equals(myStalls)) {
      myStalls = mine;
      send(mine);
    }
  }

  public boolean isSuspect() {
    return theirPulse.suspect();
  }

  /** Whether something shows that its disk has gone back, and it has yet to make up for that. */
  public boolean hasGoneBack() {
    return isSuspect() && !hello.accepted();
  }

  /** Whether it may acknowledge writes, as it does even with a slow disk. */
  public boolean isPastGate() {
    return theirPulse.pastGate();
  }

  public boolean isEmpty() {
    return hello.empty();
  }

  /** Whether it is in this server's site. */
  public boolean isLocal() {
    return local;
  }

  /** Whether its site can hold the second copy of this one's writes. */
  public boolean isApart() {
    return !local && log.ledger().roster().layout().areApart(self.settings().site(), hello.site());
  }

  public boolean isFollowed() {
    return neighbour || theirWant != Duty.NONE;
  }

  public boolean needsMeAsWitness() {
    return theirWant == Duty.WITNESS;
  }

  public boolean isMyWitness() {
    return myWant == Duty.WITNESS;
  }

  public boolean holdsSeedSlot() {
    return holdsSeedSlot;
  }

  void holdSeedSlot(boolean holds) {
    holdsSeedSlot = holds;
  }

  boolean wasDialled() {
    return dialled;
  }

  long link() {
    return link;
  }

  /** The newest format that both ends read. */
  public int format() {
    return hello.format();
  }

  public Hello hello() {
    return hello;
  }

  public String address() {
    return hello.address();
  }

  public RunId run() {
    return hello.run();
  }

  public InboundReplication inbound() {
    return inbound;
  }

  public OutboundReplication outbound() {
    return outbound;
  }

  Questions questions() {
    return questions;
  }
}
