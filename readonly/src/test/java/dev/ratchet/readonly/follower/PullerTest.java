package dev.ratchet.readonly.follower;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.disk.Folder;
import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.LinkedEnds;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.replication.record.Position;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.transfer.storage.StagingRoom;
import dev.ratchet.write.Writer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PullerTest {
  private static final SessionToken START = new SessionToken(new RunId(1, 1), 0, 0);

  /** How far the source's monotonic clock is ahead of the follower's. */
  private static final long LEAD_NANOS = Duration.ofDays(1).toNanos();

  private final long beganNanos = System.nanoTime();
  private final SourceClock clock =
      new SourceClock(InstantSource.fixed(Instant.EPOCH.minus(Duration.ofDays(1))));
  private final FollowerHandle handle = new FollowerHandle(null, new Uplink(), clock, () -> true);
  private volatile long delayMillis;
  private volatile boolean guesses;

  /** The first poll's round trip bounds the error, however slow the machine is. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "false,true"})
  void aLateAnswerOrAGuessSetsTheTimeNeitherBackNorAhead(
      boolean onANewLink, boolean guessed, @TempDir Path place) throws Exception {
    try (ReadOnlyDirectory data = new ReadOnlyDirectory(place);
        Folder folder = data.stage();
        Copy copy = emptyCopy(folder);
        Writer writer = new Writer(copy.directory, handle, ReadAccess::secret);
        Security security = new Security(copy.directory, writer, handle, SiteHelp.NONE, null);
        LinkedEnds ends = new LinkedEnds(this::answer)) {
      Messages.Comparison level = new Messages.Comparison(START, List.of(), 0);
      Puller puller = puller(copy, data, security);
      Contact source = new Contact(ends.toSource, "", "", level);
      Puller.Pull pull = puller.new Pull(source, 0);
      long asked = clusterMillis();
      pull.next(PullerTest::poll);
      long errorMillis = clusterMillis() - asked + 10;

      delayMillis = errorMillis + 200;
      guesses = guessed;
      (onANewLink ? puller.new Pull(source, 0) : pull).next(PullerTest::poll);

      long before = clusterMillis();
      long shown = clock.millis();
      assertThat(shown).isBetween(before - errorMillis, clusterMillis());
    }
  }

  private long clusterMillis() {
    return NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
  }

  private byte[] answer(Link link, Call call, ByteReader request) {
    if (call != Call.POLL) {
      return new byte[0];
    }
    long now = System.nanoTime();
    long millis = NANOSECONDS.toMillis(now - beganNanos);
    long nanos = now + LEAD_NANOS;
    while (clusterMillis() < millis + delayMillis) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(10));
    }
    long told = guesses ? millis + Duration.ofDays(1).toMillis() : millis;
    return new Messages.News(
            START, List.of(), List.of(), List.of(), false, told, nanos, 0, guesses, new byte[0])
        .encode();
  }

  private static Messages.Poll poll(long usn) {
    return new Messages.Poll(usn, "", List.of());
  }

  private static Copy emptyCopy(Folder folder) throws Exception {
    BareCopies.load(folder);
    new Bookmark(new Position(START.run(), 0), List.of()).save(folder);
    return Copy.open(folder, StoreSettings.forMemory(0));
  }

  private Puller puller(Copy copy, ReadOnlyDirectory data, Security security) throws IOException {
    OwnPermit permit = new OwnPermit(copy.directory, new Credential.Label("clinic", 1), "", clock);
    FollowerGate gate =
        new FollowerGate(
            copy.folder.path(),
            "",
            new byte[1],
            _ -> true,
            clock,
            () -> Duration.ofDays(3),
            permit::holds);
    return new Puller(
        copy,
        gate,
        permit,
        new Vault(data.file("passwords")),
        new Uplink(),
        clock,
        new StagingRoom(() -> Long.MAX_VALUE, 0),
        security.readOnlyAccounts().guesses(),
        new SessionPoints(new Uplink(), copy.mark));
  }
}
