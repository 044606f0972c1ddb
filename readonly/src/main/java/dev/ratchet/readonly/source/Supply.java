package dev.ratchet.readonly.source;

import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.readonly.link.HeldPassword;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.record.Position;
import dev.ratchet.security.signin.GuessExchange;
import dev.ratchet.server.ServingParts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What one link's follower is given of the directory. For one call at a time. */
final class Supply {
  private static final int NEWS_WEIGHT = 512 << 10;

  /** The replica's thread passes over them. */
  private static final int MOST_HEADS = 500_000;

  private final ServingParts run;
  private final RedactedJournal journal;
  private final Frontier frontier;
  private final HeldPasswords passwords;

  /** What the follower had when it last compared, and all that it has been sent since. */
  private final Map<RunId, Long> heads = new ConcurrentHashMap<>();

  private long guessesSent;
  private long seedFromUsn;
  private long purgeHorizon;
  private long purgeFromUsn;
  private volatile int heldPasswords;

  Supply(ServingParts run, RedactedJournal journal, Frontier frontier, HeldPasswords passwords) {
    this.run = run;
    this.journal = journal;
    this.frontier = frontier;
    this.passwords = passwords;
  }

  synchronized Messages.Comparison compare(List<Position> theirs) throws IOException {
    if (theirs.size() > MOST_HEADS) {
      throw Refused.notNow("no cluster has had so many runs");
    }
    heads.clear();
    theirs.forEach(head -> heads.put(head.run(), head.usn()));
    frontier.requireCurrent();
    Messages.Comparison found =
        journal.askInTurn(replica -> {
          Ledger ledger = replica.ledger();
          return new Messages.Comparison(
              replica.sessionToken(ledger.lastUsn()),
              theirs.stream()
                  .filter(head -> head.usn() > ledger.vector().head(head.run()))
                  .map(Position::run)
                  .toList(),
              holds(ledger.trimmedHeads())
                  ? run.journal().skip(ledger.trimmedUsn(), this::head)
                  : 0);
        });
    // Such a follower does not poll, and made-up origins must not stay in memory.
    found.lacking().forEach(heads::remove);
    frontier.requireCommon(found.now().usn());
    return found;
  }

  long head(RunId origin) {
    return heads.getOrDefault(origin, 0L);
  }

  private boolean holds(List<Position> changes) {
    return changes.stream().allMatch(last -> last.usn() <= head(last.run()));
  }

  synchronized Messages.News after(long afterUsn, byte[] theirGuesses) throws IOException {
    long untilUsn = frontier.awaitPast(afterUsn, theirGuesses.length > 0 ? -1 : guessesSent);
    List<Redacted> news = new ArrayList<>();
    long usn = afterUsn;
    for (long weight = 0; usn < untilUsn && weight < NEWS_WEIGHT; ) {
      RedactedJournal.Part stretch = journal.after(usn, untilUsn);
      if (!holds(stretch.absent())) {
        if (usn > afterUsn) {
          break;
        }
        seedFromUsn = stretch.lastUsn();
        throw new Refused(Refused.Reason.NEEDS_LAYERS, "its journal lacks some of the changes");
      }
      for (Redacted each : stretch.changes()) {
        Change change = each.change();
        if (change.originUsn() > head(change.origin())) {
          heads.put(change.origin(), change.originUsn());
          news.add(each);
        }
      }
      weight += RedactedJournal.weight(stretch.changes());
      usn = stretch.lastUsn();
    }
    List<HeldPassword> changed = passwordsAfter(news);
    byte[] ownGuesses = trade(theirGuesses);
    boolean knowsTime = run.handle().knowsTime();
    return new Messages.News(
        run.handle().sessionToken(usn),
        news.stream().map(Redacted::change).toList(),
        news.stream().flatMap(each -> each.blanked().stream()).distinct().toList(),
        changed,
        usn < untilUsn,
        run.handle().timeMillis(),
        System.nanoTime(),
        purgeHorizonAt(usn),
        !knowsTime,
        ownGuesses);
  }

  /** A follower has a say only on the accounts whose passwords it holds. */
  private byte[] trade(byte[] theirs) {
    GuessExchange guesses = run.security().readOnlyAccounts().guesses();
    guesses.take(theirs, passwords::holds);
    GuessExchange.Page page = guesses.after(guessesSent, passwords::holds);
    guessesSent = page.lastChange();
    return page.bytes();
  }

  /** It rests on the undeletes that had arrived here, so the follower must have those first. */
  private long purgeHorizonAt(long usn) throws IOException {
    // Safety rule: purge-by-all.
    long now = run.directory().purgeHorizon();
    if (now != purgeHorizon) {
      purgeFromUsn = journal.ask(replica -> replica.ledger().lastUsn());
      purgeHorizon = now;
    }
    return usn >= purgeFromUsn ? purgeHorizon : 0;
  }

  private List<HeldPassword> passwordsAfter(List<Redacted> news) {
    List<HeldPassword> changed = passwords.after(news);
    heldPasswords = passwords.count();
    return changed;
  }

  /** The follower mounts them before it polls again, or else drops the link. */
  synchronized Messages.Layers give(Messages.Layers layers) {
    layers.head().spans().forEach(span -> heads.merge(span.origin(), span.lastUsn(), Math::max));
    passwords.reviewAll();
    return layers;
  }

  /** A seed from before this USN would leave the follower with the same gap. */
  synchronized long seedFromUsn() throws IOException {
    return Math.max(seedFromUsn, journal.ask(replica -> replica.ledger().trimmedUsn()));
  }

  /** Any thread. */
  int heldPasswords() {
    return heldPasswords;
  }
}
