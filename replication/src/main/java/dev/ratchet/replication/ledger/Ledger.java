package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.Format;
import dev.ratchet.model.Invariant;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.NewerFormatException;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.Control.Claim;
import dev.ratchet.replication.record.Control.Departure;
import dev.ratchet.replication.record.Control.Proposal;
import dev.ratchet.replication.record.Control.Settlement;
import dev.ratchet.replication.record.CountedHead;
import dev.ratchet.replication.record.Epochs;
import dev.ratchet.replication.record.MemberRecord;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.record.Sighting;
import dev.ratchet.replication.record.Uuids;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The fold of a whole journal, unapplied tail included. A summary stores it now and then, so that a
 * start replays only what came after.
 */
public final class Ledger {

  private static final int SPARE_RECENT_RUNS = 16;

  private final Vector vector = new Vector();
  private final Roster roster = new Roster();
  private final Electorate electorate = new Electorate(roster);
  private final ServerLists serverLists = new ServerLists(roster);
  private final SiteLists siteLists = new SiteLists(roster, electorate);
  private final SiteMap siteMap = new SiteMap(roster);
  private final Claims claims = new Claims();
  private final OwnerClaims ownerClaims = new OwnerClaims();
  private final Intents intents = new Intents(vector);
  private final OpenNotices notices = new OpenNotices();
  private final Lineage lineage = new Lineage();
  private final Map<String, Sighting> sightings = new TreeMap<>();
  private final Map<UUID, RunId> presences = new HashMap<>();
  private final Map<UUID, Position> lastPresences = new TreeMap<>();
  private final TrimmedHeads trimmedHeads = new TrimmedHeads();
  private Epochs epochs = Epochs.NONE;
  private volatile int format = Format.FIRST;
  private @Nullable Position anchor;
  private long lastWriteUsn;
  private long lastUsn;
  private long lastBatchMillis;
  private long skippedMillis;
  private long agreedUsn;
  private String agreedFor = "";
  private long trimmedUsn;
  private long summaryUsn;
  private int summaryBytes;

  private Ledger() {}

  /** Throws {@link MalformedException} if the disk's files do not belong to one moment. */
  public static Ledger open(Disk disk) {
    Ledger ledger = ofSummary(disk.summary());
    Journal journal = disk.journal();
    if (journal.trimmedUsn() > ledger.trimmedUsn || journal.lastUsn() < ledger.lastUsn) {
      throw new MalformedException("the journal and its summary are from different moments");
    }
    journal.replay(ledger.lastUsn, ledger::replay);
    ledger.vector.opened();
    ledger.presences.clear();
    return ledger;
  }

  /** The ledger as it was when the summary was made, or at the journal's beginning. */
  public static Ledger ofSummary(Optional<byte[]> summary) {
    Ledger ledger = new Ledger();
    if (summary.isPresent()) {
      ledger.read(summary.get());
    }
    return ledger;
  }

  /** Folds in a batch that was not built through {@link #append}, or was built before a restart. */
  public void replay(Batch batch) {
    lastBatchMillis = batch.timeMillis();
    if (batch.began() != null) {
      lineage.begin(batch.began(), batch.afterUsn(), batch.timeMillis());
    }
    if (batch.lastUsn() > lastUsn) {
      Invariant.check(batch.afterUsn() <= lastUsn, "a journal has no holes");
      if (batch.afterUsn() == lastUsn && batch.block() instanceof PackedChanges block) {
        append(block);
      } else if (batch.block() instanceof Mount mount) {
        append(mount);
      } else {
        // A summary's USN may lie inside a batch that was packed later.
        List<Change> changes = batch.changes();
        changes.subList((int) (lastUsn - batch.afterUsn()), changes.size()).forEach(this::append);
      }
    }
    for (Position position : batch.positions()) {
      raise(position);
    }
    for (Sighting sighting : batch.sightings()) {
      see(sighting);
    }
    if (batch.anchor() != null && batch.lastUsn() == lastUsn) {
      anchor = batch.anchor();
    }
    endBatch();
  }

  /** Gives a change the next USN. */
  public void append(Change change) {
    Invariant.check(
        vector.head(change.origin()) == change.previousUsn(), "each origin's changes are in order");
    vector.advance(change.origin(), change.originUsn(), 1, ++lastUsn);
    foldControl(change);
    if (!change.control()) {
      wrote();
    } else if (vector.countedHead(change.origin()).count() == CountedHead.UNKNOWN
        && Control.decode(change.payload()) instanceof Control.Presence presence
        && presence.count() > 0) {
      vector.recount(change.origin(), presence.count());
    }
  }

  private void wrote() {
    lastWriteUsn = lastUsn;
    anchor = null;
  }

  /** Whether each origin's first change in the block is the next one that this journal lacks. */
  public boolean isContinuedBy(PackedChanges block) {
    return block.spans().stream()
        .allMatch(span -> vector.head(span.origin()) == span.previousUsn());
  }

  /** Gives a block's changes the next USNs, without unpacking them. */
  public void append(PackedChanges block) {
    Invariant.check(isContinuedBy(block), "each origin's blocks are in order");
    lastUsn += block.count();
    Map<RunId, Integer> controls = new HashMap<>();
    block.controls().forEach(control -> controls.merge(control.origin(), 1, Integer::sum));
    for (PackedChanges.Span span : block.spans()) {
      int changes = span.writes() + controls.getOrDefault(span.origin(), 0);
      vector.advance(span.origin(), span.lastUsn(), changes, lastUsn);
    }
    block.controls().forEach(this::foldControl);
    if (block.controls().size() < block.count()) {
      wrote();
    }
  }

  /** Gives mounted changes the next USNs. */
  public void append(Mount mount) {
    lastUsn += mount.count();
    for (Mount.Range range : mount.ranges()) {
      Invariant.check(
          vector.head(range.origin()) == range.previousUsn(), "a mount continues each origin");
      vector.advance(range.origin(), range.head().usn(), range.changes(), lastUsn);
    }
    mount.controls().forEach(this::foldControl);
    if (mount.controls().size() < mount.count()) {
      wrote();
    }
  }

  private void foldControl(Change change) {
    if (change.control()) {
      switch (Control.decode(change.payload())) {
        case ServerEntry entry -> roster.put(entry, change.stamp());
        case Departure departure -> roster.depart(departure);
        case Control.Presence presence -> {
          presences.put(presence.invocationId(), change.origin());
          lastPresences.put(
              presence.invocationId(), new Position(change.origin(), change.originUsn()));
        }
        case Control.Epoch next -> begin(next);
        case Control.RuledOut rival -> epochs = epochs.ruleOut(rival.epoch());
        case Claim claim -> claim.pools().forEach(claims::add);
        case Control.Skip skip -> {
          claims.skip(
              skip.pools().stream().boxed().toList(),
              Math.max(skip.windowStart(), claims.windowStart()));
          skippedMillis = Math.max(skippedMillis, change.stamp().timeMillis());
        }
        case Control.OwnerClaim claim ->
            ownerClaims.add(new OwnerClaims.Claim(change.stamp(), claim.address(), false));
        case Control.OwnerResignation resignation -> ownerClaims.resign(resignation.claim());
        case Control.Succession succession -> intents.add(succession);
        case Control.Intent intent -> intents.add(intent);
        case Control.Notices record -> notices.add(record);
        case Proposal proposal -> electorate.propose(change.stamp(), proposal.voters());
        case Settlement settlement -> electorate.settle(settlement.proposal());
        case Control.ServerList list -> serverLists.put(list, change.stamp());
        case MemberRecord members -> siteLists.put(members, change.stamp());
        case Control.RoundTrips trips -> siteMap.put(trips, change.stamp());
        case Control.Upgrade upgrade -> upgrade(upgrade.format());
      }
    }
  }

  private void begin(Control.Epoch next) {
    upgrade(Format.SECOND);
    epochs = epochs.begin(next.number());
    agreedUsn = 0;
    roster.forgetServers();
    serverLists.clear();
    electorate.clear();
    ownerClaims.clear();
    intents.clear();
    notices.clear();
    siteLists.clear();
    sightings.clear();
    claims.skip(next.skippedPools(), next.windowStart());
  }

  /** Tells each restore of the whole directory from all others; 0 before the first. */
  public long epoch() {
    return epochs.number();
  }

  public Epochs epochs() {
    return epochs;
  }

  private void upgrade(int to) {
    if (to > Format.NEWEST) {
      throw new NewerFormatException("format " + to);
    }
    format = Math.max(format, to);
  }

  /** The cluster's format, which is also the summary's. Safe on any thread. */
  public int format() {
    return format;
  }

  public boolean raise(Position position) {
    return vector.raise(position.run(), position.usn(), lastUsn);
  }

  /** The entry of the run that wrote a batch is the end of the journal. */
  public void endBatch() {
    RunId writer = lineage.current();
    if (writer != null) {
      vector.raise(writer, lastUsn, lastUsn);
    }
  }

  /** Notes that another site holds this journal up to a USN. Returns whether that is news. */
  public boolean anchor(long usn, Position position) {
    boolean news = anchor == null && usn >= lastWriteUsn;
    anchor = news ? position : anchor;
    return news;
  }

  /** The time of the last batch that was replayed, or 0. */
  public long lastBatchMillis() {
    return lastBatchMillis;
  }

  /** The date of the latest skip of pools since the summary, or 0. */
  public long skippedMillis() {
    return skippedMillis;
  }

  /** Only control records follow this USN. */
  public long lastWriteUsn() {
    return lastWriteUsn;
  }

  /** A position that another site holds, and that includes every client write, if one is known. */
  public @Nullable Position anchor() {
    return anchor;
  }

  public void see(Sighting sighting) {
    sightings.put(sighting.address(), sighting);
  }

  /** The voters have agreed to a trim up to here, and the journal has all that they showed then. */
  public void agreeToTrim(String address, long usn) {
    agreedFor = address;
    agreedUsn = usn;
  }

  /** It is 0 in a copy of another server's journal. */
  public long agreedUsn(String address) {
    return address.equals(agreedFor) ? agreedUsn : 0;
  }

  public void trim(long usn, Map<RunId, Long> maxima) {
    trimmedUsn = usn;
    maxima.forEach(trimmedHeads::raise);
  }

  public Vector vector() {
    return vector;
  }

  /** The recent positions, and all that moved once the journal had reached a USN. */
  public List<Position> positionsFrom(long usn) {
    return vector.positionsFrom(usn, recentRuns());
  }

  public List<Position> recentHeads() {
    return vector.recentHeads(recentRuns());
  }

  /**
   * Room for every live run and some that just ended, so that traffic follows the cluster's size
   * and not its past.
   */
  public int recentRuns() {
    return 2 * roster.active().size() + SPARE_RECENT_RUNS;
  }

  public Roster roster() {
    return roster;
  }

  public Electorate electorate() {
    return electorate;
  }

  public ServerLists serverLists() {
    return serverLists;
  }

  public SiteLists siteLists() {
    return siteLists;
  }

  public SiteMap siteMap() {
    return siteMap;
  }

  public Claims claims() {
    return claims;
  }

  public OwnerClaims ownerClaims() {
    return ownerClaims;
  }

  public Intents intents() {
    return intents;
  }

  public OpenNotices notices() {
    return notices;
  }

  public Lineage lineage() {
    return lineage;
  }

  public @Nullable Sighting sighting(String address) {
    return sightings.get(address);
  }

  /** The run of the last presence under an invocation ID that came since the last call. */
  public @Nullable RunId takePresence(UUID invocationId) {
    return presences.remove(invocationId);
  }

  /** The last presence of a server's present invocation ID, even if that has been trimmed. */
  public @Nullable Position lastPresence(UUID invocationId) {
    return lastPresences.get(invocationId);
  }

  public List<Sighting> sightings() {
    return List.copyOf(sightings.values());
  }

  public long lastUsn() {
    return lastUsn;
  }

  public long trimmedUsn() {
    return trimmedUsn;
  }

  /** The newest trimmed change of each origin. */
  public List<Position> trimmedHeads() {
    return trimmedHeads.all();
  }

  public long changesSinceSummary() {
    return lastUsn - summaryUsn;
  }

  /** Valid at the end of a batch, and to be stored only once that batch is durable. */
  public byte[] summarize() {
    summaryUsn = lastUsn;
    ByteWriter out = new ByteWriter(summaryBytes + summaryBytes / 16).unsignedByte(format);
    trimmedHeads.write(out.varLong(lastUsn).varLong(trimmedUsn));
    out.list(sightings.values(), Sighting::write);
    vector.write(out, format >= Format.FOURTH);
    roster.write(out);
    electorate.write(out);
    claims.write(out);
    lineage.write(out);
    if (format > Format.FIRST) {
      serverLists.write(out);
      claims.writeWindow(out.varLong(epoch()).varLong(roster.foundedMillis()));
    }
    if (format >= Format.THIRD) {
      // Format 3 has two dates for the epoch here.
      out.varLong(epoch()).varLong(epoch());
      writePresences(out);
      out.flag(anchor != null);
      if (anchor != null) {
        anchor.write(out);
      }
    }
    if (format >= Format.FOURTH) {
      ownerClaims.write(out);
      siteMap.write(out);
      out.list(epochs.superseded(), (number, to) -> to.varLong(number));
      out.varLong(agreedUsn).text(agreedFor);
    }
    if (format >= Format.FIFTH) {
      intents.write(out);
    }
    if (format >= Format.SIXTH) {
      notices.write(out);
    }
    siteLists.write(out);
    summaryBytes = out.size();
    return out.toArray();
  }

  private void writePresences(ByteWriter out) {
    lastPresences.keySet().retainAll(roster.invocationIds());
    out.list(
        lastPresences.entrySet(),
        (presence, to) -> {
          Uuids.write(presence.getKey(), to);
          presence.getValue().write(to);
        });
  }

  private void read(byte[] summary) {
    ByteReader in = new ByteReader(summary);
    upgrade(in.unsignedByte());
    lastUsn = in.varLong();
    summaryUsn = lastUsn;
    lastWriteUsn = lastUsn;
    trimmedUsn = in.varLong();
    trimmedHeads.read(summary, in);
    for (Sighting sighting : in.list(Sighting::read)) {
      see(sighting);
    }
    vector.read(summary, in, format >= Format.FOURTH);
    roster.read(in);
    electorate.read(in);
    claims.read(in);
    lineage.read(in);
    if (format > Format.FIRST) {
      serverLists.read(in);
      epochs = new Epochs(in.varLong(), List.of());
      roster.wasFoundedBy(in.varLong());
      claims.readWindow(in);
    }
    if (format >= Format.THIRD) {
      in.varLong();
      in.varLong();
      for (int left = in.count(); left > 0; left--) {
        lastPresences.put(Uuids.read(in), Position.read(in));
      }
      anchor = in.flag() ? Position.read(in) : null;
    }
    if (format >= Format.FOURTH) {
      ownerClaims.read(in);
      siteMap.read(in);
      epochs = new Epochs(epoch(), in.list(ByteReader::varLong));
      agreedUsn = in.varLong();
      agreedFor = in.text();
    }
    if (format >= Format.FIFTH) {
      intents.read(in);
    }
    if (format >= Format.SIXTH) {
      notices.read(in);
    }
    siteLists.read(in);
  }
}
