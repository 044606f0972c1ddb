package dev.ratchet.store;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record in the base that says which layers the store has. It changes in one step with the
 * applied USN, so a crash leaves whole batches and whole mounts.
 *
 * @param baseUsn how far the base itself has come
 * @param layers oldest first
 */
record LayerList(Progress progress, long baseUsn, List<Item> layers) {
  static final String SUFFIX = ".layer";

  /** A file in the store's folder. */
  record Part(String file, long bytes, int crc) {
    private static Part read(ByteReader in) {
      return new Part(in.text(), in.varLong(), (int) in.signedVarLong());
    }

    private void write(ByteWriter out) {
      out.text(file).varLong(bytes).signedVarLong(crc);
    }
  }

  /**
   * Where a layer's changes lie in this server's journal, and when they came.
   *
   * @param firstSeconds when the oldest layer that was merged into it was made
   */
  record Place(long afterUsn, long lastUsn, long firstSeconds, long lastSeconds) {
    static final Place NONE = new Place(0, 0, 0, 0);
  }

  /**
   * @param name the same on every server that has the shared file
   * @param dates each row's USN and arrival time. Without it all rows have the place's last.
   * @param folded whether the base has its changes, so that it is kept only for other servers
   */
  record Item(String name, Part shared, @Nullable Part dates, Place place, boolean folded) {
    List<Part> parts() {
      return dates == null ? List.of(shared) : List.of(shared, dates);
    }

    private static Item read(ByteReader in) {
      return new Item(
          in.text(),
          Part.read(in),
          in.flag() ? Part.read(in) : null,
          new Place(in.varLong(), in.varLong(), in.varLong(), in.varLong()),
          in.flag());
    }

    private void write(ByteWriter out) {
      shared.write(out.text(name));
      out.flag(dates != null);
      if (dates != null) {
        dates.write(out);
      }
      out.varLong(place.afterUsn)
          .varLong(place.lastUsn)
          .varLong(place.firstSeconds)
          .varLong(place.lastSeconds)
          .flag(folded);
    }
  }

  /**
   * The older key of progress speaks for the base alone. So a release that knows no layers applies
   * their changes again from the journal, and the list is void once it has.
   */
  static LayerList decode(byte[] baseProgress, byte[] list) {
    Progress base = Progress.decode(baseProgress);
    ByteReader in = new ByteReader(list);
    return in.hasMore() && in.varLong() == base.usn()
        ? new LayerList(Progress.decode(in.bytes()), base.usn(), in.list(Item::read))
        : new LayerList(base, base.usn(), List.of());
  }

  /** A copy of a store need not have its folded layers. */
  List<Item> presentIn(Path directory) {
    return layers.stream()
        .filter(item ->
            !item.folded
                || item.parts().stream()
                    .allMatch(part -> directory.resolve(part.file).toFile().length() == part.bytes))
        .toList();
  }

  void save(KeyValueBatch batch) {
    batch.put(
        Family.META, Keys.Meta.PROGRESS.key(), new Progress(baseUsn, progress.entries()).encode());
    ByteWriter out =
        new ByteWriter().varLong(baseUsn).bytes(progress.encode()).list(layers, Item::write);
    batch.put(Family.META, Keys.Meta.LAYERS.key(), out.toArray());
  }
}
