package dev.ratchet.readonly.follower;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.RunId;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.platform.Wording;
import dev.ratchet.readonly.link.Call;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.replication.record.Position;
import dev.ratchet.transfer.storage.StagingRoom;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds a source, takes its changes or a seed, and finds another when that fails. One thread. */
final class Following {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(2);
  private static final Duration PAUSE_AFTER_WASTED_SEED = Duration.ofMinutes(5);
  private static final Duration HOMEWARD_EVERY = Duration.ofSeconds(10);
  private static final Duration LONG_CALL = Duration.ofHours(1);

  /** The run that it works for. */
  interface Host {
    Messages.Poll pollAfter(long usn);

    boolean isEnding();

    void pause(Duration time);

    /** Ends the run. */
    void seeded(SeedFetch whole);

    void removed();
  }

  private final Host run;
  private final Contacts contacts;
  private final Uplink uplink;
  private final @Nullable Puller puller;
  private final Function<Messages.SeedOffer, SeedFetch> newFetch;
  private @Nullable SeedFetch fetch;
  private @Nullable String seedSource;

  /** Whether every source in reach has been asked for the changes that the copy lacks. */
  private boolean maySeed;

  private Duration pause = FIRST_PAUSE;
  private volatile String trouble = "";

  /** Without a {@code puller}, there is no copy yet. */
  Following(
      Host run,
      Contacts contacts,
      Uplink uplink,
      @Nullable Puller puller,
      Function<Messages.SeedOffer, SeedFetch> newFetch) {
    this.run = run;
    this.contacts = contacts;
    this.uplink = uplink;
    this.puller = puller;
    this.newFetch = newFetch;
  }

  /** Why it follows nobody, or the empty string. Any thread. */
  String trouble() {
    return trouble;
  }

  /** Returns when the run ends. It throws only for a fault of this server's own. */
  void run() {
    try {
      while (!run.isEnding()) {
        if (tryEach()) {
          pause = FIRST_PAUSE;
        } else if (!run.isEnding()) {
          if (puller != null) {
            puller.gate.passUnlessSuspect();
          }
          run.pause(pause);
          pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE));
        }
      }
    } finally {
      dropFetch();
    }
  }

  /** Says whether it followed any for a while. */
  private boolean tryEach() {
    SequencedMap<String, String> faults = new LinkedHashMap<>();
    boolean needsSeed = false;
    boolean followed = false;
    while (!run.isEnding() && next(faults.keySet()) instanceof String address) {
      long began = System.nanoTime();
      boolean blind = contacts.sources.areUnknown();
      try (Contact contact = contacts.with(address, heads())) {
        // The first peer in the configuration may be far away, and is the first of many.
        if (!blind) {
          use(contact);
        }
      } catch (IOException | MalformedException e) {
        faults.put(address, Failures.describe(e));
        Refused.Reason reason = e instanceof Refused refused ? refused.reason : null;
        needsSeed |= reason == Refused.Reason.NEEDS_SEED;
        if (reason == Refused.Reason.REMOVED || reason == Refused.Reason.REMOVED_UNCONFIRMED) {
          dropFetch();
          run.removed();
          if (reason == Refused.Reason.REMOVED_UNCONFIRMED && puller == null) {
            contacts.confirmErasure(address);
          }
        } else if (uplink.address().isPresent() && !run.isEnding()) {
          if (System.nanoTime() - began > LONGEST_PAUSE.toNanos()) {
            // What the others answered before that is out of date.
            faults.keySet().retainAll(Set.of(address));
            needsSeed = reason == Refused.Reason.NEEDS_SEED;
            followed = true;
          }
          LOG.log(Level.INFO, "left " + address + ": " + Failures.describe(e));
        }
      } catch (StagingRoom.NoRoomException e) {
        uplink.lost();
        awaitRoom(e);
        return false;
      } finally {
        uplink.lost();
        if (puller != null && !run.isEnding()) {
          puller.reviewPasswordsIfDue();
        }
      }
    }
    maySeed |= needsSeed;
    if (!followed && !run.isEnding()) {
      report(faults);
    }
    return followed;
  }

  /** Meanwhile it serves as if it were cut off. */
  private void awaitRoom(StagingRoom.NoRoomException lack) {
    boolean wasSeeding = fetch != null;
    dropFetch();
    String now = "its disk is too full to follow a source";
    if (!trouble.equals(now)) {
      LOG.log(Level.WARNING, now + ": " + lack.getMessage());
    }
    trouble = now;
    run.pause(wasSeeding ? PAUSE_AFTER_WASTED_SEED : Duration.ZERO);
  }

  private @Nullable String next(Set<String> tried) {
    return seedSource != null && !tried.contains(seedSource)
        ? seedSource
        : contacts.sources.next(tried).orElse(null);
  }

  private Collection<Position> heads() {
    return puller == null ? List.of() : puller.copy.mark.heads();
  }

  private void report(Map<String, String> faults) {
    List<String> each =
        faults.entrySet().stream()
            .map(it -> it.getKey() + " (" + it.getValue() + ")")
            .sorted()
            .toList();
    String now =
        each.isEmpty()
            ? "it knows no full server; set peers"
            : "it cannot follow " + Wording.some(each);
    if (!now.equals(trouble)) {
      LOG.log(Level.WARNING, now);
    }
    trouble = now;
  }

  private void use(Contact source) throws IOException {
    Messages.Comparison comparison = source.comparison();
    if (puller == null) {
      seed(source, 0, "it has no copy");
    } else if (comparison.lacking().isEmpty()) {
      follow(source, puller);
    } else if (isLostEverywhere(source)) {
      seed(source, comparison.now().usn(), "it holds changes that the cluster has lost");
    } else {
      throw new IOException("it lacks changes that this server has shown");
    }
  }

  /**
   * A site keeps all that it has given a follower, unless an operator has given those writes up.
   */
  private boolean isLostEverywhere(Contact source) throws IOException {
    Set<RunId> lost = new HashSet<>(source.comparison().lacking());
    contacts.compareElsewhere(source.site(), heads()).forEach(it -> lost.retainAll(it.lacking()));
    return !lost.isEmpty();
  }

  private void follow(Contact source, Puller from) throws IOException {
    Puller.Pull pull = from.new Pull(source, gateUsn(source, from.gate));
    Future<Boolean> homeAnswers = CompletableFuture.completedFuture(false);
    try {
      for (boolean first = true; !run.isEnding(); first = false) {
        contacts.requireUnblocked(source.address());
        boolean greeted = contacts.greetAgainIfDue(source);
        pull.next(run::pollAfter);
        if (!from.copy.fitsSchema() || from.copy.lacksTerms()) {
          pull.fallBehind();
          seed(source, pull.usn(), "the schema has changed which attributes are secret");
        } else if (first) {
          dropFetch();
          maySeed = false;
          trouble = "";
          LOG.log(Level.INFO, "following " + source.address());
        } else if (homeAnswers.isDone()) {
          if (homeAnswers.resultNow()) {
            throw new IOException("a nearer site answers again");
          }
          homeAnswers = askHome(source.site());
        }
        if ((first || greeted) && !run.isEnding() && !from.copy.mark.ofSixthFormat) {
          renewCopy(source, pull);
        }
      }
    } catch (Refused e) {
      if (e.reason != Refused.Reason.NEEDS_SEED || !maySeed) {
        throw e;
      }
      seed(source, 0, "no source keeps all the changes that it lacks");
    }
  }

  /**
   * All followers ask at about the same time, so one that has to wait goes on with its old copy.
   */
  private void renewCopy(Contact source, Puller.Pull pull) throws IOException {
    pull.fallBehind();
    try {
      seed(source, pull.usn(), "the cluster has a new format");
    } catch (Refused e) {
      if (e.reason != Refused.Reason.NOT_NOW) {
        throw e;
      }
      dropFetch();
      trouble = "";
    }
  }

  /** Never completes for the site that is followed by choice. */
  private Future<Boolean> askHome(String followed) {
    String home = contacts.sources.sites().getFirst();
    CompletableFuture<Boolean> answers = new CompletableFuture<>();
    if (!home.equals(followed)) {
      List<Position> heads = List.copyOf(heads());
      Thread.startVirtualThread(() -> {
        try {
          run.pause(HOMEWARD_EVERY);
          answers.complete(
              !run.isEnding() && contacts.compareWith(home, heads).lacking().isEmpty());
        } catch (IOException | RuntimeException e) {
          answers.complete(false);
        }
      });
    }
    return answers;
  }

  /** A suspect may have shown whatever any of its sites shows now. */
  private long gateUsn(Contact source, FollowerGate gate) throws IOException {
    long usn = source.comparison().now().usn();
    if (gate.isSuspect()) {
      for (Messages.Comparison other : contacts.compareElsewhere(source.site(), heads())) {
        ByteReader answer = source.link().call(Call.SESSION, other.now().encode(), LONG_CALL);
        usn = Math.max(usn, Messages.Covered.read(answer).by().usn());
      }
    }
    return usn;
  }

  private void seed(Contact source, long leastUsn, String reason) throws IOException {
    trouble = "copying the directory from " + source.address() + ", because " + reason;
    LOG.log(Level.INFO, trouble);
    Position begun = fetch == null ? new Position(RunId.IMPORT, 0) : fetch.offer.seed();
    byte[] wish = new Messages.SeedWish(begun, leastUsn).encode();
    var offer = Messages.SeedOffer.read(source.link().call(Call.SEED, wish, LONG_CALL));
    if (fetch == null || !offer.seed().equals(begun)) {
      dropFetch();
      fetch = newFetch.apply(offer);
    }
    seedSource = source.address();
    fetch.fetch(source.link());
    run.seeded(fetch);
  }

  private void dropFetch() {
    if (fetch != null) {
      fetch.close();
    }
    fetch = null;
    seedSource = null;
  }
}
