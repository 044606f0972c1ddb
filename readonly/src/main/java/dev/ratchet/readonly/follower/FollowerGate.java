package dev.ratchet.readonly.follower;

import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.readonly.link.Permit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Whether clients may read a copy. One that may have been reverted or cloned must first catch up
 * with a source. Any other serves without one, for a limited time. None serves without a {@link
 * Permit}. Any thread may ask.
 */
final class FollowerGate {
  private static final String FILE = "gate";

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
    if (ReadOnlyDirectory.load(copy.resolve(FILE)).orElse(null) instanceof ByteReader in) {
      boolean same = continues.test(in.bytes());
      same &= in.text().equals(place);
      caughtUpMillis = in.varLong();
      clock.resume(in.signedVarLong());
      // A clock that is set back further could make an old copy look fresh.
      suspect = !same || clock.millis() < caughtUpMillis - Permit.CLOCK_SLACK.toMillis();
    }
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
