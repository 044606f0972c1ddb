package dev.ratchet.store;

import dev.ratchet.model.LayerHead;
import dev.ratchet.model.MalformedException;
import dev.ratchet.store.layer.LayerFile;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The layers' files. Nothing here touches the folder once the store is closed. */
public final class LayerFolder {
  static final String INCOMING = ".incoming" + LayerList.SUFFIX;
  private static final Pattern NAME = Pattern.compile("[0-9a-f]{32}");

  private final BaseTables base;

  /** A reader may be the last user of a layer, and must not wait for the disk. */
  private final Queue<Layer> unused = new ConcurrentLinkedQueue<>();

  LayerFolder(BaseTables base) {
    this.base = base;
  }

  Path path(String file) {
    return base.directory().resolve(file);
  }

  LayerFile open(LayerList.Part part) {
    return base.call(
        () -> LayerFile.open(StoreCheck.wholeFile(base.directory(), part.file(), part.bytes())));
  }

  /** It keeps about so many bytes of writes on the heap. */
  public LayerBuilder newBuilder(Sections sections, long heapBytes) {
    return new LayerBuilder(this, sections, heapBytes);
  }

  /** Seals levels as a layer with all their keys. */
  Layer write(List<MergeSource> levels, LayerHead head, LayerList.Place place) {
    return base.call(() -> new Layer(this, new LayerMerge(levels, base).write(head, place, false)));
  }

  /** The same for a layer whose rows all get the USN and time of its place. */
  Layer writeUndated(List<MergeSource> levels) {
    return base.call(() ->
        new Layer(
            this, new LayerMerge(levels, base).write(LayerHead.EMPTY, LayerList.Place.NONE, true)));
  }

  Layer merge(
      List<Layer> run,
      long commonUsn,
      Strip strip,
      LayerHead head,
      LayerList.Place place,
      Runnable rest) {
    return base.call(() ->
        new Layer(
            this,
            new LayerMerge(run, commonUsn, strip, base, rest)
                .write(head, place, run.getFirst().isFolded())));
  }

  /** Where another server's layer waits to be mounted. It outlasts a restart. */
  public Path incoming(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new MalformedException("a layer has a malformed name");
    }
    return path(name + INCOMING);
  }

  /** Gives an incoming file a second name, as a layer that has no place yet. */
  public Layer adopt(String name, int crc) {
    return base.call(() -> {
      if (!Files.exists(incoming(name))) {
        throw new DamagedStoreException(name + INCOMING + " is missing");
      }
      String file = newName() + LayerList.SUFFIX;
      var shared =
          new LayerList.Part(file, Files.size(Files.createLink(path(file), incoming(name))), crc);
      return new Layer(this, new LayerList.Item(name, shared, null, LayerList.Place.NONE, false));
    });
  }

  /** Clones of one memory snapshot draw the same numbers, so the time is part of it. */
  static String newName() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return HexFormat.of().toHexDigits(random.nextLong())
        + HexFormat.of().toHexDigits(random.nextLong() ^ System.nanoTime());
  }

  public List<String> incomingNames() {
    return files(INCOMING).stream()
        .map(file -> file.substring(0, file.length() - INCOMING.length()))
        .toList();
  }

  void deleteIncoming(String name) {
    delete(name + INCOMING);
  }

  /** Deletes what a crash left unlisted. */
  void keepOnly(List<LayerList.Item> items) {
    Set<String> strays = new HashSet<>(files(LayerList.SUFFIX));
    items.forEach(item -> item.parts().forEach(part -> strays.remove(part.file())));
    strays.stream().filter(file -> !file.endsWith(INCOMING)).forEach(this::delete);
  }

  /** Links these layers and all incoming ones into a checkpoint. */
  void linkInto(Path target, List<Layer> layers) {
    base.call(() -> {
      for (Layer layer : layers) {
        for (LayerList.Part part : layer.item.parts()) {
          Files.createLink(target.resolve(part.file()), path(part.file()));
        }
      }
      for (String file : files(INCOMING)) {
        Files.createLink(target.resolve(file), path(file));
      }
      return sync(target);
    });
  }

  public long freeBytes() {
    return base.call(() -> base.directory().toFile().getUsableSpace());
  }

  /** Makes the files' names durable. */
  public void sync() {
    base.call(() -> sync(base.directory()));
  }

  static boolean sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
      return true;
    }
  }

  private List<String> files(String suffix) {
    return base.call(() -> {
      try (Stream<Path> all = Files.list(base.directory())) {
        return all.map(file -> file.getFileName().toString())
            .filter(name -> name.endsWith(suffix))
            .toList();
      }
    });
  }

  private void delete(String file) {
    base.call(() -> Files.deleteIfExists(path(file)));
  }

  void discard(Layer layer) {
    unused.add(layer);
    if (base.isClosed()) {
      deleteUnused();
    }
  }

  public void deleteUnused() {
    while (unused.poll() instanceof Layer layer) {
      layer.closeFiles();
      if (!base.isClosed()) {
        layer.item.parts().forEach(part -> delete(part.file()));
      }
    }
  }
}
