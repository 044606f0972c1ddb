package dev.ratchet.security.signin;

import dev.ratchet.security.policy.Policy;
import dev.ratchet.security.signin.Guess.Target;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The wrong passwords of the whole cluster, in this server's memory, so that a bind never waits for
 * a write. Only different ones count: a phone that repeats an old password guesses nothing.
 */
final class GuessCounts {
  private static final System.Logger LOG = System.getLogger(GuessCounts.class.getName());

  /** Some tens of megabytes. Past it, the accounts with the fewest guesses start again. */
  private static final int MAX_HELD = 200_000;

  /**
   * The guesses that count.
   *
   * @param newest the time of the last one
   */
  record Count(int guesses, long newest) {
    static final Count NONE = new Count(0, 0);
  }

  /** One that was turned away as busy is not {@code checked}. */
  private record Made(int series, long millis, long until, boolean checked) {}

  private static final class Tally {
    final SequencedMap<Integer, Made> byTag = new LinkedHashMap<>();
    long voidUntil;
    volatile boolean any;
  }

  private final Consumer<byte[]> broadcast;
  private final Map<Target, Tally> tallies = new ConcurrentHashMap<>();
  private final Map<Target, Map<Integer, CompletableFuture<?>>> underWay =
      new ConcurrentHashMap<>();
  private final Executor cleaner;

  /** No fewer than are held. */
  private int mostHeld;

  private boolean cleaning;

  GuessCounts(Consumer<byte[]> broadcast, Executor cleaner) {
    this.cleaner = cleaner;
    this.broadcast = broadcast;
  }

  /** False for nearly every sign-in, which then needs no lock and no hash. */
  boolean watches(Target target) {
    return (tallies.get(target) instanceof Tally tally && tally.any)
        || underWay.containsKey(target);
  }

  synchronized Count count(Target target, int series, long now) {
    if (!(tallies.get(target) instanceof Tally tally)) {
      return Count.NONE;
    }
    dropVoid(tally, now);
    int guesses = 0;
    boolean allChecked = true;
    long newest = 0;
    for (Made made : tally.byTag.values()) {
      if (made.series == series) {
        guesses++;
        allChecked &= made.checked;
        newest = Math.max(newest, Math.min(made.millis, now));
      }
    }
    // One of the unchecked may have been right.
    return new Count(allChecked ? guesses : guesses - 1, newest);
  }

  /** The guesses before this one, if all that are being checked prove wrong. */
  synchronized int countWithUnderWay(Guess guess) {
    return count(guess.target(), guess.series(), guess.millis()).guesses
        + underWay.getOrDefault(guess.target(), Map.of()).size();
  }

  synchronized boolean isKnownWrong(Guess guess) {
    return tallies.get(guess.target()) instanceof Tally tally
        && tally.byTag.get(guess.tag()) instanceof Made made
        && made.checked;
  }

  /** The guesses that are being checked, by their tags. */
  synchronized Map<Integer, CompletableFuture<?>> underWay(Target target) {
    return Map.copyOf(underWay.getOrDefault(target, Map.of()));
  }

  /**
   * What a new guess has to wait for, if those that are being checked could lock the account. So a
   * password that needs no hash cannot overtake them.
   */
  synchronized @Nullable CompletableFuture<?> ahead(Guess guess) {
    Map<Integer, CompletableFuture<?>> open = underWay.getOrDefault(guess.target(), Map.of());
    return open.isEmpty() || countWithUnderWay(guess) < guess.limit()
        ? null
        : CompletableFuture.allOf(open.values().toArray(CompletableFuture<?>[]::new));
  }

  /** Notes a guess until {@code counted} completes. */
  synchronized void arrived(Guess guess, CompletableFuture<?> counted) {
    CompletableFuture<Void> gone = new CompletableFuture<>();
    if (underWay
            .computeIfAbsent(guess.target(), _ -> new HashMap<>())
            .putIfAbsent(guess.tag(), gone)
        == null) {
      var _ =
          counted.whenComplete((_, _) -> {
            left(guess);
            gone.complete(null);
          });
    }
  }

  private synchronized void left(Guess guess) {
    underWay.computeIfPresent(
        guess.target(),
        (_, open) -> {
          open.remove(guess.tag());
          return open.isEmpty() ? null : open;
        });
  }

  /**
   * Counts a guess that came to this server. One that was not checked may be the real password, so
   * no other server hears of it.
   */
  synchronized void failed(Guess made, boolean checked) {
    Guess guess = made.after(tally(made.target(), made.millis()).voidUntil);
    if (add(guess, checked, made.millis()) && checked) {
      broadcast.accept(guess.encode());
    }
  }

  /** Counts another server's guess, and returns whether the account has reached its limit. */
  synchronized boolean heard(Guess guess, long now) {
    return add(guess, true, now)
        && guess.limit() > 0
        && count(guess.target(), guess.series(), now).guesses >= guess.limit();
  }

  /** Runs {@code lock} if the guesses have reached the limit, before any other guess is let in. */
  synchronized void lockAtLimit(Guess guess, Consumer<Count> lock) {
    Count count = count(guess.target(), guess.series(), guess.millis());
    if (count.guesses >= guess.limit()) {
      lock.accept(count);
      voidAll(guess.target(), count.newest);
    }
  }

  /** Starts the count again on every server. */
  void succeeded(Target target, long now) {
    if (tallies.get(target) instanceof Tally tally && tally.any) {
      broadcast.accept(Guess.signIn(target, voidAll(target, now)).encode());
    }
  }

  private synchronized long voidAll(Target target, long now) {
    Tally tally = tally(target, now);
    long newest = tally.byTag.values().stream().mapToLong(Made::millis).max().orElse(now);
    tally.voidUntil = Math.max(tally.voidUntil, Math.max(newest, now));
    dropVoid(tally, now);
    return tally.voidUntil;
  }

  /** Returns whether it is news. */
  private boolean add(Guess guess, boolean checked, long now) {
    Tally tally = tally(guess.target(), now);
    tally.voidUntil = Math.max(tally.voidUntil, guess.voidUntil());
    dropVoid(tally, now);
    if (guess.millis() <= tally.voidUntil || guess.until() < now) {
      return false;
    }
    Made old = tally.byTag.get(guess.tag());
    boolean known = old != null && old.series == guess.series() && old.checked;
    tally.byTag.putLast(
        guess.tag(), new Made(guess.series(), guess.millis(), guess.until(), known || checked));
    if (tally.byTag.size() > Policy.MAX_FAILURES + 1) {
      tally.byTag.pollFirstEntry();
    }
    tally.any = true;
    return !known;
  }

  private static void dropVoid(Tally tally, long now) {
    tally.byTag.values().removeIf(made -> made.millis <= tally.voidUntil || made.until < now);
    tally.any = !tally.byTag.isEmpty();
  }

  private Tally tally(Target target, long now) {
    if (++mostHeld > MAX_HELD && !cleaning) {
      cleaning = true;
      mostHeld = 0;
      cleaner.execute(() -> cleanUp(now));
    }
    return tallies.computeIfAbsent(target, _ -> new Tally());
  }

  /**
   * A spray over many accounts pushes out its own single guesses first. The lock is taken for one
   * account at a time, since the replica's thread needs it too.
   */
  private void cleanUp(long now) {
    int held = dropTalliesOfUpTo(0, now);
    if (held > MAX_HELD / 2) {
      LOG.log(
          System.Logger.Level.WARNING,
          "wrong passwords come for very many accounts; those with the fewest are counted anew");
    }
    for (int few = 1; held > MAX_HELD / 2; few *= 2) {
      held = dropTalliesOfUpTo(few, now);
    }
    synchronized (this) {
      mostHeld += held;
      cleaning = false;
    }
  }

  /** Returns how many guesses are left. */
  private int dropTalliesOfUpTo(int guesses, long now) {
    int left = 0;
    for (var each = tallies.values().iterator(); each.hasNext(); ) {
      synchronized (this) {
        Tally tally = each.next();
        dropVoid(tally, now);
        if (tally.byTag.size() <= guesses) {
          each.remove();
        } else {
          left += tally.byTag.size();
        }
      }
    }
    return left;
  }
}
