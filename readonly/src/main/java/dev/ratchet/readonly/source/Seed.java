package dev.ratchet.readonly.source;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.index.Index;
import dev.ratchet.disk.Folder;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.replication.record.Position;
import dev.ratchet.schema.Schema;
import dev.ratchet.server.ServingParts;
import dev.ratchet.store.Family;
import dev.ratchet.store.HeldLayers;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Layer;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/**
 * A checkpoint of the store with its layers folded in. No file of it leaves this server: followers
 * read its keys and values, redacted, and build their own. Any thread.
 */
final class Seed implements AutoCloseable {
  private static final int PAGE_BYTES = 2 << 20;

  /** Above every key, since none begins with so many bytes of all ones. */
  private static final byte[] END = Keys.join(Keys.number(-1), Keys.number(-1));

  /** The others describe this server's files, or once held values. */
  private static final List<Keys.Meta> GIVEN_META =
      List.of(
          Keys.Meta.IDENTITY,
          Keys.Meta.INDEXES,
          Keys.Meta.CONTESTED,
          Keys.Meta.SUSPECT,
          Keys.Meta.STALE_VALUES,
          Keys.Meta.ARRIVAL_MINUTES,
          Keys.Meta.POLL_HORIZON,
          Keys.Meta.PURGED_USN,
          Keys.Meta.SYNC_FLOOR);

  final Messages.SeedOffer offer;
  private final Folder folder;
  private final Directory copy;
  private volatile long usedNanos = System.nanoTime();

  private Seed(Messages.SeedOffer offer, Folder folder, Directory copy) {
    this.offer = offer;
    this.folder = folder;
    this.copy = copy;
  }

  static Seed make(ServingParts run, RedactedJournal journal, Frontier frontier)
      throws IOException {
    Map<RunId, Position> heads = new HashMap<>();
    long headsUsn =
        journal.ask(replica -> {
          replica.vector().headsSince(0).forEach(head -> heads.put(head.run(), head));
          return replica.ledger().lastUsn();
        });
    frontier.requireCommon(headsUsn);
    Folder folder = run.stage();
    Directory copy = null;
    try {
      Path files = folder.path().resolve("redacted-seed");
      run.directory().checkpoint(files);
      copy = Directory.open(files, StoreSettings.forMemory(0).withPurgeHorizon(() -> 0));
      long usn = copy.appliedUsn();
      if (usn < headsUsn) {
        throw Refused.notNow("its store is behind its journal");
      }
      advance(heads, headsUsn, usn, journal);
      frontier.requireCommon(usn);
      while (hasUnfoldedLayers(copy)) {
        copy.upkeep().foldLayers(() -> {});
      }
      Position point = new Position(run.handle().sessionToken(usn).run(), usn);
      return new Seed(
          new Messages.SeedOffer(point, List.copyOf(heads.values()), copy.size()), folder, copy);
    } catch (IOException | RuntimeException e) {
      if (copy != null) {
        copy.abandon();
      }
      folder.delete();
      throw e;
    }
  }

  private static boolean hasUnfoldedLayers(Directory store) {
    try (HeldLayers all = store.published().layers().hold(listed -> listed)) {
      return !all.layers().stream().allMatch(Layer::isFolded);
    }
  }

  private static void advance(
      Map<RunId, Position> heads, long fromUsn, long toUsn, RedactedJournal journal)
      throws IOException {
    for (long usn = fromUsn; usn < toUsn; ) {
      RedactedJournal.Part stretch = journal.after(usn, toUsn);
      stretch.absent().forEach(head -> heads.put(head.run(), head));
      for (Redacted each : stretch.changes()) {
        Change change = each.change();
        heads.put(change.origin(), new Position(change.origin(), change.originUsn()));
      }
      usn = stretch.lastUsn();
    }
  }

  Messages.SeedPage page(Family family, byte[] fromKey) {
    usedNanos = System.nanoTime();
    Redaction redaction = new Redaction(copy.schema());
    Predicate<byte[]> isGiven = givenKeys(family, redaction);
    AtomicReference<byte[]> last = new AtomicReference<>(fromKey);
    ByteWriter out = new ByteWriter(PAGE_BYTES + PAGE_BYTES / 8);
    copy.published()
        .store()
        .database()
        .base()
        .sweep(
            family,
            fromKey,
            END,
            at -> {
              byte[] key = at.key();
              if (isGiven.test(key)) {
                last.setPlain(key);
                out.bytes(key);
                out.bytes(family == Family.ENTRIES ? redaction.ofRecord(at.value()) : at.value());
              }
              return out.size() < PAGE_BYTES;
            });
    return new Messages.SeedPage(
        out.toArray(), Objects.requireNonNull(last.get()), redaction.takeBlanked());
  }

  private Predicate<byte[]> givenKeys(Family family, Redaction redaction) {
    BitSet indexes = new BitSet();
    indexes.set(0, Keys.FIRST_ATTRIBUTE_INDEX);
    for (Index index : copy.published().catalog().indexes()) {
      indexes.set(index.number(), redaction.shows(index));
    }
    return switch (family) {
      case META -> key -> GIVEN_META.stream().anyMatch(kind -> kind.key()[0] == key[0]);
      case INDEX -> key -> indexes.get(Keys.indexOf(key));
      case ENTRIES, NAMES -> _ -> true;
    };
  }

  /** Whether its pages have values that a later schema withholds. */
  boolean reveals(Schema later) {
    return copy.schema().types().stream()
        .anyMatch(
            type -> !Redaction.withholds(type) && Redaction.withholds(later.type(type.key())));
  }

  boolean isIdleFor(Duration time) {
    return System.nanoTime() - usedNanos > time.toNanos();
  }

  @Override
  public void close() {
    copy.abandon();
    folder.delete();
  }
}
