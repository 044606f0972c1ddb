package dev.ratchet.simulator.world;

import dev.ratchet.model.Change;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Journal;
import dev.ratchet.replication.port.Remains;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.BatchPacker;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.replication.record.Mount;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.record.PlainChanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One process's disk and journal ports, on an image. */
final class SimDisk implements Disk, Journal {
  private static final int BYTES_PER_CHANGE = 16;
  private static final int CHANGES_PER_BLOCK = 2000;

  final DiskImage image;
  private final ReplicaProcess process;
  private final World world;
  private int reportedDurable;

  /** The core looks at a block before it reads it, and packing is dear. */
  private record Block(long afterUsn, PackedChanges changes) {}

  private @Nullable Block lastBlock;

  /** What a write to a full disk throws. */
  static final class Full extends RuntimeException {
    private static final long serialVersionUID = 1L;

    Full() {
      super("no space left on device", null, false, false);
    }
  }

  SimDisk(DiskImage image, ReplicaProcess process) {
    this.image = image;
    this.process = process;
    this.world = process.machine.world;
  }

  void receive(LayerRef file, List<Fact> facts) {
    world.layers.put(file, facts);
    image.fetched.add(file);
  }

  @Override
  public Journal journal() {
    return this;
  }

  @Override
  public Optional<Identity> identity() {
    return Optional.ofNullable(image.identity);
  }

  @Override
  public void saveIdentity(Identity identity) {
    failIfFull();
    image.identity = identity;
    image.copied = false;
  }

  @Override
  public String firstAddress(String present) {
    if (image.firstAddress == null) {
      image.firstAddress = present;
    }
    return image.firstAddress;
  }

  @Override
  public boolean isRestored() {
    return image.copied && image.restored;
  }

  @Override
  public boolean isCopy() {
    return image.copied;
  }

  @Override
  public Optional<byte[]> summary() {
    return Optional.ofNullable(image.summary);
  }

  @Override
  public void saveSummary(byte[] summary) {
    failIfFull();
    image.summary = summary;
  }

  @Override
  public boolean hasRoom() {
    return process.room() != Room.NEARLY_FULL;
  }

  @Override
  public long sizeBytes() {
    return (long) BYTES_PER_CHANGE * image.facts.size();
  }

  @Override
  public Optional<Remains> remains() {
    return Optional.ofNullable(image.replaced);
  }

  @Override
  public long trimmedUsn() {
    return image.usnAfter(image.trimmedBatches);
  }

  @Override
  public long lastUsn() {
    return image.facts.size();
  }

  @Override
  public void append(Batch batch) {
    failIfFull();
    Violation.unless(batch.afterUsn() == lastUsn(), "a batch continues the journal");
    // Every machine keeps the same copy of a change, or a large trial would not fit in memory.
    List<Change> shared = new ArrayList<>(batch.block().count());
    image.batches.add(
        new Batch(
            batch.afterUsn(),
            batch.timeMillis(),
            batch.block() instanceof Mount ? batch.block() : new PlainChanges(shared),
            batch.positions(),
            batch.sightings(),
            batch.began(),
            batch.anchor()));
    for (Change change : batch.block() instanceof Mount mount ? place(mount) : batch.changes()) {
      int known = world.facts.size();
      Fact fact = world.facts.enter(change, image.facts);
      for (Observer observer : process.observers()) {
        if (fact.index() == known) {
          observer.created(process.machine, fact);
        }
        observer.journaled(process.machine, fact, image.held);
      }
      image.add(fact);
      shared.add(fact.change());
    }
  }

  /**
   * Returns what the mount's files add to this disk, which its record must describe exactly. A
   * store takes them at once, so only the control records have an order. The checkers get all in
   * that one.
   */
  private List<Change> place(Mount mount) {
    BitSet held = (BitSet) image.held.clone();
    List<Change> added = new ArrayList<>();
    for (LayerRef file : mount.layers()) {
      for (Fact fact : world.layer(file)) {
        if (!held.get(fact.index())) {
          held.set(fact.index());
          added.add(fact.change());
        }
      }
    }
    added.sort(Comparator.comparingLong(Change::originUsn));
    LayerHead head = LayerHead.of(added);
    Violation.unless(
        head.isCoveredBy(headsOf(mount.head())) && mount.isCoveredBy(headsOf(head)),
        "a mount names the changes of its layers");
    Violation.unless(added.size() == mount.count(), "a mount takes a USN for each change");
    Violation.unless(
        head.controls().stream()
            .map(Change::stamp)
            .toList()
            .equals(mount.controls().stream().map(Change::stamp).toList()),
        "a mount has its control records, in order");
    image.mounts.add(new Mount.Placed(lastUsn(), mount));
    return added;
  }

  private static ToLongFunction<RunId> headsOf(LayerHead head) {
    Map<RunId, Long> heads = new HashMap<>();
    head.spans().forEach(span -> heads.put(span.origin(), span.lastUsn()));
    return origin -> heads.getOrDefault(origin, 0L);
  }

  @Override
  public Mount.@Nullable Placed mountHolding(long usn) {
    return image.mountHolding(usn);
  }

  @Override
  public void sync(long ticket) {
    process.startSync(new Input.Synced(ticket, image.batches.size()));
  }

  void finishSync(int batchCount) {
    if (process.room() == Room.FULL) {
      image.dropUnsynced();
      throw new Full();
    }
    image.sync(batchCount);
    for (long end = image.usnAfter(batchCount); reportedDurable < end; reportedDurable++) {
      for (Observer observer : process.observers()) {
        observer.durable(process.machine, image.facts.get(reportedDurable));
      }
    }
  }

  @Override
  public List<Change> read(long afterUsn, long untilUsn, int maxWeight) {
    Violation.unless(
        trimmedUsn() <= afterUsn && afterUsn < Math.min(untilUsn, lastUsn()),
        "a read lies within the journal");
    Violation.unless(mountHolding(afterUsn + 1) == null, "mounted changes are never read");
    List<Change> changes = new ArrayList<>();
    long weight = 0;
    long end = Math.min(untilUsn, lastUsn());
    // A real read may also stop at the end of any block.
    boolean stopsShort = world.conditions.erratic() && afterUsn % 5 == 0;
    do {
      changes.add(image.facts.get((int) afterUsn + changes.size()).change());
      weight += changes.getLast().weight();
    } while (afterUsn + changes.size() < end
        && weight < maxWeight
        && !stopsShort
        && mountHolding(afterUsn + changes.size() + 1) == null
        && !beginsBlock(afterUsn + changes.size()));
    return changes;
  }

  /** Two blocks in three count as packed, and never the journal's last. */
  private boolean beginsBlock(long afterUsn) {
    int size = blockChanges();
    return image.packs
        && afterUsn % size == 0
        && afterUsn / size % 3 > 0
        && afterUsn + size < lastUsn()
        && image.mounts.stream()
            .noneMatch(
                placed -> placed.afterUsn() < afterUsn + size && placed.lastUsn() > afterUsn);
  }

  private int blockChanges() {
    return world.conditions.erratic() ? 3 * world.conditions.segmentBatches() : CHANGES_PER_BLOCK;
  }

  @Override
  public @Nullable PackedChanges packedAfter(long afterUsn) {
    if (!beginsBlock(afterUsn)) {
      return null;
    }
    if (lastBlock == null || lastBlock.afterUsn != afterUsn) {
      List<Fact> facts = image.facts.subList((int) afterUsn, (int) afterUsn + blockChanges());
      lastBlock = new Block(afterUsn, PackedChanges.of(facts.stream().map(Fact::change).toList()));
    }
    return lastBlock.changes;
  }

  @Override
  public void allowPacking() {
    image.packs = true;
  }

  @Override
  public void replay(long fromUsn, Consumer<Batch> consumer) {
    int segment = world.conditions.segmentBatches();
    for (int start = image.trimmedBatches; start < image.batches.size(); start += segment) {
      List<Batch> batches =
          image.batches.subList(start, Math.min(start + segment, image.batches.size()));
      if (batches.getLast().lastUsn() >= fromUsn) {
        boolean packed =
            image.packs && start + segment <= image.syncedBatches && start / segment % 3 == 0;
        (packed ? BatchPacker.pack(batches) : batches)
            .stream().filter(batch -> batch.lastUsn() >= fromUsn).forEach(consumer);
      }
    }
  }

  @Override
  public long skip(long afterUsn, ToLongFunction<RunId> heads) {
    Violation.unless(afterUsn >= trimmedUsn(), "a skip starts within the journal");
    long usn = afterUsn;
    while (usn < lastUsn()) {
      Change next = image.facts.get((int) usn).change();
      if (next.originUsn() > heads.applyAsLong(next.origin())) {
        break;
      }
      usn++;
    }
    usn -= usn % world.conditions.segmentBatches();
    return Math.max(
        afterUsn, mountHolding(usn + 1) instanceof Mount.Placed placed ? placed.afterUsn() : usn);
  }

  @Override
  public long trimPoint(long olderThanMillis, long nowMillis, long atMostUsn) {
    int segment = world.conditions.segmentBatches();
    long point = trimmedUsn();
    for (int end = image.trimmedBatches + 1; end < image.batches.size(); end++) {
      Batch last = image.batches.get(end - 1);
      boolean old = last.timeMillis() < olderThanMillis;
      if ((!old && last.timeMillis() <= nowMillis) || last.lastUsn() > atMostUsn) {
        break;
      }
      point = old && end % segment == 0 ? last.lastUsn() : point;
    }
    return point;
  }

  @Override
  public Map<RunId, Long> maxima(long trimPoint) {
    Map<RunId, Long> maxima = new HashMap<>();
    for (Fact fact : image.facts.subList((int) trimmedUsn(), (int) trimPoint)) {
      maxima.merge(fact.change().origin(), fact.change().originUsn(), Math::max);
    }
    return maxima;
  }

  /** Drops every whole segment up to the point, so also later ones that hold no change. */
  @Override
  public void trim(long trimPoint) {
    Violation.unless(trimPoint <= image.storedUsn, "a trim spares what the store may need again");
    int segment = world.conditions.segmentBatches();
    for (int end = image.trimmedBatches + segment;
        end < image.batches.size() && image.usnAfter(end) <= trimPoint;
        end += segment) {
      image.trimmedBatches = end;
    }
    // A segment is synced before the next one begins.
    image.syncedBatches = Math.max(image.syncedBatches, image.trimmedBatches);
  }

  private void failIfFull() {
    if (process.room() == Room.FULL) {
      throw new Full();
    }
  }
}
