package dev.ratchet.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.state.StateCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Some levels, read as one and without the base. */
public final class Levels {
  /** More are quicker to compare with a list of all parents. */
  private static final int MANY_IDS = 4096;

  /** A seek costs about as much as passing so many keys. */
  private static final int KEYS_A_SEEK = 128;

  final List<? extends Level> all;
  final Sections layout;

  Levels(List<? extends Level> all, Sections layout) {
    this.all = all;
    this.layout = layout;
  }

  public static Levels of(List<Layer> layers, Sections layout) {
    return new Levels(layers, layout);
  }

  Levels and(List<Layer> more) {
    return more.isEmpty()
        ? this
        : new Levels(Stream.<Level>concat(all.stream(), more.stream()).toList(), layout);
  }

  public Levels only(Layer layer) {
    return only(List.of(layer));
  }

  public Levels only(List<Layer> layers) {
    return new Levels(layers, layout);
  }

  public Levels without(List<Layer> layers) {
    return new Levels(all.stream().filter(level -> !layers.contains(level)).toList(), layout);
  }

  /** Gives each by itself. */
  public void forEach(Consumer<Levels> action) {
    all.forEach(level -> action.accept(new Levels(List.of(level), layout)));
  }

  private Stream<Layer> layers() {
    return all.stream().filter(Layer.class::isInstance).map(Layer.class::cast);
  }

  /** How many of the layers date each row by itself. */
  public long datedLayers() {
    return layers().filter(layer -> !layer.isDatedAsOne()).count();
  }

  public long layerBytes() {
    return layers().mapToLong(Layer::bytes).sum();
  }

  /** These stay readable when the store has merged or folded them. */
  public HeldLayers holdLargerThan(long bytes) {
    List<Layer> large = layers().filter(layer -> layer.bytes() > bytes).toList();
    large.forEach(Layer::retain);
    return new HeldLayers(large);
  }

  /** The largest layer, if there is any, as a sample of all. */
  public Levels largest() {
    return only(layers().max(Comparator.comparingLong(Layer::bytes)).stream().toList());
  }

  /** Those that the fold under way, if any, leaves above the base. */
  public Levels notFolding() {
    return new Levels(
        all.stream().filter(level -> !(level instanceof Layer layer && layer.isFolding())).toList(),
        layout);
  }

  /** Those with a change at or after a USN. */
  public Levels since(long usn) {
    return new Levels(all.stream().filter(level -> level.lastUsn() >= usn).toList(), layout);
  }

  /** Those with a row of any of these entries. It reads no page. */
  Levels holding(long[] ids) {
    return new Levels(all.stream().filter(level -> holdsAny(level, ids)).toList(), layout);
  }

  private static boolean holdsAny(Level level, long[] ids) {
    for (long id : ids) {
      if (level.holds(id)) {
        return true;
      }
    }
    return false;
  }

  /** Where the last layer ends, or 0. The memory tables after it have lost no key. */
  public long lastSealedUsn() {
    long usn = 0;
    for (Level level : all) {
      usn = level instanceof Layer ? Math.max(usn, level.lastUsn()) : usn;
    }
    return usn;
  }

  public boolean holds(long id) {
    for (Level level : all) {
      if (level.holds(id)) {
        return true;
      }
    }
    return false;
  }

  /** Those of the IDs that a name in them may have as its parent. */
  public long[] parentsAmong(long[] ids) {
    Ids found = new Ids();
    for (Level level : all) {
      if (ids.length < MANY_IDS) {
        Arrays.stream(ids).filter(level::hasParent).forEach(found::add);
      } else {
        for (KeyScan each = level.keys(Sections.PARENTS, Database.NONE, 0);
            each != null && each.next(); ) {
          found.add(Keys.lastNumber(each.key()));
        }
      }
    }
    long[] parents = found.sorted();
    return Arrays.stream(ids).filter(id -> Ids.contains(parents, id)).toArray();
  }

  /** Whether each has the keys of that section for all its rows. */
  public boolean allHave(String section) {
    return all.stream()
        .allMatch(level ->
            level.sections().contains(section)
                || (level instanceof MemoryTable table && table.isEmpty()));
  }

  /** Joins to {@code below} what they have under a key of the entries or of the names. */
  byte[] get(Family family, byte[] key, byte[] below) {
    byte[] value = below;
    long number = Keys.numberAt(key, 0);
    for (Level level : all) {
      if (family == Family.ENTRIES) {
        value = family.join(key, value, level.row(number));
      } else if (level.keys(Sections.NAMES, key, key.length) instanceof KeyScan scan
          && scan.next()
          && Arrays.equals(scan.key(), key)) {
        value = family.join(key, value, scan.value());
      }
    }
    return value;
  }

  static KeyScan rows(List<? extends MergeSource> levels, long fromId) {
    return MergedScan.of(Family.ENTRIES, levels.stream().map(level -> level.rows(fromId)).toList());
  }

  /** At least the names from this one on that share its first eight bytes. */
  KeyScan names(byte[] from) {
    List<KeyScan> scans = new ArrayList<>(0);
    for (Level level : all) {
      if (level.hasParent(Keys.numberAt(from, 0))
          && level.keys(Sections.NAMES, from, 0) instanceof KeyScan scan) {
        scans.add(scan);
      }
    }
    return MergedScan.of(Family.NAMES, scans);
  }

  /** At least the keys in [from, to). */
  KeyScan keys(Family family, byte[] from, byte[] to) {
    return switch (family) {
      case META -> MergedScan.of(family, List.of());
      case ENTRIES -> rows(all, Keys.numberAt(Arrays.copyOf(from, Long.BYTES), 0));
      case NAMES ->
          MergedScan.of(
              family,
              all.stream()
                  .flatMap(level -> Stream.ofNullable(level.keys(Sections.NAMES, from, 0)))
                  .toList());
      case INDEX -> indexKeys(from, to, false);
    };
  }

  /** With {@code ofTerm}, only the postings of the term in {@code from} are sure to come. */
  KeyScan indexKeys(byte[] from, byte[] to, boolean ofTerm) {
    int first = Keys.indexOf(Arrays.copyOf(from, Keys.INDEX_NUMBER_BYTES));
    int last = Math.max(first, Keys.indexOf(Arrays.copyOf(to, Keys.INDEX_NUMBER_BYTES)));
    List<KeyScan> scans = new ArrayList<>(0);
    layout
        .byNumber
        .subMap(first, true, last, to.length > Keys.INDEX_NUMBER_BYTES)
        .forEach((index, section) -> {
          byte[] start = index == first ? Sections.withoutNumber(from) : Database.NONE;
          int filtered =
              first == last
                  ? Sections.filtered(section, start, Sections.withoutNumber(to), ofTerm)
                  : 0;
          for (Level level : all) {
            if (level.keys(section, start, filtered) instanceof KeyScan scan) {
              scans.add(scan.under(Keys.index(index)));
            }
          }
        });
    return MergedScan.of(Family.INDEX, scans);
  }

  /** The highest key of one index below {@code to}, if that is above {@code floor}. */
  byte[] lastIndexKey(byte[] floor, byte[] to) {
    byte[] last = floor;
    if (layout.byNumber.get(Keys.indexOf(to)) instanceof String section) {
      for (Level level : all) {
        if (level.lastBefore(section, Sections.withoutNumber(to)) instanceof byte[] found) {
          byte[] key = Keys.join(Keys.index(Keys.indexOf(to)), found);
          last = Arrays.compareUnsigned(key, last) > 0 ? key : last;
        }
      }
    }
    return last;
  }

  /** Visits the keys in [from, to). */
  public void scan(Family family, byte[] from, byte[] to, KeyValue.Visitor visitor) {
    new OverlaidScan(family, keys(family, from, to), to, visitor).finish();
  }

  /** Visits the rows, whose keys are the entries' IDs. */
  public void scanRows(KeyValue.Visitor visitor) {
    scan(Family.ENTRIES, Keys.number(0), Keys.number(-1), visitor);
  }

  /** The entries that an event befell, in order. */
  public long[] entries(EntryEvent event) {
    return entries(all, event);
  }

  static long[] entries(List<? extends MergeSource> levels, EntryEvent event) {
    Ids ids = new Ids();
    levels.forEach(level -> scanEvents(level, event, 0, id -> ids.add(id).size() > 0));
    return ids.sorted();
  }

  /** The same in lists of a bounded length. Each is in order, but they may overlap. */
  public void entries(EntryEvent event, int length, Consumer<long[]> lists) {
    Ids ids = new Ids();
    for (Level level : all) {
      scanEvents(
          level,
          event,
          0,
          id -> {
            if (ids.add(id).size() == length) {
              lists.accept(ids.sorted());
              ids.clear();
            }
            return true;
          });
    }
    if (ids.size() > 0) {
      lists.accept(ids.sorted());
    }
  }

  /** Those of the ascending IDs that any of the events befell. */
  public long[] among(long[] ids, EntryEvent... events) {
    Ids found = new Ids();
    for (Level level : all) {
      for (EntryEvent event : events) {
        for (int[] next = {0}; next[0] < ids.length; ) {
          int[] passed = {0};
          LongPredicate match =
              id -> {
                for (; next[0] < ids.length && ids[next[0]] <= id; next[0]++, passed[0] = 0) {
                  if (ids[next[0]] == id) {
                    found.add(id);
                  }
                }
                return next[0] < ids.length && ++passed[0] < KEYS_A_SEEK;
              };
          if (scanEvents(level, event, ids[next[0]], match)) {
            break;
          }
        }
      }
    }
    return found.sorted();
  }

  /** Those of the ascending IDs whose row in any level has an attribute with such a name. */
  public long[] having(long[] ids, Predicate<String> attribute) {
    Predicate<byte[]> spelt = name -> attribute.test(new String(name, UTF_8));
    Ids found = new Ids();
    for (Level level : all) {
      RowFinder finder = new RowFinder(level);
      for (int i = 0; i < ids.length; ) {
        if (!finder.moveTo(ids[i])) {
          int next = Arrays.binarySearch(ids, i, ids.length, finder.at());
          i = next < 0 ? ~next : next;
          continue;
        }
        if (finder.row().mayHave(spelt)
            && StateCodec.decode(finder.row().value()).attributes().stream()
                .anyMatch(held -> attribute.test(held.name()))) {
          found.add(ids[i]);
        }
        i++;
      }
    }
    return found.sorted();
  }

  /** Returns false if the visitor stopped it. */
  private static boolean scanEvents(
      MergeSource level, EntryEvent event, long fromId, LongPredicate visitor) {
    byte[] from = Sections.withoutNumber(event.key(fromId));
    for (KeyScan each = level.keys(Sections.EVENTS, from, 0); each != null && each.next(); ) {
      byte[] key = each.key();
      if (key[0] != from[0]) {
        break;
      } else if (!visitor.test(Keys.lastNumber(key))) {
        return false;
      }
    }
    return true;
  }

  /** Adds at least the entries that reach both bounds; false if the list passes {@code max}. */
  public boolean changedSince(long usn, long seconds, Ids ids, int max) {
    return all.stream().allMatch(level -> level.changedSince(usn, seconds, ids, max));
  }

  /** The entries with such a value that has yet to enter the substring index of that number. */
  public Ids waitingForPieces(int index, Predicate<byte[]> test) {
    Ids ids = new Ids();
    for (Level level : all) {
      if (level instanceof MemoryTable table) {
        table.forEachValue(value -> {
          if (value.index() == index && test.test(value.value())) {
            ids.add(value.id());
          }
        });
      }
    }
    return ids;
  }
}
