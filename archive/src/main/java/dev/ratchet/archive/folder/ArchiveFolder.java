package dev.ratchet.archive.folder;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DirectoryLock;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.transfer.backup.Output;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The folder of a running archive. Files are only added and removed, whole, and each is durable
 * before another relies on it. One thread adds pieces, and another may add backups.
 */
public final class ArchiveFolder implements Closeable {
  private final Path path;
  private volatile @Nullable Encryption encryption;
  private final int piecesToJoin;
  private final Closeable lock;
  private final List<Listing.PieceFile> unjoined = new ArrayList<>();
  private long last;
  private int lastChecksum;

  /** Each so many pieces are joined into one file. */
  public ArchiveFolder(Path path, @Nullable Encryption encryption, int piecesToJoin)
      throws IOException {
    this.path = path;
    this.encryption = encryption;
    this.piecesToJoin = piecesToJoin;
    DataDirectory.createPrivate(path);
    lock = DirectoryLock.forArchive(path);
    try (var partial =
        Files.newDirectoryStream(path, "[0-9]*.{changes,backup,end}.*" + Output.PARTIAL)) {
      for (Path file : partial) {
        Files.delete(file);
      }
    }
    last = list().last();
  }

  public Path path() {
    return path;
  }

  public Listing list() throws IOException {
    return Listing.of(path);
  }

  public @Nullable Encryption encryption() {
    return encryption;
  }

  /** For the files that are begun from now on. */
  public void encryptWith(Encryption next) {
    encryption = next;
  }

  /** The next piece follows this one, which is the last. */
  public void goOnFrom(StoredPiece stored) {
    lastChecksum = stored.checksum();
  }

  /** Returns the piece's number. After a failure, the folder must be opened anew. */
  public long add(Piece piece, List<PackedChanges> changes) throws IOException {
    if (piece.start() != null) {
      // A file can be read only from its beginning, and a backup must need no earlier piece.
      join();
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    if (!changes.isEmpty()) {
      byte[] plain = new ByteWriter().list(changes, PackedChanges::write).toArray();
      asStored(out -> out.write(plain)).writeTo(body);
    }
    byte[] bytes =
        StoredPiece.encode(last + 1, lastChecksum, piece, encryption != null, body.toByteArray());
    Listing.PieceFile file = new Listing.PieceFile(last + 1, last + 1);
    add(file.name(), out -> out.write(bytes));
    lastChecksum = StoredPiece.checksumOf(bytes);
    Files.createFile(path.resolve(Listing.nameOfEnd(++last)));
    Files.deleteIfExists(path.resolve(Listing.nameOfEnd(last - 1)));
    unjoined.add(file);
    if (unjoined.size() >= piecesToJoin) {
      join();
    }
    return last;
  }

  private void join() throws IOException {
    if (unjoined.size() < 2) {
      unjoined.clear();
      return;
    }
    add(
        new Listing.PieceFile(unjoined.getFirst().first(), last).name(),
        out -> {
          for (Listing.PieceFile part : unjoined) {
            Files.copy(path.resolve(part.name()), out);
          }
        });
    for (Listing.PieceFile part : unjoined) {
      Files.delete(path.resolve(part.name()));
    }
    unjoined.clear();
  }

  /** It counts only once a piece names it. */
  public Base addBackup(long start, long millis, Encryption.Content backup) throws IOException {
    String name = Base.name(start, millis);
    add(name, asStored(backup));
    return new Base(start, millis, Files.size(path.resolve(name)));
  }

  public void delete(Base base) throws IOException {
    Files.deleteIfExists(path.resolve(base.name()));
  }

  /** Deletes what no restore to that time or a later one needs. */
  public void dropBefore(long millis, long nowMillis) throws IOException {
    Listing listing = list();
    long kept =
        listing.bases().stream()
            // One with a wrong date is as old as those around it.
            .filter(base -> base.millis() <= nowMillis)
            .takeWhile(base -> base.millis() <= millis)
            .mapToLong(Base::start)
            .max()
            .orElse(0);
    for (Base base : listing.bases()) {
      if (base.start() < kept) {
        delete(base);
      }
    }
    for (Listing.PieceFile file : listing.files()) {
      if (file.last() < kept && !unjoined.contains(file)) {
        Files.delete(path.resolve(file.name()));
      }
    }
    for (long end : listing.ends()) {
      if (end < last) {
        Files.delete(path.resolve(Listing.nameOfEnd(end)));
      }
    }
  }

  private Encryption.Content asStored(Encryption.Content plain) throws IOException {
    return encryption == null ? plain : encryption.encrypted(plain);
  }

  private void add(String name, Encryption.Content content) throws IOException {
    Output.add(
        path.resolve(name),
        partial -> {
          try (OutputStream out = Files.newOutputStream(partial)) {
            content.writeTo(out);
          }
        });
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
