package dev.ratchet.store;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import dev.ratchet.store.layer.DamagedLayerException;
import dev.ratchet.store.layer.LayerFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** A layer that is found by its file, in a store that is not open and whose list may not read. */
public record UnlistedLayer(String name, long bytes, int crc, long latestWrite, LayerHead head) {
  /**
   * The sound ones that were mounted or made here, with a change beyond those heads; oldest first.
   */
  public static List<UnlistedLayer> in(Path store, ToLongFunction<RunId> heads) throws IOException {
    List<Path> files;
    try (Stream<Path> all = Files.list(store)) {
      files = all.filter(StoreCheck::isLayer).sorted().toList();
    }
    List<UnlistedLayer> layers = new ArrayList<>();
    for (Path file : files) {
      String name = file.getFileName().toString().replace(LayerList.SUFFIX, "");
      if (!name.contains(".") && !isIncoming(file, files)) {
        try (LayerFile open = LayerFile.open(file)) {
          ByteReader in = new ByteReader(open.head());
          long latestWrite = in.varLong();
          LayerHead head = LayerHead.read(in);
          if (!head.isCoveredBy(heads)) {
            LayerFile.verify(file);
            layers.add(new UnlistedLayer(name, open.bytes(), crcOf(file), latestWrite, head));
          }
        } catch (DamagedLayerException damagedOrUnfinished) {
          // If it is needed, the others' heads show a gap.
        }
      }
    }
    layers.sort(Comparator.comparingLong(UnlistedLayer::latestWrite));
    return layers;
  }

  /** Such a one has its second name before the journal has its mount, which may never come. */
  private static boolean isIncoming(Path file, List<Path> files) throws IOException {
    for (Path other : files) {
      if (other.toString().endsWith(LayerFolder.INCOMING) && Files.isSameFile(file, other)) {
        return true;
      }
    }
    return false;
  }

  private static int crcOf(Path file) throws IOException {
    try (var in = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      in.transferTo(OutputStream.nullOutputStream());
      return (int) in.getChecksum().getValue();
    }
  }

  /** Makes the layers of those names incoming ones of another store that is not open. */
  public static void link(Path store, List<String> names, Path other) throws IOException {
    for (String name : names) {
      Path incoming = other.resolve(name + LayerFolder.INCOMING);
      if (!Files.exists(incoming)) {
        Files.createLink(incoming, store.resolve(name + LayerList.SUFFIX));
      }
    }
    LayerFolder.sync(other);
  }
}
