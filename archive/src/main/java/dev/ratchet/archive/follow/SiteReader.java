package dev.ratchet.archive.follow;

import dev.ratchet.archive.wire.News;
import dev.ratchet.archive.wire.Source;
import dev.ratchet.model.RunId;
import dev.ratchet.platform.Wording;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.log.Stretch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads the journal of one server of a site, and moves on to another when that fails. */
public final class SiteReader {
  /** How a turn ended. The later a constant, the more it says about the site. */
  public enum Result {
    NO_ANSWER,
    /**
     * The journal lacks the next changes, which its server has trimmed or has mounted as layers.
     */
    BLOCKED,
    /** The server has heard every site, and still lacks changes that the archive has. */
    LOSS,
    OTHER_TIMELINE,
    HAS_ITS_SITE,
    HAS_EVERY_SITE;

    boolean isGood() {
      return compareTo(HAS_ITS_SITE) >= 0;
    }
  }

  /** {@code trouble} says why those of the site's servers that gave no answer did not. */
  public record Turn(Result result, Source server, String trouble) {}

  /** How far one run's journal has been read. */
  private static final class Place {
    RunId run = RunId.IMPORT;
    long usn;
    long line;

    /**
     * They let the server skip, and say if it lacks any. They are long, so they are seldom sent.
     */
    boolean sendsHeads = true;

    /**
     * What {@link Recording#taken} is, unless another server has given changes that this one may
     * lack.
     */
    long taken;
  }

  private final Servers servers;
  private final Recording recording;
  private final Runnable onBacklog;
  private final Map<String, Place> places = new HashMap<>();
  private String followed = "";

  /** {@code onBacklog} hears whenever new changes come and more are waiting. */
  public SiteReader(Servers servers, Recording recording, Runnable onBacklog) {
    this.servers = servers;
    this.recording = recording;
    this.onBacklog = onBacklog;
  }

  /** Reads all that the first server of the site that can has saved by now. */
  public Turn turn(List<Source> site) {
    places.keySet().retainAll(site.stream().map(Source::url).toList());
    List<Source> inOrder = new ArrayList<>(site);
    Collections.rotate(
        inOrder, -Math.max(0, site.stream().map(Source::url).toList().indexOf(followed)));
    List<Turn> turns = new ArrayList<>();
    for (Source server : inOrder) {
      try {
        turns.add(new Turn(read(server), server, ""));
      } catch (IOException e) {
        turns.add(new Turn(Result.NO_ANSWER, server, String.valueOf(e.getMessage())));
      }
      if (turns.getLast().result.isGood()) {
        followed = server.url();
        break;
      }
    }
    Turn best = Collections.max(turns, Comparator.comparing(Turn::result));
    List<String> troubles =
        turns.stream()
            .map(Turn::trouble)
            .filter(each -> !each.isEmpty())
            .distinct()
            .sorted()
            .toList();
    return new Turn(best.result, best.server, Wording.some(troubles));
  }

  private Result read(Source server) throws IOException {
    long line = recording.line();
    Timeline timeline = Objects.requireNonNull(recording.started()).start().timeline();
    Place place =
        places.compute(
            server.url(), (_, old) -> old == null || old.line != line ? new Place() : old);
    place.line = line;
    long taken = recording.taken();
    place.sendsHeads |= place.taken != taken;
    place.taken = taken;
    News.Goal goal = null;
    while (true) {
      long askedMillis = recording.millis();
      News news =
          servers.changes(
              server.url(),
              new News.Question(
                  place.run,
                  place.usn,
                  goal == null ? 0 : goal.usn(),
                  place.sendsHeads ? recording.heads() : List.of()));
      if (!news.timeline().equals(timeline)) {
        return Result.OTHER_TIMELINE;
      } else if (!news.run().equals(place.run)) {
        place.run = news.run();
        place.usn = 0;
        place.sendsHeads = true;
        goal = null;
        continue;
      }
      goal = Objects.requireNonNull(goal == null ? news.goal() : goal);
      if (goal.lacksSome() && goal.everySite()) {
        return Result.LOSS;
      }
      place.sendsHeads = goal.lacksSome();
      recording.hear(line, askedMillis, news.millis());
      if (!take(news, place)) {
        return Result.BLOCKED;
      } else if (place.usn >= goal.usn()) {
        recording.reached(line, server.site(), goal);
        return goal.everySite() ? Result.HAS_EVERY_SITE : Result.HAS_ITS_SITE;
      }
      onBacklog.run();
    }
  }

  private boolean take(News news, Place place) throws IOException {
    place.usn = news.afterUsn();
    for (Stretch stretch : news.stretches()) {
      int count = stretch.block().count();
      int fresh = count == 0 ? 0 : recording.take(place.line, stretch.block());
      place.taken += fresh;
      place.sendsHeads |= count == 0 || fresh < count;
      if (!recording.holds(stretch.absent())) {
        return false;
      }
      place.usn = stretch.lastUsn();
    }
    return true;
  }
}
