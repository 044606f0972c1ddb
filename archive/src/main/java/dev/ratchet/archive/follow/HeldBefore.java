package dev.ratchet.archive.follow;

import dev.ratchet.archive.wire.Heads;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What each server has held while it served, by its URL. The pieces say what has reached every
 * site. While that stands still, as when a site is away, the rest is kept in a file.
 */
final class HeldBefore {
  private final Recording recording;
  private final Path file;
  private final Map<String, Heads> shown = new HashMap<>();
  private long line;
  private List<Position> lastCommon;
  private byte[] saved = {};

  HeldBefore(Recording recording) {
    this.recording = recording;
    file = recording.path().resolve("witness.held");
    line = recording.line();
    lastCommon = recording.common();
    try {
      for (ByteReader in = new ByteReader(Files.readAllBytes(file)); in.hasMore(); ) {
        note(in.text(), in.list(Position::read));
      }
    } catch (IOException | MalformedException none) {
      shown.clear();
    }
  }

  /** What the archive has given up, or has lost in its own crash, does not count. */
  void note(String url, List<Position> held) {
    shown
        .computeIfAbsent(url, _ -> new Heads(List.of()))
        .raise(new Heads(recording.heads()).limit(held));
  }

  List<Position> of(String url) {
    Heads held = new Heads(recording.common());
    if (shown.get(url) instanceof Heads own) {
      held.raise(own.all());
    }
    return held.all();
  }

  /** Forgets all if the archive has begun anew. */
  void followLine() {
    if (line != recording.line()) {
      line = recording.line();
      shown.clear();
    }
  }

  void saveIfDue() {
    List<Position> common = recording.common();
    boolean standsStill = common.equals(lastCommon);
    lastCommon = common;
    if (!standsStill) {
      return;
    }
    Heads everywhere = new Heads(common);
    ByteWriter out = new ByteWriter();
    shown.forEach(
        (url, held) -> out.text(url).list(everywhere.lacking(held.all()), Position::write));
    if (!Arrays.equals(out.toArray(), saved)) {
      try {
        Path partial = Files.write(Path.of(file + ".partial"), out.toArray());
        Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        saved = out.toArray();
      } catch (IOException full) {
        // The next turn tries again, and the pieces report a folder that cannot be written.
      }
    }
  }
}
