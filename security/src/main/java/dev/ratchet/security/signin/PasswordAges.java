package dev.ratchet.security.signin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.ControlFlags;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.Policy;
import dev.ratchet.state.change.Removals;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * When each of an account's passwords was set. pwdChangedTime has the time of the oldest, and
 * ratchetPasswordTime has a value for each that is younger.
 */
public final class PasswordAges {
  /** A password with no recorded age never expires, so turning expiry on spares imported ones. */
  private static final long UNKNOWN = Long.MIN_VALUE;

  /** TIME#TAG, where the tag is a short hash of the stored value. */
  private record Dated(long millis, String tag) {
    static Dated parse(byte[] value) {
      String[] fields = new String(value, UTF_8).split("#", 2);
      return new Dated(Times.millis(fields[0].getBytes(UTF_8), 0), fields[fields.length - 1]);
    }

    byte[] value() {
      return (Times.text(millis) + "#" + tag).getBytes(UTF_8);
    }
  }

  private final Entry account;

  public PasswordAges(Entry account) {
    this.account = account;
  }

  /** {@link Account#NEVER} if it does not. */
  long expiresAt(byte[] stored, Policy policy) {
    return expiresAt(() -> dated(stored).millis, policy);
  }

  private long expiresAt(LongSupplier date, Policy policy) {
    long setAt =
        policy.maxAgeMillis() == 0 || ControlFlags.passwordNeverExpires(account)
            ? UNKNOWN
            : date.getAsLong();
    return setAt == UNKNOWN ? Account.NEVER : setAt + policy.maxAgeMillis();
  }

  /** Earlier than any time if the password has no recorded age. */
  public long setAt(byte[] stored) {
    return dated(stored).millis;
  }

  public boolean anyExpired(Policy policy, long now) {
    return Account.passwords(account).stream().anyMatch(each -> expiresAt(each, policy) <= now);
  }

  /** A read-only server that lacks the younger ones' dates knows when they were written. */
  long newestSetAt(Configuration configuration) {
    return configuration.hasBlanked(account, Types.PASSWORD_TIME.name())
            && Account.passwords(account).isEmpty()
        ? Math.max(oldest(), account.version(Types.PASSWORD_TIME.name()))
        : younger().mapToLong(Dated::millis).max().orElse(oldest());
  }

  long newestExpiresAt(Configuration configuration) {
    Policy policy = configuration.policy(account);
    List<byte[]> passwords = Account.passwords(account);
    if (policy.maxAgeMillis() == 0 || configuration.isNeverLocked(account)) {
      return Account.NEVER;
    } else if (configuration.hasBlanked(account, Types.USER_PASSWORD.name())) {
      return expiresAt(() -> newestSetAt(configuration), policy);
    }
    return passwords.isEmpty() ? Account.NEVER : expiresAt(passwords.getLast(), policy);
  }

  /** The oldest password outlives the newest if it has no recorded age. */
  long lastExpiresAt(Configuration configuration) {
    long newest = newestExpiresAt(configuration);
    return newest == Account.NEVER || oldest() == UNKNOWN ? Account.NEVER : newest;
  }

  /** Whether the owner has to wait before setting another. A forced change never waits. */
  public boolean tooYoung(Policy policy, long now) {
    return policy.minAgeMillis() > 0
        && !Account.mustChangePassword(account)
        && Account.passwords(account).stream().anyMatch(each -> expiresAt(each, policy) > now)
        && now < younger().mapToLong(Dated::millis).max().orElse(oldest()) + policy.minAgeMillis();
  }

  /**
   * The dates after a write that leaves these passwords. The old date is written again, so that of
   * two concurrent writes the same one decides both the passwords and their ages.
   */
  public List<Mod> after(List<byte[]> kept, List<byte[]> fresh, long now) {
    if (kept.isEmpty() && !fresh.isEmpty()) {
      // All are of one age, so none needs a tag.
      return List.of(
          Account.timestamp(Types.PWD_CHANGED_TIME, now), Mod.discard(Types.PASSWORD_TIME));
    }
    List<Dated> dates = new ArrayList<>();
    kept.forEach(stored -> dates.add(dated(stored)));
    fresh.forEach(stored -> dates.add(new Dated(now, tag(stored))));
    if (fresh.isEmpty()) {
      // Deleting the newest password must not end the wait for the next change.
      younger().max(Comparator.comparingLong(Dated::millis)).ifPresent(dates::add);
    }
    long oldest = dates.stream().mapToLong(Dated::millis).min().orElse(UNKNOWN);
    List<byte[]> younger =
        dates.stream().distinct().filter(date -> date.millis > oldest).map(Dated::value).toList();
    List<Mod> mods = new ArrayList<>(2);
    if (oldest != UNKNOWN) {
      mods.add(Account.timestamp(Types.PWD_CHANGED_TIME, oldest));
    } else if (!kept.isEmpty()) {
      mods.add(new Mod(Mod.Kind.REPLACE, Types.PWD_CHANGED_TIME.attr(), List.of()));
    }
    mods.add(
        younger.isEmpty()
            ? Mod.discard(Types.PASSWORD_TIME)
            : new Mod(Mod.Kind.REPLACE, Types.PASSWORD_TIME.attr(), younger));
    return mods;
  }

  private Dated dated(byte[] stored) {
    String tag = tag(stored);
    return younger()
        .filter(date -> date.tag.equals(tag))
        .findAny()
        .orElseGet(() -> new Dated(oldest(), tag));
  }

  private long oldest() {
    byte[] changed = account.first(Types.PWD_CHANGED_TIME.attr());
    return changed == null ? UNKNOWN : Times.millis(changed, 0);
  }

  /** A value that a concurrent or a copied change has left behind is no younger, and is ignored. */
  private Stream<Dated> younger() {
    long oldest = oldest();
    return account.values(Types.PASSWORD_TIME.attr()).stream()
        .map(Dated::parse)
        .filter(date -> date.millis > oldest);
  }

  private static String tag(byte[] stored) {
    return Long.toHexString(Removals.hash(stored));
  }
}
