package dev.ratchet.transfer.seed;

import dev.ratchet.peer.FileLink;
import dev.ratchet.platform.PageCache;
import dev.ratchet.replication.port.Intake;
import dev.ratchet.transfer.file.Download;
import dev.ratchet.transfer.file.GrowingFile;
import dev.ratchet.transfer.storage.StagingRoom;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fetches a peer's checkpoint into an empty folder. The files are synced, but not their names. */
public final class SeedCopy implements FileLink.End {
  /**
   * A smaller copy stays in the page cache, for the server that is about to read it. A larger one
   * would only push itself out, at a third of the disk's speed.
   */
  private static final long MAX_CACHED_BYTES = 1L << 30;

  /** Gives what {@link Download.Recipient#checkOf} does, for a file's place in the copy. */
  public interface Checks {
    FileLink.Sink of(Path file, long bytes);
  }

  private final Path target;
  private final Path unfinished;
  private final boolean betweenSites;
  private final StagingRoom room;
  private final Checks checks;
  private final Map<GrowingFile, Path> places = new LinkedHashMap<>();
  private volatile @Nullable Download download;
  private volatile long totalBytes;

  /**
   * @param unfinished holds the files that never change until all are here, so that a later attempt
   *     goes on from them
   */
  public SeedCopy(
      Path target, Path unfinished, boolean betweenSites, StagingRoom room, Checks checks) {
    this.target = target.toAbsolutePath().normalize();
    this.unfinished = unfinished;
    this.betweenSites = betweenSites;
    this.room = room;
    this.checks = checks;
  }

  @Override
  public void use(FileLink link) throws IOException, InterruptedException {
    Manifest manifest = Manifest.read(link.receive());
    totalBytes = manifest.bytes();
    for (Manifest.Item item : manifest.items()) {
      expect(item);
    }
    Download.keepOnly(unfinished, places.keySet());
    // The source would not wait while gigabytes are read again, so what is here is checked last.
    List<GrowingFile> files =
        places.keySet().stream()
            .sorted(Comparator.comparing(file -> file.path.toFile().length() == file.bytes))
            .toList();
    Download begun = new Download(files, betweenSites, room, new Arrivals());

    download = begun;
    begun.use(link);
    for (Map.Entry<GrowingFile, Path> each : places.entrySet()) {
      Files.createDirectories(each.getValue().getParent());
      Files.move(each.getKey().path, each.getValue(), StandardCopyOption.ATOMIC_MOVE);
    }
    Files.delete(unfinished);
  }

  private void expect(Manifest.Item item) throws IOException {
    Path place = target.resolve(item.name()).normalize();
    if (!place.startsWith(target)) {
      throw new IOException("it sent a file outside the directory: " + item.name());
    }
    Path path =
        item.crc().isEmpty()
            ? place
            : unfinished.resolve(
                GrowingFile.nameOf(
                    place.getFileName().toString(), item.crc().getAsInt(), item.bytes()));
    places.put(GrowingFile.expected(item.name(), path, item.bytes()), place);
  }

  /** Any thread. */
  Intake intake() {
    return download instanceof Download begun ? begun.intake() : new Intake(0, totalBytes == 0);
  }

  /** Any thread. */
  long totalBytes() {
    return totalBytes;
  }

  private final class Arrivals implements Download.Recipient {
    @Override
    public FileLink.Sink checkOf(GrowingFile file) {
      return checks.of(Objects.requireNonNull(places.get(file)), file.bytes);
    }

    @Override
    public void synced(GrowingFile file, long bytes) {
      if (totalBytes > MAX_CACHED_BYTES) {
        PageCache.drop(file.path, 0, bytes);
      }
    }
  }
}
