package dev.ratchet.transfer.file;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.peer.FileLink;
import dev.ratchet.replication.port.Intake;
import dev.ratchet.transfer.storage.StagingRoom;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One attempt at fetching some files. It goes on from whatever their paths hold. One thread writes
 * what arrives, while another keeps syncing it, so that little is left to sync at the end and the
 * journal's syncs never wait behind much.
 */
public final class Download implements FileLink.End {
  private static final long SYNC_BYTES = 4 << 20;
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;
  private static final int READ_BYTES = 1 << 20;

  /** Whoever the files are for. */
  public interface Recipient {
    /**
     * The result is shown all of the file's bytes in order, each before it can be passed on. It
     * throws to have the file deleted.
     */
    FileLink.Sink checkOf(GrowingFile file);

    /** Comes on another thread, when so many of the file's bytes are checked and on the disk. */
    void synced(GrowingFile file, long bytes) throws IOException;
  }

  private final List<GrowingFile> files;
  private final boolean betweenSites;
  private final StagingRoom room;
  private final Recipient recipient;
  private CompletableFuture<Void> synced = CompletableFuture.completedFuture(null);
  private long unsyncedBytes;
  private volatile boolean awaitsSource;

  public Download(
      List<GrowingFile> files, boolean betweenSites, StagingRoom room, Recipient recipient) {
    this.files = files;
    this.betweenSites = betweenSites;
    this.room = room;
    this.recipient = recipient;
    files.forEach(file -> file.setGrowing(true));
  }

  /** Makes the folder, and deletes what it holds besides those files. */
  public static void keepOnly(Path folder, Collection<GrowingFile> files) throws IOException {
    DataDirectory.createPrivate(folder);
    Set<Path> kept = files.stream().map(file -> file.path).collect(Collectors.toSet());
    try (Stream<Path> found = Files.list(folder)) {
      for (Path stray : found.filter(path -> !kept.contains(path)).toList()) {
        Files.delete(stray);
      }
    }
  }

  /** Any thread. */
  public Intake intake() {
    return new Intake(files.stream().mapToLong(GrowingFile::written).sum(), awaitsSource);
  }

  /** Any thread. Ends the uploads that wait for these files. */
  public void withdraw() {
    files.forEach(file -> file.setGrowing(false));
  }

  /** Returns once every file is whole, checked and synced. */
  @Override
  public void use(FileLink link) throws IOException, InterruptedException {
    try (link;
        ExecutorService syncer =
            Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("fetch-sync").daemon().factory())) {
      request(link);
      receiveAll(link, syncer);
      synced.join();
    } finally {
      if (synced.isCompletedExceptionally()) {
        // After a failed sync, Linux keeps pages readable that it will never write.
        for (GrowingFile file : files) {
          delete(file);
        }
      }
    }
  }

  private void request(FileLink link) throws IOException, InterruptedException {
    List<FileRequest.Rest> wanted = new ArrayList<>();
    long lacking = 0;
    for (GrowingFile file : files) {
      if (file.path.toFile().length() > file.bytes
          || file.path.toFile().length() < file.written()) {
        delete(file);
      }
      long held = file.path.toFile().length();
      if (held < file.bytes) {
        wanted.add(new FileRequest.Rest(file.name, held));
        lacking += file.bytes - held;
      }
    }
    room.require(lacking);
    awaitsSource = true;
    link.send(new FileRequest(betweenSites, wanted).encode());
    if (betweenSites) {
      link.addLanes(lacking);
    }
    awaitsSource = false;
  }

  private void receiveAll(FileLink link, Executor syncer) throws IOException, InterruptedException {
    try {
      for (GrowingFile file : files) {
        if (file.bytes == 0 || file.written() < file.bytes) {
          receive(link, file, syncer);
        }
        sync(file, syncer);
      }
    } finally {
      awaitsSource = false;
      // A closed syncer would refuse the queued syncs, which would pass for a failure of the disk.
      synced.exceptionally(_ -> null).join();
    }
  }

  private void receive(FileLink link, GrowingFile file, Executor syncer)
      throws IOException, InterruptedException {
    FileLink.Sink check = checkOf(file);
    if (Files.exists(file.path) && checkHeldPart(file, check) == file.bytes) {
      return;
    }
    Files.createDirectories(file.path.getParent());
    try (FileChannel out =
        FileChannel.open(file.path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      out.position(file.written());
      while (file.written() < file.bytes) {
        awaitsSource = true;
        link.receivePiece(bytes -> {
          awaitsSource = false;
          if (bytes.remaining() > file.bytes - file.written()) {
            throw new IOException(file.name + " is longer than its source said");
          }
          unsyncedBytes += bytes.remaining();
          check.take(bytes.duplicate());
          while (bytes.hasRemaining()) {
            out.write(bytes);
          }
        });
        file.setWritten(out.position());
        if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
          synced.join();
        }
        if (unsyncedBytes >= SYNC_BYTES && synced.isDone() && file.written() < file.bytes) {
          sync(file, syncer);
        }
      }
    }
  }

  private FileLink.Sink checkOf(GrowingFile file) {
    FileLink.Sink check = recipient.checkOf(file);
    return bytes -> {
      try {
        check.take(bytes);
      } catch (IOException | RuntimeException damaged) {
        synced.join();
        delete(file);
        throw damaged;
      }
    };
  }

  /** Returns its length. */
  private static long checkHeldPart(GrowingFile file, FileLink.Sink check) throws IOException {
    try (FileChannel in = FileChannel.open(file.path)) {
      for (ByteBuffer bytes = ByteBuffer.allocate(READ_BYTES); in.read(bytes.clear()) > 0; ) {
        check.take(bytes.flip());
        file.setWritten(Math.max(file.written(), in.position()));
      }
      return in.position();
    }
  }

  private static void delete(GrowingFile file) throws IOException {
    file.setWritten(0);
    Files.deleteIfExists(file.path);
  }

  private void sync(GrowingFile file, Executor syncer) {
    unsyncedBytes = 0;
    room.require(0);
    long bytes = file.written();
    synced =
        synced.thenRunAsync(
            () -> {
              try (FileChannel channel = FileChannel.open(file.path)) {
                channel.force(true);
                recipient.synced(file, bytes);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            syncer);
  }
}
