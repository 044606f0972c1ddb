package dev.ratchet.bench.probe;

import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.backlog.Backlog;
import dev.ratchet.bench.backlog.BacklogOutcome;
import dev.ratchet.bench.history.FinalState;
import dev.ratchet.bench.history.History;
import dev.ratchet.bench.history.IdSighting;
import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.history.Verdict;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.wire.ResponseView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Waits for the replicas to settle, reads them, and holds the history against what they hold. */
public final class FinalCheck {
  private static final Duration SETTLE_LIMIT = Duration.ofSeconds(60);

  private final Hospital hospital;
  private final History history;
  private final Set<Key> followed = new HashSet<>();
  private final Set<String> seenIds = new HashSet<>();
  private final Map<Key, Long> values = new HashMap<>();
  private final List<IdSighting> identities = Collections.synchronizedList(new ArrayList<>());
  private final @Nullable BacklogOutcome outcome;
  private final LongAdder users = new LongAdder();

  private FinalCheck(Hospital hospital, History recorded, @Nullable Backlog backlog) {
    this.hospital = hospital;
    outcome = backlog == null ? null : new BacklogOutcome(hospital, backlog);
    history = outcome == null ? recorded : outcome.withoutOverwritten(recorded);
    history.events().forEach(event -> followed.add(event.key()));
    history.identities().forEach(identity -> seenIds.add(identity.id()));
  }

  /**
   * Every server must settle. The directory is read whole {@code scans} times, and at least twice,
   * each time from other servers.
   */
  public static List<Verdict> run(LoadTarget target, History history, int scans) {
    return run(target, history, scans, null);
  }

  /**
   * The same, with one more verdict if a generated backlog came before the history, or between two
   * of its loads.
   */
  public static List<Verdict> run(
      LoadTarget target, History history, int scans, @Nullable Backlog backlog) {
    return run(target, history, scans, backlog, Scan.Kind.ONE_SEARCH);
  }

  public static List<Verdict> run(
      LoadTarget target, History history, int scans, @Nullable Backlog backlog, Scan.Kind kind) {
    List<LDAPURL> urls = target.servers().all();
    double settleSeconds = Settling.seconds(target.dialer(), urls, SETTLE_LIMIT);
    FinalCheck check = new FinalCheck(target.hospital(), history, backlog);
    int count = Math.clamp(scans, Math.min(2, urls.size()), urls.size());
    List<List<LDAPURL>> read =
        IntStream.range(0, count)
            .mapToObj(i -> urls.subList(i * urls.size() / count, (i + 1) * urls.size() / count))
            .toList();
    List<String> found =
        Parallel.map(
            read,
            2 * target.threads(),
            some ->
                Scan.digest(
                    target, some, kind, some.equals(read.getFirst()) ? check::note : _ -> {}));
    Map<String, String> digests = new LinkedHashMap<>();
    for (int i = 0; i < count; i++) {
      List<LDAPURL> some = read.get(i);
      boolean shared = kind == Scan.Kind.BY_UNIT && some.size() > 1;
      digests.put(some.getFirst() + (shared ? " to " + some.getLast() : ""), found.get(i));
    }
    long missingUsers = target.hospital().users() - check.users.sum();
    FinalState state =
        new FinalState(check.values, check.identities, missingUsers, digests, settleSeconds);
    List<Verdict> verdicts = new ArrayList<>(Verdict.onAll(check.history, state));
    if (check.outcome != null) {
      verdicts.add(check.outcome.verdict(check.followed));
    }
    return verdicts;
  }

  private void note(ResponseView entry) {
    String dn = entry.dn();
    long number = Entries.numberIn(dn);
    boolean isNew = false;
    if (number >= 0 && dn.endsWith(Entries.PEOPLE)) {
      users.increment();
      follow(Key.Kind.PASSWORD, number, Entries.numberIn(entry.values("description").getFirst()));
      for (String group : entry.values("memberOf")) {
        followCover((int) number, Entries.numberIn(group));
      }
    } else if (number >= 0 && dn.endsWith(Entries.DEVICES)) {
      isNew = follow(Key.Kind.DEVICE, number, Key.PRESENT);
    } else if (number >= 0 && dn.endsWith(Entries.GROUPS) && hospital.holdsUsers((int) number)) {
      for (String member : entry.values("member")) {
        followCover((int) Entries.numberIn(member), number);
      }
    }
    for (String attribute : Scan.IDS) {
      for (String id : entry.values(attribute)) {
        if (isNew || seenIds.contains(id)) {
          identities.add(new IdSighting(dn, id));
        }
      }
    }
  }

  private void followCover(int user, long group) {
    if (user >= 0 && user < hospital.users() && hospital.coverOf(user) == group) {
      follow(Key.Kind.COVER, user, Key.PRESENT);
    }
  }

  private synchronized boolean follow(Key.Kind kind, long number, long value) {
    Key key = new Key(kind, number);
    if (outcome != null) {
      outcome.found(key, value);
    }
    if (followed.contains(key)) {
      values.put(key, value);
      return true;
    }
    return false;
  }
}
