package dev.ratchet.peer;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ratchet.model.ByteReader;
import dev.ratchet.peer.SeedSource.SeedFile;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The receiving end of a seed copy. A worker writes the files, and a slow disk stops the reads. */
final class SeedReceiver implements Conversation {
  private static final int MAX_QUEUED_FRAMES = 32;

  final CompletableFuture<Long> copiedBytes = new CompletableFuture<>();

  private final Endpoint endpoint;
  private final Path staging;
  private final SeedProgress progress;

  // Guarded by this.
  private final Deque<Frame> frames = new ArrayDeque<>();
  private @Nullable Connection connection;
  private @Nullable String endCause;

  /**
   * A view taken on the event loop. The worker must not read through the Netty buffer: its slices
   * share one cursor with the buffer that the event loop is still filling.
   */
  private record Frame(ByteBuffer bytes, ByteBuf owner) implements AutoCloseable {
    @Override
    public void close() {
      owner.release();
    }
  }

  SeedReceiver(Endpoint endpoint, Path staging, SeedProgress progress) {
    this.endpoint = endpoint;
    this.staging = staging.toAbsolutePath().normalize();
    this.progress = progress;
  }

  @Override
  public synchronized void began(Connection opened, Greeting peer) {
    if (endpoint.work(() -> receive(opened))) {
      connection = opened;
    } else {
      opened.close();
    }
  }

  @Override
  public synchronized void frame(ByteBuf frame) {
    if (connection != null && endCause == null) {
      frames.add(new Frame(frame.nioBuffer(), frame.retain()));
      if (frames.size() >= MAX_QUEUED_FRAMES) {
        connection.channel().config().setAutoRead(false);
      }
      notifyAll();
    }
  }

  @Override
  public synchronized void ended(String cause) {
    endCause = cause;
    notifyAll();
    if (connection == null) {
      copiedBytes.completeExceptionally(new IOException(cause));
    }
  }

  private void receive(Connection from) {
    try {
      copiedBytes.complete(copyFiles(from));
    } catch (IOException | RuntimeException | InterruptedException e) {
      copiedBytes.completeExceptionally(e);
    } finally {
      from.close();
      synchronized (this) {
        endCause = "the copy is over";
        frames.forEach(Frame::close);
        frames.clear();
      }
    }
  }

  private long copyFiles(Connection from) throws IOException, InterruptedException {
    List<SeedFile> files = manifest(from);
    long total = files.stream().mapToLong(SeedFile::length).sum();
    Files.createDirectories(staging);
    long room = staging.toFile().getUsableSpace();
    if (total > room) {
      throw new IOException(
          "the copy needs %d MB and the disk has %d MB free".formatted(total >> 20, room >> 20));
    }
    long copied = 0;
    for (SeedFile file : files) {
      Files.createDirectories(file.path().getParent());
      try (FileChannel out = FileChannel.open(file.path(), CREATE_NEW, WRITE)) {
        for (long written = 0; written < file.length(); ) {
          try (Frame chunk = nextFrame(from)) {
            while (chunk.bytes().hasRemaining()) {
              written += out.write(chunk.bytes());
            }
          }
          progress.copied(copied + written, total);
        }
      }
      copied += file.length();
    }
    return total;
  }

  private List<SeedFile> manifest(Connection from) throws IOException, InterruptedException {
    ByteReader in;
    try (Frame frame = nextFrame(from)) {
      byte[] bytes = new byte[frame.bytes().remaining()];
      frame.bytes().get(bytes);
      in = new ByteReader(bytes);
    }
    if (!in.flag()) {
      throw new IOException(from.peer() + " could not make a checkpoint: " + in.text());
    }
    List<SeedFile> files = in.list(this::readFile);
    for (SeedFile file : files) {
      if (!file.path().startsWith(staging)) {
        throw new IOException(from.peer() + " sent a file outside the directory: " + file.name());
      }
    }
    return files;
  }

  private SeedFile readFile(ByteReader in) {
    String name = in.text();
    return new SeedFile(name, staging.resolve(name).normalize(), in.varLong());
  }

  private synchronized Frame nextFrame(Connection from) throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(SeedSender.PATIENCE_SECONDS);
    while (frames.isEmpty()) {
      long left = deadline - System.nanoTime();
      if (endCause != null || left <= 0) {
        throw new IOException(endCause != null ? endCause : from.peer() + " stopped sending");
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
    if (frames.size() <= MAX_QUEUED_FRAMES / 2) {
      from.channel().config().setAutoRead(true);
    }
    return frames.remove();
  }
}
