package dev.ratchet.disk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.record.Batch;
import dev.ratchet.replication.record.PackedChanges;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * A file of packed blocks that are likely to be journaled together. It becomes a segment once the
 * head of each frame has been given its place and its USN, which takes a page of each.
 */
final class SegmentDraft {
  /** More than a frame's header and all of its batch that depends on its place. */
  private static final int HEAD_BYTES = 64;

  /** Synced at a time, so that a client's write never waits long for the disk. */
  private static final int STEP_BYTES = 512 << 10;

  private final Path file;
  private final List<PackedChanges> blocks;
  private final int[] ends;

  SegmentDraft(Path file, List<PackedChanges> blocks) {
    this.file = file;
    this.blocks = blocks;
    ends = new int[blocks.size()];
  }

  /** The USN and the time must only be about right, so that their numbers are as long. */
  void write(long afterUsn, long timeMillis) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      ByteWriter out = new ByteWriter(2 * STEP_BYTES);
      int written = 0;
      long usn = afterUsn;
      for (int i = 0; i < ends.length; i++) {
        Frames.write(
            new Batch(usn, timeMillis, blocks.get(i), List.of(), List.of(), null, null), 0, 0, out);
        usn += blocks.get(i).count();
        ends[i] = written + out.size();
        if (out.size() >= STEP_BYTES || i == ends.length - 1) {
          DurableFiles.write(channel, ByteBuffer.wrap(out.array(), 0, out.size()), written);
          channel.force(false);
          written = ends[i];
          out.clear();
        }
      }
    }
  }

  /**
   * Makes the file, durably, what appending the first of these batches at that offset of the
   * journal would write. Returns false if it cannot be.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean fit(List<Batch> batches, long offset) throws IOException {
    if (batches.size() < ends.length) {
      return false;
    }
    try (FileChannel channel = FileChannel.open(file, WRITE)) {
      ByteWriter out = new ByteWriter();
      for (int i = 0; i < ends.length; i++) {
        Batch batch = batches.get(i);
        Frames.write(batch, offset + start(i), 0, out.clear());
        if (batch.block() != blocks.get(i) || out.size() != ends[i] - start(i)) {
          return false;
        }
        ByteBuffer head = ByteBuffer.wrap(out.array(), 0, Math.min(HEAD_BYTES, out.size()));
        DurableFiles.write(channel, head, start(i));
      }
      channel.force(false);
      return true;
    }
  }

  Path file() {
    return file;
  }

  int frames() {
    return ends.length;
  }

  /** Where a frame starts, or with {@link #frames} where the last one ends. */
  int start(int frame) {
    return frame == 0 ? 0 : ends[frame - 1];
  }
}
