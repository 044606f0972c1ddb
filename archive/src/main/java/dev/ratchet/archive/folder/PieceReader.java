package dev.ratchet.archive.folder;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads an archive's pieces in order, while its process may be adding and joining files. */
public final class PieceReader implements AutoCloseable {
  /** Some pieces cannot be read. The reader goes on after them. */
  public static final class Flaw extends IOException {
    private static final long serialVersionUID = 1L;

    private Flaw(String message) {
      super(message);
    }
  }

  private final Path folder;
  private final long last;
  private final NavigableMap<Long, Listing.PieceFile> files = new TreeMap<>();
  private Listing.PieceFile open = new Listing.PieceFile(0, 0);
  private @Nullable FileChannel channel;
  private @Nullable StoredPiece previous;
  private long wanted;

  public PieceReader(Listing listing, long first) {
    folder = listing.folder();
    last = listing.last();
    wanted = first;
    index(listing);
  }

  /** Of files that overlap, it keeps those that reach furthest. */
  private void index(Listing listing) {
    files.clear();
    for (Listing.PieceFile file : listing.files()) {
      if (files.isEmpty() || files.lastEntry().getValue().last() < file.last()) {
        files.put(file.first(), file);
      }
    }
  }

  public boolean hasNext() {
    return wanted <= last;
  }

  /** The number of the next piece. */
  public long wanted() {
    return wanted;
  }

  public StoredPiece next() throws IOException {
    StoredPiece before = previous;
    previous = null;
    long at = before != null && wanted <= open.last() ? before.end() : openNext();
    StoredPiece found;
    try {
      found = StoredPiece.read(Objects.requireNonNull(channel), at);
      while (found.number() < wanted) {
        found = StoredPiece.read(channel, found.end());
      }
      if (found.number() != wanted
          || (before != null && !found.piece().breaks() && found.previous() != before.checksum())) {
        throw new IOException("it does not follow the file before it");
      }
    } catch (IOException e) {
      wanted = open.last() + 1;
      throw damaged(e);
    }
    wanted++;
    previous = found;
    return found;
  }

  /** That of the piece that {@link #next} has just given. */
  public byte[] body() throws Flaw {
    try {
      return Objects.requireNonNull(previous).body(Objects.requireNonNull(channel));
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  private Flaw damaged(IOException cause) {
    return new Flaw(folder.resolve(open.name()) + " is damaged (" + cause.getMessage() + ")");
  }

  private long openNext() throws IOException {
    close();
    if (!tryToOpen()) {
      index(Listing.of(folder));
      if (!tryToOpen()) {
        long first = wanted;
        wanted = Objects.requireNonNullElse(files.higherKey(wanted), last + 1);
        throw new Flaw(
            folder.resolve(new Listing.PieceFile(first, wanted - 1).name()) + " is missing");
      }
    }
    return 0;
  }

  private boolean tryToOpen() throws IOException {
    Map.Entry<Long, Listing.PieceFile> floor = files.floorEntry(wanted);
    if (floor == null || floor.getValue().last() < wanted) {
      return false;
    }
    open = floor.getValue();
    try {
      channel = FileChannel.open(folder.resolve(open.name()));
      return true;
    } catch (NoSuchFileException joinedMeanwhile) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}
