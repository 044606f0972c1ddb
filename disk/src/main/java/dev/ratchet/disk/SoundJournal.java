package dev.ratchet.disk;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.Batch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** The part of a damaged journal that follows its last damage. It changes none of the files. */
final class SoundJournal {
  /** The whole frames between two places in a segment, and the USN before them. */
  private record Stretch(Segment segment, int start, int end, long afterUsn) {}

  private final Deque<Stretch> stretches = new ArrayDeque<>();
  private boolean lostStart;
  private boolean hasGap;
  private boolean torn;

  SoundJournal(Path directory) throws IOException {
    long start = 0;
    try {
      start = Segments.start(directory);
    } catch (DamagedException e) {
      lostStart = true;
    }
    TreeMap<Long, Segment> found = new TreeMap<>();
    for (String name :
        Files.isDirectory(directory) ? DurableFiles.names(directory) : List.<String>of()) {
      if (Segment.NAME.matcher(name).matches()) {
        Segment segment = Segment.named(directory, name);
        found.merge(segment.offset(), segment, Segment::packedOf);
      }
    }
    for (Segment segment : found.tailMap(start, true).descendingMap().values()) {
      if (!prepend(segment)) {
        break;
      }
    }
    hasGap = stretches.isEmpty() || (firstOffset() > start && !lostStart) || hasGap;
  }

  /** Returns whether all of the segment is sound, so that the one before it may be of use too. */
  private boolean prepend(Segment segment) throws IOException {
    boolean last = stretches.isEmpty();
    byte[] bytes = bytesOf(segment);
    Frames frames = new Frames(bytes, segment.offset());
    int start = 0;
    int end = 0;
    for (int at = 0; at < bytes.length; ) {
      if (frames.isWhole(at)) {
        start = at == end ? start : at;
        at = frames.end(at);
        end = at;
      } else if (last && at == end && !frames.wasSynced(at)) {
        break;
      } else {
        at++;
      }
    }
    if (last) {
      // Only a segment with a successor is packed or has an index.
      torn =
          !frames.isBlankFrom(end) || segment.savedBytes() > 0 || Files.exists(segment.indexFile());
    } else if (segment.offset() + end + segment.savedBytes() != firstOffset()) {
      hasGap = true;
      return false;
    }
    long afterUsn = start == 0 ? segment.afterUsn() : frames.batch(start).afterUsn();
    stretches.addFirst(new Stretch(segment, start, end, afterUsn));
    hasGap = start > 0;
    return !hasGap;
  }

  private static byte[] bytesOf(Segment segment) throws IOException {
    return DurableFiles.readAroundDamage(segment.file());
  }

  private long firstOffset() {
    return stretches.getFirst().segment.offset() + stretches.getFirst().start;
  }

  boolean isEmpty() {
    return stretches.isEmpty();
  }

  long afterUsn() {
    return stretches.getFirst().afterUsn;
  }

  /** Whether batches that were never trimmed are missing before this part. */
  boolean followsGap() {
    return hasGap;
  }

  /** Whether batches that were once durable may be missing after this part. */
  boolean mayBeCutShort() {
    return torn;
  }

  boolean isIntact() {
    return !(lostStart || hasGap || torn);
  }

  void replay(ToLongFunction<RunId> heads, Consumer<Batch> consumer) throws IOException {
    for (Stretch stretch : stretches) {
      if (!isWholeFile(stretch) || !stretch.segment.maxima().coveredBy(heads)) {
        Frames frames =
            stretch.segment.checked(bytesOf(stretch.segment), stretch.start, stretch.end);
        for (int at = stretch.start; at < stretch.end; at = frames.end(at)) {
          consumer.accept(frames.batch(at));
        }
      }
    }
  }

  /** Makes a new directory a journal that has only this part. */
  void copyTo(Path directory) throws IOException {
    Files.createDirectory(directory);
    for (Stretch stretch : stretches) {
      Segment from = stretch.segment;
      int savedBytes = stretch.equals(stretches.getLast()) ? 0 : from.savedBytes();
      Segment to =
          new Segment(directory, from.offset() + stretch.start, stretch.afterUsn, savedBytes);
      if (isWholeFile(stretch)) {
        from.linkInto(directory);
      } else {
        byte[] bytes = bytesOf(from);
        Frames frames = from.checked(bytes, stretch.start, stretch.end);
        for (int at = stretch.start; at < stretch.end; at = frames.end(at)) {
          frames.rebase(at, stretch.start);
        }
        Files.write(to.file(), Arrays.copyOfRange(bytes, stretch.start, stretch.end));
      }
    }
    Segments.saveStart(directory, firstOffset());
  }

  private boolean isWholeFile(Stretch stretch) {
    return stretch.start == 0 && !stretch.equals(stretches.getLast());
  }
}
