package dev.ratchet.store;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.LayerHead;
import dev.ratchet.state.Arrival;
import dev.ratchet.state.Row;
import dev.ratchet.store.layer.LayerFile;
import dev.ratchet.store.layer.Section;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sealed changes. The shared file follows from those changes alone, so any server can read it. The
 * files are opened at their first use, and stay until the last user has released the layer.
 */
public final class Layer implements Level {
  /** The open files, and the latest time in any row. */
  private record Open(
      LayerFile shared, @Nullable LayerFile dates, Set<String> sections, long latestSeconds) {
    void close() {
      shared.close();
      if (dates != null) {
        dates.close();
      }
    }
  }

  volatile LayerList.Item item;
  volatile boolean folding;

  private final LayerFolder folder;
  private final AtomicInteger users = new AtomicInteger(1);
  private final AtomicInteger offersEndingHere = new AtomicInteger();
  private final AtomicReference<@Nullable Open> open = new AtomicReference<>();
  private volatile long @Nullable [] parents;

  Layer(LayerFolder folder, LayerList.Item item) {
    this.folder = folder;
    this.item = item;
  }

  private Open open() {
    return open.get() instanceof Open files ? files : openFiles();
  }

  /** It takes no lock, since a request must not wait for a thread that runs in spare time. */
  private Open openFiles() {
    LayerFile shared = folder.open(item.shared());
    Open files;
    try {
      LayerFile dates =
          item.dates() instanceof LayerList.Part part && !isFolded() ? folder.open(part) : null;
      long latestSeconds = new ByteReader((dates == null ? shared : dates).head()).varLong();
      files = new Open(shared, dates, Set.copyOf(shared.sections()), latestSeconds);
    } catch (RuntimeException e) {
      shared.close();
      throw e;
    }
    if (open.compareAndExchange(null, files) instanceof Open first) {
      files.close();
      return first;
    }
    return files;
  }

  /** Spares the first reads that work. It takes up to a fifth of {@link #bytes} from the heap. */
  public void loadDirectories() {
    open().shared.loadDirectories();
    var _ = parents();
  }

  /** No merge joins it with later layers while an offer's receiver may ask for those alone. */
  public boolean endsAnOffer() {
    return offersEndingHere.get() > 0;
  }

  /** It ends an offer until the result is run, which must be done once. */
  public Runnable markAsEndOfOffer() {
    offersEndingHere.incrementAndGet();
    return offersEndingHere::decrementAndGet;
  }

  void retain() {
    users.incrementAndGet();
  }

  /**
   * Whoever makes a layer is its first user. Its files go with the last, while the store is open.
   */
  public void release() {
    if (users.decrementAndGet() == 0) {
      folder.discard(this);
    }
  }

  void closeFiles() {
    if (open.get() instanceof Open files) {
      files.close();
    }
  }

  public String name() {
    return item.name();
  }

  public Path file() {
    return folder.path(item.shared().file());
  }

  public long bytes() {
    return item.shared().bytes();
  }

  /** The CRC-32C of {@link #file}. */
  public int crc() {
    return item.shared().crc();
  }

  public LayerHead head() {
    ByteReader in = new ByteReader(open().shared.head());
    in.varLong();
    return LayerHead.read(in);
  }

  /** Says where it will lie, before it is mounted. */
  public void place(long afterUsn, long lastUsn, long seconds) {
    item =
        new LayerList.Item(
            name(),
            item.shared(),
            item.dates(),
            new LayerList.Place(afterUsn, lastUsn, seconds, seconds),
            false);
  }

  void markFolded() {
    item = new LayerList.Item(name(), item.shared(), item.dates(), item.place(), true);
  }

  /** Whether the fold under way has its changes, if perhaps in the layers that it replaced. */
  public boolean isFolding() {
    return folding;
  }

  public boolean isFolded() {
    return item.folded();
  }

  /** Whether all its rows have one USN, as those of another server's layer do. */
  public boolean isDatedAsOne() {
    return item.dates() == null;
  }

  /**
   * Whether its rows only point at changes that the base has. A merge would hide those from polls.
   */
  public boolean standsForOldLog() {
    return isDatedAsOne() && !isFolded() && afterUsn() == lastUsn();
  }

  public long afterUsn() {
    return item.place().afterUsn();
  }

  @Override
  public long lastUsn() {
    return item.place().lastUsn();
  }

  public long firstSeconds() {
    return item.place().firstSeconds();
  }

  public long lastSeconds() {
    return item.place().lastSeconds();
  }

  /** No row of it arrived later. */
  public long latestArrivalSeconds() {
    return Math.max(isDatedAsOne() ? lastSeconds() : 0, open().latestSeconds);
  }

  public long rowCount() {
    return open().shared.rows();
  }

  long[] everyNthId(long n) {
    Ids ids = new Ids();
    var rows = open().shared.rows(0);
    for (long passed = 0; rows.next(); passed++) {
      if (passed % n == 0) {
        ids.add(rows.id());
      }
    }
    return ids.toArray();
  }

  @Override
  public Set<String> sections() {
    return open().sections;
  }

  @Override
  public boolean holds(long id) {
    return open().shared.holds(id);
  }

  @Override
  public byte[] row(long id) {
    Open files = open();
    byte[] stored = files.shared.row(id, ReadLimit::requireRoomFor);
    if (stored == null) {
      return Database.NONE;
    }
    Row row = Row.fragment(id, stored);
    return row.usn() == 0
        ? row.bytes()
        : dated(row, files.dates == null ? null : files.dates.row(id));
  }

  private byte[] dated(Row row, byte @Nullable [] date) {
    return date == null
        ? Arrival.at(row, lastUsn(), lastSeconds())
        : Arrival.at(row, Keys.numberAt(date, 0), Keys.lastNumber(date));
  }

  @Override
  public KeyScan rows(long fromId) {
    Open files = open();
    var rows = files.shared.rows(fromId);
    // It has exactly the rows that have a USN.
    var dates = files.dates == null ? null : files.dates.rows(fromId);
    return new KeyScan() {
      private long datedId = -1;

      @Override
      public boolean next() {
        return rows.next();
      }

      @Override
      public byte[] key() {
        return Keys.number(rows.id());
      }

      @Override
      public boolean mayHave(Predicate<byte[]> attribute) {
        return rows.mayHave(attribute);
      }

      @Override
      public byte[] value() {
        Row row = Row.fragment(rows.id(), rows.row());
        if (row.usn() == 0) {
          return row.bytes();
        }
        while (dates != null && datedId < row.id() && dates.next()) {
          datedId = dates.id();
        }
        return dated(row, dates == null ? null : dates.row());
      }
    };
  }

  @Override
  public boolean hasParent(long number) {
    return Ids.contains(parents(), number);
  }

  private long[] parents() {
    long[] known = parents;
    if (known == null) {
      Ids found = new Ids();
      for (KeyScan scan = keys(Sections.PARENTS, Database.NONE, 0); scan != null && scan.next(); ) {
        found.add(Keys.lastNumber(scan.key()));
      }
      known = found.sorted();
      parents = known;
    }
    return known;
  }

  @Override
  public @Nullable KeyScan keys(String name, byte[] from, int filtered) {
    var section = open().shared.section(name);
    if (section == null || section.keys() == 0) {
      return null;
    }
    boolean derived = Sections.isDerived(name, from);
    if (filtered > 0) {
      byte[] start = derived ? TenureKeys.source(Arrays.copyOf(from, filtered)) : from;
      if (!section.mayHold(start, 0, filtered)) {
        return null;
      }
    }
    ReadLimit.requireDisk();
    return derived ? new TenureKeys(start -> stored(section, start), from) : stored(section, from);
  }

  private static KeyScan stored(Section section, byte[] from) {
    var keys = section.from(from);
    return new KeyScan() {
      @Override
      public boolean next() {
        return keys.next();
      }

      @Override
      public byte[] key() {
        return keys.key();
      }

      @Override
      public byte[] value() {
        return keys.value();
      }
    };
  }

  @Override
  public byte @Nullable [] lastBefore(String name, byte[] key) {
    var section = open().shared.section(name);
    if (section == null || section.keys() == 0) {
      return null;
    }
    ReadLimit.requireDisk();
    if (!Sections.isDerived(name, key)) {
      return section.lastBefore(key);
    }
    byte[] last = section.lastBefore(TenureKeys.source(key));
    return last == null ? null : TenureKeys.derive(key[0], last);
  }

  @Override
  public boolean changedSince(long usn, long seconds, Ids ids, int max) {
    if (lastUsn() < usn || latestArrivalSeconds() < seconds) {
      return ids.size() <= max;
    }
    LayerFile dates = open().dates;
    if (dates == null && rowCount() > max) {
      return false;
    }
    for (var rows = (dates == null ? open().shared : dates).rows(0);
        ids.size() <= max && rows.next(); ) {
      byte[] date = dates == null ? null : rows.row();
      if (date == null || (Keys.numberAt(date, 0) >= usn && Keys.lastNumber(date) >= seconds)) {
        ids.add(rows.id());
      }
    }
    return ids.size() <= max;
  }
}
