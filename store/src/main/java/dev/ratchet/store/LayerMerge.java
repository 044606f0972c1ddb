package dev.ratchet.store;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.LayerHead;
import dev.ratchet.state.Arrival;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.store.layer.LayerWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes levels as one layer. Rows are merged by the conflict rules. A live entry keeps even its
 * stale keys, so a merge takes away nothing that a search in progress may need.
 */
final class LayerMerge {
  /** Rows and keys between two rests. */
  private static final int SPELL = 2048;

  private final List<? extends MergeSource> levels;
  private final BaseTables base;
  private final String name = LayerFolder.newName();
  private final long commonUsn;
  private final Strip strip;
  private final Runnable rest;
  private int steps;
  private long[] gone = {};

  /** Those of the gone entries that only a newer layer deletes. A receiver may skip that one. */
  private long[] keyless = {};

  private long latestWrite;
  private long latestArrival;

  /** It keeps every key, and does not rest. */
  LayerMerge(List<? extends MergeSource> levels, BaseTables base) {
    this(levels, -1, Strip.NONE, base, () -> {});
  }

  /** The entries whose last change is a delete up to {@code commonUsn} lose their keys. */
  LayerMerge(
      List<? extends MergeSource> levels,
      long commonUsn,
      Strip strip,
      BaseTables base,
      Runnable rest) {
    this.rest = rest;
    this.strip = strip;
    this.commonUsn = commonUsn;
    this.levels = levels;
    this.base = base;
  }

  LayerList.Item write(LayerHead head, LayerList.Place place, boolean folded) throws IOException {
    Path sharedFile = base.directory().resolve(name + LayerList.SUFFIX);
    Path datesFile = base.directory().resolve(name + ".dates" + LayerList.SUFFIX);
    try (LayerWriter shared = new LayerWriter(sharedFile);
        LayerWriter dates = folded || areOfOneMount(place) ? null : new LayerWriter(datesFile)) {
      writeRows(shared, dates);
      Set<String> sections = new TreeSet<>(levels.getFirst().sections());
      levels.forEach(level -> sections.retainAll(level.sections()));
      sections.forEach(section -> writeKeys(section, shared));
      ByteWriter out = new ByteWriter().varLong(latestWrite);
      head.write(out);
      return new LayerList.Item(
          name,
          finish(shared, sharedFile, out),
          dates == null ? null : finish(dates, datesFile, new ByteWriter().varLong(latestArrival)),
          place,
          folded);
    } catch (IOException | UncheckedIOException e) {
      Files.deleteIfExists(sharedFile);
      throw e;
    }
  }

  /** Their rows have no dates but the place's, and a read is spared a second file. */
  private boolean areOfOneMount(LayerList.Place place) {
    return place.afterUsn() < place.lastUsn()
        && levels.stream()
            .allMatch(level ->
                level instanceof Layer layer
                    && layer.isDatedAsOne()
                    && layer.item.place().equals(place));
  }

  private static LayerList.Part finish(LayerWriter writer, Path file, ByteWriter head)
      throws IOException {
    int crc = writer.finish(head.toArray());
    return new LayerList.Part(file.getFileName().toString(), Files.size(file), crc);
  }

  private void step() {
    base.requireOpen();
    if (++steps % SPELL == 0) {
      rest.run();
    }
  }

  private void writeRows(LayerWriter shared, @Nullable LayerWriter dates) {
    Ids deleted = new Ids();
    Ids deletedLater = new Ids();
    Strip.LaterStates states = strip.laterStates();
    for (KeyScan rows = Levels.rows(levels, 0); rows.next(); ) {
      step();
      long id = Keys.lastNumber(rows.key());
      byte[] whole = StateCodec.fold(rows.value());
      byte[] later = states.of(id);
      if (Strip.deletes(whole, later)) {
        deletedLater.add(id);
      }
      byte[] kept = Strip.without(whole, later);
      if (kept.length == 0) {
        continue;
      }
      Row row = Row.fragment(id, kept);
      shared.row(row.id(), Arrival.without(row));
      latestWrite = Math.max(latestWrite, row.modifiedSeconds());
      if (dates != null && row.usn() > 0) {
        dates.row(row.id(), Keys.join(Keys.number(row.usn()), Keys.number(row.arrivedSeconds())));
        latestArrival = Math.max(latestArrival, row.arrivedSeconds());
      }
      if (row.usn() <= commonUsn && StateCodec.isDeleted(row.bytes())) {
        deleted.add(row.id());
      }
    }
    // A mount may have brought a delete again that the base has cancelled.
    long[] undeleted = Levels.entries(levels, EntryEvent.UNDELETED);
    keyless = Ids.without(Ids.without(deletedLater.toArray(), undeleted), strip.undeletedLater());
    gone = Ids.without(deleted.addAll(keyless).sorted(), undeleted);
  }

  private void writeKeys(String section, LayerWriter out) {
    out.section(section);
    boolean followsRows = Sections.followsRows(section);
    Family family = Sections.familyOf(section);
    List<KeyScan> scans =
        levels.stream()
            .flatMap(level -> Stream.ofNullable(level.keys(section, Database.NONE, 0)))
            .collect(Collectors.toCollection(ArrayList::new));
    if (section.equals(Sections.EVENTS)) {
      scans.add(KeyScan.ofPostings(Sections.withoutNumber(EntryEvent.KEYLESS.term()), keyless));
    }
    for (KeyScan keys = MergedScan.of(family, scans); keys.next(); ) {
      step();
      byte[] key = keys.key();
      byte[] value = keys.value();
      if (Sections.isDerived(section, key)) {
        continue;
      }
      if (value.length > 0 && !(family == Family.NAMES && Keys.isNamedMember(key))) {
        long[] kept = Ids.without(Ids.decode(value), gone);
        if (kept.length > 0) {
          out.key(key, Sections.filtered(section, key.length), Ids.encode(kept));
        }
      } else if (!followsRows || !Ids.contains(gone, Keys.lastNumber(key))) {
        out.key(key, Sections.filtered(section, key.length), value);
      }
    }
  }
}
