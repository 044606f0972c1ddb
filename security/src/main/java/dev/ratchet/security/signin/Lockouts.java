package dev.ratchet.security.signin;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Format;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.Stamp;
import dev.ratchet.platform.Periodic;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.BarMark;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.LockEdits;
import dev.ratchet.security.policy.LockVersion;
import dev.ratchet.security.policy.Policy;
import dev.ratchet.state.change.Edit;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.Mod;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sets lockouts. One holds in this server's memory at once, and stays there until it is saved in
 * the entry, which a server that is cut off tries again and again.
 */
public final class Lockouts {
  /** A site that does not answer gets this long for its news. A slow line looks like a dead one. */
  static final long NEWS_MILLIS = 3000;

  private static final long RETRY_MILLIS = 1000;
  private static final int SAVES_A_RETRY = 256;

  /**
   * A lockout ends with the password that was guessed at, and with any write to the lock.
   *
   * @param saveFrom until then, saving it is left to the server that took the last guess
   * @param onlyOfPasswords it stops only this server's checks of passwords
   */
  private record Unsaved(
      long lockedAt,
      long end,
      long saveFrom,
      byte[] password,
      Stamp lockStamp,
      boolean onlyOfPasswords) {
    boolean appliesTo(Entry entry) {
      return (Account.holdsAny(entry, List.of(password))
              || Arrays.equals(Account.guessedAt(entry), password))
          && lockStamp.equals(LockEdits.stamp(entry));
    }
  }

  /** Only a new lockout ends the account's sign-ins. */
  private static final class LockoutWrite extends OwnWrite {
    private final boolean isNew;
    private final long dateMillis;

    /** It loses to a lift that is later than its date, or than its stamp if that is earlier. */
    LockoutWrite(Entry account, boolean isNew, long dateMillis, Predicate<Entry> stillWanted) {
      super(
          account,
          current -> !Bars.isPermanent(Account.lock(current)) && stillWanted.test(current));
      this.isNew = isNew;
      this.dateMillis = dateMillis;
    }

    @Override
    public Edit versioned(Edit edit, Entry current, long timeMillis) {
      Edit kept = LockVersion.KEPT.versioned(edit, current, timeMillis);
      return dateMillis < timeMillis ? LockVersion.datingEnd(kept, current, dateMillis) : kept;
    }

    @Override
    public boolean givesVersionTo(Attr attr) {
      return LockVersion.KEPT.isOwn(attr);
    }

    @Override
    public List<Edit> ownEdits(Entry current, long timeMillis) {
      return isNew
          ? List.of(BarMark.Kind.LOCKOUT.edit(current, Math.min(dateMillis, timeMillis)))
          : List.of();
    }
  }

  private final Directory directory;
  private final Configuration configuration;
  private final Writer writer;

  private final InstantSource clock;
  private final ReplicaHandle replica;
  private final Executor timer;
  private final Set<Long> ending = ConcurrentHashMap.newKeySet();
  private final Map<Long, Unsaved> unsaved = new ConcurrentHashMap<>();

  /** Gives an account with its passwords, where the store has none. */
  public volatile UnaryOperator<Entry> withPasswords = UnaryOperator.identity();

  /**
   * Whether a full server now counts this one's wrong passwords. That server hears first of the
   * sign-ins that end a count, so the lockout is its decision.
   */
  public volatile BooleanSupplier countedElsewhere = () -> false;

  public Lockouts(
      Directory directory,
      Configuration configuration,
      Writer writer,
      InstantSource clock,
      ReplicaHandle replica,
      ScheduledExecutorService timer) {
    this.directory = directory;
    this.configuration = configuration;
    this.writer = writer;

    this.clock = clock;
    this.replica = replica;
    this.timer = timer;
    Periodic.schedule(timer, "lockouts", RETRY_MILLIS, this::retry);
  }

  /** The lockout begins at {@code lockedAt}, and is saved unasked from {@code saveFrom} on. */
  void lock(Entry entry, long lockedAt, long saveFrom, Policy policy) {
    unsaved.put(
        entry.id(),
        new Unsaved(
            lockedAt,
            policy.lockoutEnd(lockedAt),
            saveFrom,
            Account.guessedAt(entry),
            LockEdits.stamp(entry),
            countedElsewhere.getAsBoolean()));
  }

  /**
   * The account has signed in. If its old lockout has no end stored, a stricter policy would bring
   * that back, so it gets one. Nobody waits.
   */
  void signedIn(Entry entry) {
    long id = entry.id();
    if (Account.lock(entry) instanceof byte[] lock
        && !Bars.isPermanent(lock)
        && Account.storedEnd(entry, lock) == null
        && ending.add(id)) {
      Mod end = Account.endOf(lock, Account.lockoutEnd(entry, lock, configuration));
      var _ =
          new LockoutWrite(
                  entry,
                  false,
                  Long.MAX_VALUE,
                  current -> Arrays.equals(lock, Account.lock(current)))
              .submit(writer, List.of(end))
              .whenComplete((_, _) -> ending.remove(id));
    }
  }

  /** A full server has the same lockout, or none could judge a password that this one refused. */
  public void holdWhole(long id) {
    unsaved.computeIfPresent(
        id,
        (_, it) -> new Unsaved(it.lockedAt, it.end, it.saveFrom, it.password, it.lockStamp, false));
  }

  void forget(long id) {
    unsaved.remove(id);
  }

  public boolean isUnsaved(long id) {
    return !unsaved.isEmpty() && unsaved.containsKey(id);
  }

  /**
   * Whether the way is closed, by the account's entry, by a lockout that is not saved yet, or for
   * want of the time.
   */
  public boolean isClosed(Way way, Entry entry, long now) {
    Unsaved lockout = unsaved.get(entry.id());
    return (lockout != null && !lockout.onlyOfPasswords && holds(lockout, entry, now))
        || way.isClosed(entry, configuration, now)
        || (!replica.knowsTime() && way.dependsOnTime(entry, configuration));
  }

  /** Whether this server refuses the account every password without a check. */
  boolean refusesPasswords(Entry entry, long now) {
    return holds(unsaved.get(entry.id()), entry, now) || isClosed(Way.ANY, entry, now);
  }

  /**
   * Saves the account's lockout, if it has a new one. The other sites are heard first, since a
   * sign-in there may have come between the guesses. Nobody waits.
   */
  void save(long id) {
    if (isUnsaved(id)) {
      CompletableFuture<Boolean> heard = new CompletableFuture<>();
      replica.catchUp(heard::complete);
      var _ = heard.thenAcceptAsync(all -> write(id, all), heard.isDone() ? Runnable::run : timer);
    }
  }

  private void write(long id, boolean heardAllSites) {
    Unsaved lockout = unsaved.get(id);
    if (lockout == null || (!heardAllSites && clock.millis() < lockout.lockedAt + NEWS_MILLIS)) {
      return;
    }
    Entry entry = directory.get(id);
    if (entry == null || !holds(lockout, entry, clock.millis())) {
      unsaved.remove(id, lockout);
      return;
    }
    Mod lock = Account.timestamp(Types.PWD_ACCOUNT_LOCKED_TIME, lockout.lockedAt);
    long date = replica.format() >= Format.SEVENTH ? lockout.lockedAt : Long.MAX_VALUE;
    var _ =
        new LockoutWrite(entry, true, date, lockout::appliesTo)
            .submit(writer, List.of(lock, Account.endOf(lock.values().getFirst(), lockout.end)))
            .thenAccept(saved -> {
              if (saved) {
                unsaved.remove(id, lockout);
              }
            });
  }

  private void retry() {
    long now = clock.millis();
    unsaved.entrySet().stream()
        .filter(each -> each.getValue().saveFrom <= now)
        .limit(SAVES_A_RETRY)
        .forEach(each -> save(each.getKey()));
  }

  private boolean holds(@Nullable Unsaved lockout, Entry entry, long now) {
    return lockout != null && now < lockout.end && lockout.appliesTo(withPasswords.apply(entry));
  }
}
