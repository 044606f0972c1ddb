package dev.ratchet.archive.follow;

import dev.ratchet.archive.folder.ArchiveFolder;
import dev.ratchet.archive.folder.Base;
import dev.ratchet.archive.folder.Encryption;
import dev.ratchet.archive.folder.Start;
import dev.ratchet.archive.wire.Source;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a folder in step with the cluster. One server is enough while it hears every site.
 * Otherwise each site is read, on a thread of its own, so that none waits for a dead line.
 */
public final class Archiver {
  private static final Duration PERIOD = Duration.ofMillis(800);

  /** The other sites are read once no server has heard them all for this long. */
  private static final Duration LEAD = Duration.ofSeconds(2);

  /** A server that has the next changes may only be restarting. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration BEHIND = Duration.ofSeconds(5);
  private static final Duration RETRY = Duration.ofSeconds(2);
  private static final Duration LAST_TURN = Duration.ofSeconds(2);

  /** How often it takes a backup, and how far back a moment can be restored. */
  public record Terms(Duration backupEvery, Duration keep) {}

  /** A site's last turn, and since when its turns have ended so. */
  private record Outcome(SiteReader.Turn turn, long sinceNanos) {}

  private final Servers servers;
  private final ArchiveFolder folder;
  private final Recording recording;
  private final Backups backups;
  private final Witness witness;
  private final Consumer<String> log;
  private final Set<String> readSites = new HashSet<>();
  private final Map<String, Outcome> outcomes = new ConcurrentHashMap<>();
  private final List<Thread> readers = new ArrayList<>();
  private final CountDownLatch stop = new CountDownLatch(1);
  private volatile List<Source> sources = List.of();
  private volatile String leader = "";
  private volatile long ledNanos = System.nanoTime() - LEAD.toNanos();
  private volatile long backlogNanos = System.nanoTime() - PATIENCE.toNanos();
  private volatile String backupTrouble = "";
  private volatile String trouble = "";
  private volatile @Nullable RuntimeException failure;

  /** The last line whose being in step the cluster has heard of. */
  private volatile long reportedLine = -1;

  private String keyTrouble = "";
  private boolean toldOfLoss;
  private long inStepMillis;
  private long inStepNanos = System.nanoTime();
  private boolean advances;
  private String said = "";
  private long saidNanos;

  public Archiver(Servers servers, ArchiveFolder folder, Terms terms, Consumer<String> log)
      throws IOException {
    this.servers = servers;
    this.folder = folder;
    this.log = log;
    recording = new Recording(folder);
    backups = new Backups(servers, folder, recording, terms);
    witness = new Witness(servers, recording);
    inStepMillis = recording.inStepMillis();
    servers.cluster().ifPresent(this::requireOwn);
    recording.followKey();
  }

  private void requireOwn(String cluster) {
    if (recording.started() instanceof Recording.Started last
        && !last.start().cluster().equals(cluster)) {
      throw new IllegalArgumentException(
          "the folder is the archive of another cluster (" + last.start().cluster() + ")");
    }
  }

  /** Returns after {@link #stop}, and throws if the folder cannot be written. */
  public void run() throws IOException, InterruptedException {
    repeat("archive-watch", PERIOD, this::watch);
    repeat("archive-witness", PERIOD, this::testify);
    repeat("archive-key", PERIOD, this::rereadKey);
    repeat("archive-backup", PERIOD, this::backUp);
    while (!stop.await(PERIOD.toMillis(), TimeUnit.MILLISECONDS)) {
      recording.seal();
      tell();
    }
    if (failure != null) {
      throw failure;
    }
    long deadline = System.nanoTime() + LAST_TURN.toNanos();
    for (Thread reader : readers()) {
      reader.join(Duration.ofNanos(deadline - System.nanoTime()));
    }
    recording.seal();
  }

  /** Has it fetch what is saved by now, and end. Any thread. */
  public void stop() {
    stop.countDown();
  }

  /** The step is taken once more after {@link #stop}. */
  private Thread repeat(String name, Duration pause, Runnable step) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(() -> {
          try {
            step.run();
            for (boolean last = false; !last; ) {
              last = stop.await(pause.toMillis(), TimeUnit.MILLISECONDS);
              step.run();
            }
          } catch (InterruptedException e) {
            stop();
          } catch (RuntimeException e) {
            failure = e;
            stop();
          }
        });
  }

  /** Learns of the servers, reports to them, and begins anew where no server can go on. */
  private void watch() {
    if (stop.getCount() == 0) {
      return;
    }
    try {
      if (recording.started() == null || !recording.flaw().isEmpty()) {
        beginAnew(
            recording.flaw().isEmpty() ? Start.Cause.NEW_TIMELINE : Start.Cause.GAP,
            recording.flaw(),
            urls());
      } else if (deadEnd() instanceof SiteReader.Turn end) {
        List<String> url = List.of(end.server().url());
        switch (end.result()) {
          case OTHER_TIMELINE ->
              beginAnew(Start.Cause.NEW_TIMELINE, "the directory was restored or reopened", url);
          case LOSS -> {
            if (recording.dropLostRecords(ask(url, Standing.Question.about(List.of(), true)))) {
              outcomes.clear();
            } else {
              beginAnew(Start.Cause.LOSS, "the servers lack some of its changes", url);
            }
          }
          default ->
              beginAnew(
                  Start.Cause.GAP, "no server in reach has the next changes in its journal", url);
        }
      }
      Start start = Objects.requireNonNull(recording.started()).start();
      long reached = recording.isRestorable() ? recording.inStepMillis() : 0;
      long backedUp =
          recording.base() instanceof Base last && last.millis() <= reached ? last.millis() : 0;
      sources =
          ask(
                  urls(),
                  new Standing.Question(
                      List.of(), false, start.timeline(), reached, start.gapMillis(), backedUp))
              .servers();
      reportedLine = reached > 0 ? recording.line() : -1;
      trouble = "";
    } catch (IOException e) {
      trouble = String.valueOf(e.getMessage());
    }
    sources.forEach(server -> read(server.site()));
  }

  /** While a server hears every site, any that waits at its gate can reach a running one. */
  private void testify() {
    boolean ofLoss = stop.getCount() > 0 && isOver(ledNanos, LEAD) && witness.turn(urls());
    if (ofLoss && !toldOfLoss) {
      log.accept(
          "Servers are starting without saved writes that the archive has. See: ratchet status");
    }
    toldOfLoss = ofLoss;
  }

  /** A lasting obstacle, if no site can be read and none has a backlog that may remove it. */
  private SiteReader.@Nullable Turn deadEnd() {
    if (outcomes.values().stream().anyMatch(each -> each.turn.result().isGood())) {
      return null;
    }
    return outcomes.values().stream()
        .filter(each ->
            switch (each.turn.result()) {
              case OTHER_TIMELINE -> true;
              case BLOCKED, LOSS ->
                  isOver(each.sinceNanos, PATIENCE) && isOver(backlogNanos, PATIENCE);
              default -> false;
            })
        .map(Outcome::turn)
        .findAny()
        .orElse(null);
  }

  private void beginAnew(Start.Cause cause, String why, List<String> urls) throws IOException {
    long before = recording.inStepMillis();
    if (recording.beginAnew(cause, ask(urls, Standing.Question.about(List.of(), true)))) {
      log.accept("THE CLUSTER HAS LOST SAVED WRITES, which the archive still has.");
    }
    outcomes.clear();
    if (!why.isEmpty()) {
      log.accept(
          "Gap: %s. Moments after %s cannot be restored, up to the backup that it takes now."
              .formatted(why, Instant.ofEpochMilli(before)));
    }
  }

  private Standing ask(List<String> urls, Standing.Question question) throws IOException {
    List<String> troubles = new ArrayList<>();
    for (String url : urls) {
      try {
        Standing standing = servers.standing(url, question);
        requireOwn(standing.cluster());
        return standing;
      } catch (IOException e) {
        troubles.add(String.valueOf(e.getMessage()));
      }
    }
    throw new IOException(Wording.some(troubles));
  }

  /** Those that have just answered come first. */
  private List<String> urls() {
    Stream<Source> answering =
        outcomes.values().stream()
            .map(Outcome::turn)
            .sorted(Comparator.comparing(SiteReader.Turn::result).reversed())
            .map(SiteReader.Turn::server);
    return Stream.of(
            answering.map(Source::url),
            servers.contacts().stream(),
            sources.stream().map(Source::url))
        .flatMap(urls -> urls)
        .distinct()
        .toList();
  }

  private synchronized void read(String site) {
    if (readSites.add(site)) {
      SiteReader reader =
          new SiteReader(servers, recording, () -> backlogNanos = System.nanoTime());
      readers.add(repeat("archive-site", PERIOD.dividedBy(2), () -> turn(site, reader)));
    }
  }

  private synchronized List<Thread> readers() {
    return List.copyOf(readers);
  }

  private void turn(String site, SiteReader reader) {
    List<Source> there = sources.stream().filter(server -> server.site().equals(site)).toList();
    if (there.isEmpty() || (!leader.equals(site) && !isOver(ledNanos, LEAD))) {
      outcomes.remove(site);
      return;
    }
    long line = recording.line();
    SiteReader.Turn turn = reader.turn(there);
    if (line == recording.line()) {
      outcomes.merge(
          site,
          new Outcome(turn, System.nanoTime()),
          (old, now) ->
              old.turn.result() == turn.result() ? new Outcome(turn, old.sinceNanos) : now);
    }
    if (turn.result() == SiteReader.Result.HAS_EVERY_SITE) {
      leader = site;
      ledNanos = System.nanoTime();
    }
  }

  private void rereadKey() {
    try {
      if (stop.getCount() > 0 && folder.encryption() instanceof Encryption keys) {
        recording.encryptWith(keys.reread());
      }
      keyTrouble = "";
    } catch (IOException e) {
      String why = String.valueOf(e.getMessage());
      if (!why.equals(keyTrouble)) {
        log.accept(
            "It goes on with the public key that it has, since it can read no other: " + why);
      }
      keyTrouble = why;
    }
  }

  private void backUp() {
    if (sources.isEmpty() || !recording.flaw().isEmpty() || stop.getCount() == 0) {
      return;
    }
    try {
      backups
          .turn(sources)
          .ifPresent(taken ->
              log.accept(
                  "Took the backup %s (%s bytes)."
                      .formatted(taken.name(), Wording.number(taken.bytes()))));
      backupTrouble = "";
    } catch (IOException e) {
      String why = String.valueOf(e.getMessage());
      if (!why.equals(backupTrouble)) {
        log.accept("Cannot take a backup yet: " + why);
      }
      backupTrouble = why;
      LockSupport.parkNanos(RETRY.toNanos());
    }
  }

  /** Says so whenever it comes into step, falls behind, or stays behind for another reason. */
  private void tell() {
    long reached = recording.inStepMillis();
    Base base = recording.base();
    if (reached != inStepMillis) {
      inStepMillis = reached;
      inStepNanos = System.nanoTime();
      advances = recording.millis() - reached < BEHIND.toMillis();
    }
    advances &= !isOver(inStepNanos, BEHIND);
    if (advances
        && recording.isRestorable()
        && reportedLine == recording.line()
        && (base == null || base.millis() <= reached || said.equals("In step"))) {
      say("In step", "In step.");
    } else if (!advances && isOver(inStepNanos, BEHIND)) {
      String why = obstacles();
      String since = reached == 0 ? "" : ", since " + Instant.ofEpochMilli(reached);
      if (!said.startsWith("Behind") || isOver(saidNanos, BEHIND)) {
        say("Behind: " + why, "Behind" + since + ": " + why + ".");
      }
    } else if (!recording.isRestorable()) {
      said = said.equals("In step") ? "" : said;
    }
  }

  private void say(String state, String line) {
    if (!said.equals(state)) {
      said = state;
      saidNanos = System.nanoTime();
      log.accept(line);
    }
  }

  private String obstacles() {
    List<String> found =
        new TreeMap<>(outcomes)
            .entrySet().stream()
                .filter(each -> !each.getValue().turn.result().isGood())
                .map(each ->
                    "the site "
                        + each.getKey()
                        + switch (each.getValue().turn.result()) {
                          case NO_ANSWER ->
                              " gives no answer (" + each.getValue().turn.trouble() + ")";
                          case BLOCKED -> " has the next changes in no journal";
                          default -> " lacks writes that the archive has";
                        })
                .toList();
    return !found.isEmpty()
        ? Wording.some(found)
        : trouble.isEmpty() ? "it is fetching a backlog" : trouble;
  }

  private static boolean isOver(long sinceNanos, Duration wait) {
    return System.nanoTime() - sinceNanos >= wait.toNanos();
  }
}
