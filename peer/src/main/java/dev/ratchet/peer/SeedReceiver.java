package dev.ratchet.peer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.peer.SeedSource.SeedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The receiving end of a seed copy. A worker takes the frames, and a slow disk stops the reads. */
final class SeedReceiver {
  /**
   * A smaller copy stays in the page cache, for the server that is about to read it. A larger one
   * would only push itself out, at a third of the disk's speed.
   */
  static final long MAX_CACHED_BYTES = 1L << 30;

  private static final Duration PATIENCE = Duration.ofSeconds(SeedSender.PATIENCE_SECONDS);

  private final FrameQueue frames = new FrameQueue();
  private final Endpoint endpoint;
  private final Path staging;
  private final SeedProgress progress;
  private final long maxCachedBytes;
  private long receivedBytes;
  private long totalBytes;

  SeedReceiver(Endpoint endpoint, Path staging, SeedProgress progress, long maxCachedBytes) {
    this.maxCachedBytes = maxCachedBytes;
    this.endpoint = endpoint;
    this.staging = staging.toAbsolutePath().normalize();
    this.progress = progress;
  }

  /** Gives the number of bytes copied. */
  CompletableFuture<Long> fetch(String source, Greeting.Purpose purpose) {
    CompletableFuture<Long> copied = new CompletableFuture<>();
    Runnable receive =
        () -> {
          try {
            endpoint.dial(source, purpose, frames);
            copied.complete(copyFiles(source));
          } catch (IOException | RuntimeException | InterruptedException e) {
            copied.completeExceptionally(e);
          } finally {
            frames.close();
          }
        };
    if (!endpoint.work(receive)) {
      copied.completeExceptionally(new IOException("the run has ended"));
    }
    return copied;
  }

  private long copyFiles(String source) throws IOException, InterruptedException {
    List<SeedFile> files = manifest(source);
    long total = files.stream().mapToLong(SeedFile::length).sum();
    progress.sized(total);
    Files.createDirectories(staging);
    totalBytes = total;
    try (SeedWriter writer = new SeedWriter(endpoint::work, total <= maxCachedBytes)) {
      for (SeedFile file : files) {
        Consumer<ByteBuffer> check = progress.began(file.path(), file.length());
        writer.write(file, block -> fill(block, check));
      }
    }
    return total;
  }

  private void fill(ByteBuffer block, Consumer<ByteBuffer> check)
      throws IOException, InterruptedException {
    while (block.hasRemaining()) {
      ByteBuffer bytes = frames.peek(PATIENCE);
      int count = Math.min(block.remaining(), bytes.remaining());
      check.accept(bytes.slice(bytes.position(), count));
      block.put(bytes.slice(bytes.position(), count));
      if (!bytes.position(bytes.position() + count).hasRemaining()) {
        frames.drop();
      }
      receivedBytes += count;
      progress.copied(receivedBytes, totalBytes);
    }
  }

  private List<SeedFile> manifest(String source) throws IOException, InterruptedException {
    ByteReader in = new ByteReader(frames.take(PATIENCE));
    if (!in.flag()) {
      throw new IOException(source + " could not make a checkpoint: " + in.text());
    }
    List<SeedFile> files = in.list(this::readFile);
    for (SeedFile file : files) {
      if (!file.path().startsWith(staging)) {
        throw new IOException(source + " sent a file outside the directory: " + file.name());
      }
    }
    return files;
  }

  private SeedFile readFile(ByteReader in) {
    String name = in.text();
    return new SeedFile(name, staging.resolve(name).normalize(), in.varLong());
  }
}
