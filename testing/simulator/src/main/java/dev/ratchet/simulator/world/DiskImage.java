package dev.ratchet.simulator.world;

import dev.ratchet.model.Change;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.replication.record.Mount;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A data directory with its page cache. Trimmed history stays in the lists for the checkers, out of
 * the core's reach.
 */
public final class DiskImage {
  final List<Batch> batches = new ArrayList<>();

  /** The change at each USN, from 1. */
  final List<Fact> facts = new ArrayList<>();

  final BitSet held = new BitSet();
  @Nullable Identity identity;
  @Nullable String firstAddress;
  @Nullable String ticket;
  byte @Nullable [] summary;
  boolean copied;
  boolean restored;
  boolean packs;

  /** The damaged disk that this empty one stands in for. */
  @Nullable DamagedImage replaced;

  int syncedBatches;
  int trimmedBatches;

  /** A summary and the trim that follows it are durable only after the next sync. */
  private byte @Nullable [] syncedSummary;

  private int syncedTrim;

  /** The applied USN that the store's files hold. */
  long storedUsn;

  /** The part of that which was applied when clients could last read. */
  long servedUsn;

  final List<Mount.Placed> mounts = new ArrayList<>();

  /** The layers that have been fetched, and not yet discarded. */
  final Set<LayerRef> fetched = new HashSet<>();

  /** The store's layers hold the changes after this USN. */
  long layersAfterUsn;

  /** What {@code ratchet init} leaves, with some earlier history in its journal. */
  public static DiskImage founding(Facts all, List<Batch> history) {
    DiskImage image = new DiskImage();
    image.identity = Identity.founding();
    for (Batch batch : history) {
      image.batches.add(batch);
      for (Change change : batch.changes()) {
        image.add(all.enter(change, image.facts));
      }
    }
    image.syncedBatches = history.size();
    return image;
  }

  static String ticketFor(String address, long token) {
    return address + " under " + token;
  }

  /** A block-level copy, which nothing on it can tell from the original. */
  public DiskImage copy() {
    DiskImage copy = new DiskImage();
    copy.batches.addAll(batches);
    copy.facts.addAll(facts);
    copy.held.or(held);
    copy.mounts.addAll(mounts);
    copy.fetched.addAll(fetched);
    copy.layersAfterUsn = layersAfterUsn;
    copy.identity = identity;
    copy.ticket = ticket;
    copy.firstAddress = firstAddress;
    copy.summary = summary;
    copy.copied = copied;
    copy.packs = packs;
    copy.replaced = replaced;
    copy.syncedBatches = syncedBatches;
    copy.trimmedBatches = trimmedBatches;
    copy.storedUsn = storedUsn;
    copy.servedUsn = servedUsn;
    copy.syncedSummary = syncedSummary;
    copy.syncedTrim = syncedTrim;
    return copy;
  }

  /** A copy made file by file, which the marker file gives away. */
  public DiskImage copyFiles() {
    DiskImage copy = copy();
    copy.copied = true;
    return copy;
  }

  /** What {@code ratchet restore} makes of a backup of this disk. A copy of that is none. */
  public DiskImage asBackup() {
    DiskImage copy = copyFiles();
    copy.restored = true;
    copy.ticket = null;
    return copy;
  }

  /** Keeps some prefix of what was not synced; most often nothing. */
  public void losePower(SplittableRandom random) {
    int unsynced = batches.size() - syncedBatches;
    syncedBatches += random.nextBoolean() ? 0 : random.nextInt(unsynced + 1);
    dropUnsynced();
  }

  public int summaryBytes() {
    return summary == null ? 0 : summary.length;
  }

  public long lastUsn() {
    return facts.size();
  }

  /** False for an empty disk. */
  public boolean hasIdentity() {
    return identity != null;
  }

  void sync(int batchCount) {
    syncedBatches = Math.max(syncedBatches, batchCount);
    syncedSummary = summary;
    syncedTrim = trimmedBatches;
  }

  /** Makes the journal begin with that batch, under that summary. */
  void cutBefore(int batch, byte @Nullable [] newSummary) {
    summary = newSummary;
    trimmedBatches = batch;
    sync(batches.size());
  }

  void dropUnsynced() {
    summary = syncedSummary;
    trimmedBatches = syncedTrim;
    batches.subList(syncedBatches, batches.size()).clear();
    mounts.removeIf(placed -> placed.afterUsn() >= usnAfter(syncedBatches));
    while (facts.size() > usnAfter(syncedBatches)) {
      held.clear(facts.removeLast().index());
    }
  }

  void add(Fact fact) {
    facts.add(fact);
    held.set(fact.index());
  }

  long usnAfter(int batchCount) {
    return batchCount == 0 ? 0 : batches.get(batchCount - 1).lastUsn();
  }

  Mount.@Nullable Placed mountHolding(long usn) {
    for (Mount.Placed placed : mounts.reversed()) {
      if (placed.afterUsn() < usn) {
        return usn <= placed.lastUsn() ? placed : null;
      }
    }
    return null;
  }
}
