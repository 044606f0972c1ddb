package dev.ratchet.simulator.world;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.Change;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.join.Salvage;
import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Remains;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.LayerRef;
import dev.ratchet.replication.record.Mount;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** A disk with parts that no longer read. It never changes. */
final class DamagedImage implements Remains {
  private final DiskImage image;
  private final Set<Damage> damage;
  private final int firstSoundBatch;

  /** {@code place} is how far into the journal its bad batch lies, from 0 to 1. */
  DamagedImage(DiskImage sound, Set<Damage> damage, double place) {
    this.image = sound.copy();
    this.damage = damage;
    int others = image.batches.size() - image.trimmedBatches - 1;
    boolean hit = damage.contains(Damage.JOURNAL) && others > 0;
    firstSoundBatch = image.trimmedBatches + (hit ? 1 + (int) (place * others) : 0);
  }

  /** What the host makes of it: the same store with less journal, or a substitute for the disk. */
  DiskImage examined() {
    boolean whole = firstSoundBatch == 0;
    Optional<byte[]> summary =
        whole ? summary() : new Salvage(this).summaryWithoutDamage(image.storedUsn);
    if (damage.contains(Damage.STORE) || (!whole && summary.isEmpty())) {
      DiskImage substitute = new DiskImage();
      substitute.replaced = this;
      return substitute;
    }
    DiskImage mended = image.copy();
    mended.cutBefore(firstSoundBatch, summary.orElse(null));
    return mended;
  }

  @Override
  public String damage() {
    return damage.toString();
  }

  @Override
  public Optional<byte[]> summary() {
    return Optional.ofNullable(damage.contains(Damage.SUMMARY) ? null : image.summary);
  }

  @Override
  public Optional<Identity> identity() {
    return Optional.ofNullable(image.identity);
  }

  @Override
  public boolean isCopy() {
    return image.copied;
  }

  @Override
  public boolean mayBeCutShort() {
    return false;
  }

  @Override
  public long shownUsn() {
    return image.servedUsn;
  }

  @Override
  public long soundAfterUsn() {
    return image.usnAfter(firstSoundBatch);
  }

  @Override
  public Optional<StoredLayers> layers() {
    List<Fact> facts =
        List.copyOf(image.facts.subList((int) image.layersAfterUsn, (int) image.storedUsn));
    List<Change> changes = facts.stream().map(Fact::change).toList();
    String content = facts.stream().map(Fact::index).toList().toString();
    LayerRef file =
        new LayerRef(
            UUID.nameUUIDFromBytes(content.getBytes(UTF_8)).toString().replace("-", ""),
            0,
            changes.stream().mapToLong(Change::weight).sum());
    return Optional.of(
        new StoredLayers() {
          @Override
          public List<LayerOffer.Layer> beyond(ToLongFunction<RunId> heads) {
            LayerHead head = LayerHead.of(changes);
            return head.isCoveredBy(heads) ? List.of() : List.of(new LayerOffer.Layer(file, head));
          }

          @Override
          public boolean giveTo(Disk copy, List<LayerRef> files) {
            ((SimDisk) copy).receive(file, facts);
            return true;
          }
        });
  }

  @Override
  public void replay(ToLongFunction<RunId> heads, Consumer<Batch> consumer) {
    for (Batch batch : image.batches.subList(firstSoundBatch, image.batches.size())) {
      if (batch.block() instanceof Mount
          || batch.changes().isEmpty()
          || batch.changes().stream()
              .anyMatch(change -> change.originUsn() > heads.applyAsLong(change.origin()))) {
        consumer.accept(batch);
      }
    }
  }
}
