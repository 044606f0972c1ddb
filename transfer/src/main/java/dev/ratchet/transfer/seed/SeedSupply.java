package dev.ratchet.transfer.seed;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.Folder;
import dev.ratchet.model.Format;
import dev.ratchet.peer.FileLink;
import dev.ratchet.store.StoreCheck;
import dev.ratchet.transfer.file.GrowingFile;
import dev.ratchet.transfer.file.Upload;
import dev.ratchet.transfer.storage.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Makes a checkpoint for each peer that dials for a seed, and sends what it asks for. */
public record SeedSupply(Checkpoints checkpoints) implements FileLink.End {
  /** It may block. */
  public interface Checkpoints {
    Checkpoint take() throws IOException;
  }

  /**
   * Files that stay as they are until {@code release} runs.
   *
   * @param tables those that a receiver may have in part from an earlier attempt
   */
  public record Checkpoint(Path folder, List<StoreCheck.Table> tables, Runnable release) {}

  public static SeedSupply of(Storage storage) {
    return new SeedSupply(() -> {
      Folder folder = storage.seed();
      try {
        // The dot makes a walk go through the descriptor's link.
        Path top = folder.path().resolve(".");
        return new Checkpoint(
            top,
            storage.damaged().isPresent()
                ? List.of()
                : StoreCheck.manifest(DataDirectory.entriesOf(top)),
            folder::delete);
      } catch (IOException | RuntimeException e) {
        folder.delete();
        throw e;
      }
    });
  }

  @Override
  public void use(FileLink link) throws IOException, InterruptedException {
    Checkpoint checkpoint = takeOrRefuse(link);
    try (Stream<Path> paths = Files.walk(checkpoint.folder)) {
      Map<Path, OptionalInt> crcs = new HashMap<>();
      checkpoint.tables.forEach(table -> crcs.put(table.file(), table.crc()));
      Map<String, GrowingFile> files = new HashMap<>();
      List<Manifest.Item> items = new ArrayList<>();
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        GrowingFile file =
            GrowingFile.whole(
                checkpoint.folder.relativize(path).toString(), path, Files.size(path));
        files.put(file.name, file);
        items.add(
            new Manifest.Item(file.name, file.bytes, crcs.getOrDefault(path, OptionalInt.empty())));
      }
      link.send(new Manifest(items).encode());
      new Upload(name -> Optional.ofNullable(files.get(name)), (_, _) -> {}).use(link);
    } finally {
      checkpoint.release.run();
    }
  }

  private Checkpoint takeOrRefuse(FileLink link) throws IOException, InterruptedException {
    try {
      if (link.peerFormat() < Format.NEWEST) {
        throw new IOException(
            "an older release cannot read this server's files; upgrade the one that asks");
      }
      return checkpoints.take();
    } catch (IOException | RuntimeException e) {
      link.send(Manifest.refusal(String.valueOf(e.getMessage())));
      throw e;
    }
  }
}
