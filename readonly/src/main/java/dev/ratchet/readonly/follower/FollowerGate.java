package dev.ratchet.readonly.follower;

import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.server.Permit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether clients may read a copy. One that may have been reverted or cloned must first catch up
 * with a source. Any other serves without one, for a limited time. None serves without a {@link
 * Permit}. Any thread may ask.
 */
final class FollowerGate {
  private static final String FILE = "gate";

  private record Saved(byte[] token, String place, long caughtUpMillis, long leadMillis) {}

  private final Path copy;
  private final String address;
  private final SourceClock clock;
  private final Supplier<Duration> limit;
  private final BooleanSupplier permitted;
  private final byte[] token;
  private final String place;
  private volatile boolean suspect = true;
  private volatile boolean passed;
  private volatile long caughtUpMillis;

  /**
   * @param continues whether no revert lies between a stored generation token and {@code token}
   */
  FollowerGate(
      Path copy,
      String address,
      byte[] token,
      Predicate<byte[]> continues,
      SourceClock clock,
      Supplier<Duration> limit,
      BooleanSupplier permitted)
      throws IOException {
    this.clock = clock;
    this.limit = limit;
    this.permitted = permitted;
    this.token = token;
    this.copy = copy;
    this.address = address;
    place = placeOf(copy);
    if (load(copy) instanceof Saved saved) {
      boolean same = continues.test(saved.token) && saved.place.equals(place);
      caughtUpMillis = saved.caughtUpMillis;
      clock.resume(saved.leadMillis);
      // A clock that is set back further could make an old copy look fresh.
      suspect = !same || clock.millis() < caughtUpMillis - Permit.CLOCK_SLACK.toMillis();
    }
  }

  /**
   * Opening a copy dates what it holds, and an early date hides that from polls. Unless the lead
   * was {@code justSaved}, the machine's clock may have been put right since, so the later counts.
   */
  static void resumeToOpen(SourceClock clock, Path copy, boolean justSaved) throws IOException {
    if (load(copy) instanceof Saved saved) {
      clock.resume(justSaved ? saved.leadMillis : Math.max(0, saved.leadMillis));
    }
  }

  private static @Nullable Saved load(Path copy) throws IOException {
    return ReadOnlyDirectory.load(copy.resolve(FILE))
        .map(in -> new Saved(in.bytes(), in.text(), in.varLong(), in.signedVarLong()))
        .orElse(null);
  }

  /** No tool can give a copy its original's inode and ctime. */
  private String placeOf(Path folder) throws IOException {
    Path marker = folder.resolve("original");
    if (!Files.exists(marker)) {
      Files.createFile(marker);
    }
    return address
        + " "
        + Files.getAttribute(marker, "unix:ino")
        + "@"
        + Files.getAttribute(marker, "unix:ctime");
  }

  boolean isSuspect() {
    return suspect;
  }

  boolean hasPassed() {
    return passed;
  }

  /** No source is in reach. */
  void passUnlessSuspect() {
    if (!suspect) {
      passed = true;
    }
  }

  /**
   * The copy has all that this server may ever have shown, and all that its source had just now.
   */
  void caughtUp() {
    if (!permitted.getAsBoolean()) {
      return;
    }
    caughtUpMillis = clock.millis();
    if (suspect) {
      suspect = false;
      save();
    }
    passed = true;
  }

  Duration sinceCaughtUp() {
    return Duration.ofMillis(caughtUpMillis == 0 ? 0 : clock.latestMillis() - caughtUpMillis);
  }

  boolean hasExpired() {
    return sinceCaughtUp().compareTo(limit.get()) > 0 || !permitted.getAsBoolean();
  }

  Duration limit() {
    return limit.get();
  }

  /** A new copy that has all of this one's changes is no more suspect than this one. */
  void handOverTo(Path next) throws IOException {
    save(next, placeOf(next));
  }

  void save() {
    save(copy, place);
  }

  private void save(Path folder, String itsPlace) {
    if (!suspect) {
      ByteWriter out = new ByteWriter().bytes(token).text(itsPlace).varLong(caughtUpMillis);
      ReadOnlyDirectory.save(folder.resolve(FILE), out.signedVarLong(clock.leadMillis()));
    }
  }
}
