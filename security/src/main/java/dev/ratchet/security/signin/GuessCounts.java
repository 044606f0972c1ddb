package dev.ratchet.security.signin;

import dev.ratchet.security.policy.Policy;
import dev.ratchet.security.signin.Guess.Target;
import dev.ratchet.security.signin.GuessSheet.Lock;
import dev.ratchet.security.signin.GuessSheet.Wrong;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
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

    /** Its guesses are kept, since news of a sign-in among them may yet come. */
    @Nullable Lock lock;

    long change;
    volatile boolean any;

    /** The guesses up to this time do not count. */
    long floor() {
      return lock == null ? voidUntil : lock.at();
    }

    Stream<Made> counting(int series) {
      long floor = floor();
      return byTag.values().stream().filter(made -> made.series == series && made.millis > floor);
    }

    /** The tag under which it may have this one already, whole or cut. */
    int sameAs(int tag) {
      int cut = Guess.cut(tag);
      return byTag.containsKey(tag)
          ? tag
          : byTag.keySet().stream()
              .filter(held -> held == cut || Guess.cut(held) == tag)
              .findAny()
              .orElse(tag);
    }
  }

  private final Consumer<byte[]> broadcast;
  private final Map<Target, Tally> tallies = new ConcurrentHashMap<>();
  private final Map<Target, Map<Integer, CompletableFuture<?>>> underWay =
      new ConcurrentHashMap<>();
  private final LongConsumer lift;
  private final Executor cleaner;

  /** The accounts that can be locked, by the number of each one's last change. */
  private final NavigableMap<Long, Long> changes = new TreeMap<>();

  private volatile long lastChange;

  /** No fewer than are held. */
  private int mostHeld;

  private boolean cleaning;

  /** {@code lift} is told of each account whose lockout has turned out to span a sign-in. */
  GuessCounts(Consumer<byte[]> broadcast, LongConsumer lift, Executor cleaner) {
    this.lift = lift;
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
    for (Made made : tally.counting(series).toList()) {
      guesses++;
      allChecked &= made.checked;
      newest = Math.max(newest, Math.min(made.millis, now));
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
    Tally tally = tally(made.target(), made.millis());
    Guess guess = made.after(tally.voidUntil, tally.floor());
    if (add(guess, checked, made.millis()) && checked) {
      broadcast.accept(guess.encode());
    }
  }

  /** Counts a guess that no broadcast has brought, and tells the other servers if it is new. */
  synchronized void passOn(Guess guess, long now) {
    if (add(guess, true, now)) {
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
      LongSummaryStatistics times =
          tally(guess.target(), guess.millis())
              .counting(guess.series())
              .mapToLong(Made::millis)
              .summaryStatistics();
      locked(
          guess.target(),
          new Lock(guess.series(), times.getMin(), times.getMax()),
          guess.millis(),
          () -> {});
    }
  }

  /** Notes a lockout. Runs {@code holds} unless a sign-in or a later lockout has outdated it. */
  synchronized void locked(Target target, Lock lock, long now, Runnable holds) {
    Tally tally = tally(target, now);
    if (lock.since() <= tally.voidUntil
        || (tally.lock instanceof Lock last && last.since() > lock.at())) {
      return;
    }
    if (lock.at() > tally.floor()) {
      tally.byTag.values().removeIf(made -> made.millis < lock.since());
      tally.lock = lock;
      tally.any = true;
      changed(target, tally);
    }
    holds.run();
  }

  /** Starts the count again on every server. */
  void succeeded(Target target, long now) {
    if (tallies.get(target) instanceof Tally tally && tally.any) {
      synchronized (this) {
        long newest = tally.byTag.values().stream().mapToLong(Made::millis).max().orElse(now);
        signedIn(target, Math.max(tally.floor(), Math.max(newest, now)), now);
      }
    }
  }

  /** Voids the guesses up to that time, and tells the other servers if that is new. */
  synchronized void signedIn(Target target, long millis, long now) {
    if (voidUntil(target, tally(target, now), millis, now)) {
      broadcast.accept(Guess.signIn(target, millis).encode());
    }
  }

  private boolean voidUntil(Target target, Tally tally, long millis, long now) {
    boolean news = millis > tally.voidUntil;
    if (news) {
      tally.voidUntil = millis;
      if (tally.lock instanceof Lock lock && millis >= lock.since()) {
        tally.lock = null;
        lift.accept(target.account());
      }
      changed(target, tally);
    }
    dropVoid(tally, now);
    return news;
  }

  private void changed(Target target, Tally tally) {
    if (target.client().isEmpty()) {
      changes.remove(tally.change);
      tally.change = lastChange + 1;
      changes.put(tally.change, target.account());
      lastChange = tally.change;
    }
  }

  long lastChange() {
    return lastChange;
  }

  /** The next change's number and account. */
  synchronized Map.@Nullable Entry<Long, Long> changeAfter(long change) {
    return changes.higherEntry(change);
  }

  synchronized GuessSheet sheet(long account) {
    Tally tally = tallies.getOrDefault(new Target(account, ""), new Tally());
    List<Wrong> guesses = new ArrayList<>();
    tally.byTag.forEach((tag, made) -> {
      if (made.checked) {
        guesses.add(new Wrong(made.series, Guess.cut(tag), made.millis, made.until));
      }
    });
    return new GuessSheet(account, tally.voidUntil, tally.lock, guesses);
  }

  /** Returns whether it is news. */
  private boolean add(Guess guess, boolean checked, long now) {
    Tally tally = tally(guess.target(), now);
    voidUntil(guess.target(), tally, guess.voidUntil(), now);
    if (guess.millis() <= tally.voidUntil || guess.until() < now) {
      return false;
    }
    int held = tally.sameAs(guess.tag());
    Made old = tally.byTag.remove(held);
    boolean known = false;
    Made made = new Made(guess.series(), guess.millis(), guess.until(), checked);
    if (old != null && old.series == made.series && old.checked) {
      known = old.millis > tally.floor() || made.millis <= tally.floor();
      made =
          new Made(
              old.series, Math.max(old.millis, made.millis), Math.max(old.until, made.until), true);
    }
    tally.byTag.putLast(guess.tag() == Guess.cut(held) ? held : guess.tag(), made);
    if (!known) {
      changed(guess.target(), tally);
    }
    if (tally.byTag.size() > Policy.MAX_FAILURES + 1) {
      tally.byTag.pollFirstEntry();
    }
    tally.any = true;
    return !known;
  }

  private static void dropVoid(Tally tally, long now) {
    tally.byTag.values().removeIf(made -> made.millis <= tally.voidUntil || made.until < now);
    tally.any = !tally.byTag.isEmpty() || tally.lock != null;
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
        int held = tally.byTag.size() + (tally.lock == null ? 0 : 1);
        if (held <= guesses) {
          changes.remove(tally.change);
          each.remove();
        } else {
          left += held;
        }
      }
    }
    return left;
  }
}
