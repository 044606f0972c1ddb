package dev.ratchet.security.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.MatchingRule;
import dev.ratchet.schema.Types;
import dev.ratchet.security.hashing.HashTurn;
import dev.ratchet.security.hashing.PasswordPool;
import dev.ratchet.security.password.StoredPassword;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.GeneralSetting;
import dev.ratchet.security.policy.Policy;
import dev.ratchet.security.signin.Authenticator;
import dev.ratchet.security.signin.PasswordAges;
import dev.ratchet.security.signin.ServiceKeys;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.PolicyError;
import dev.ratchet.write.request.Refusal;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Makes an update that writes userPassword safe to store, and adds the policy's bookkeeping. */
public final class PasswordWrites {
  public static final int MAX_PASSWORD_BYTES = 4096;

  /** Such as bcrypt at cost 16, or seven million rounds of PBKDF2. */
  private static final long MAX_NEW_COST_MILLIS = 5000;

  private static final String BRACE_HINT =
      "; set a password that starts with {NAME} by Password Modify (ldappasswd)";

  /** A refusal that the password policy control explains. */
  public static final class PolicyException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public final PolicyError error;

    public PolicyException(PolicyError error, String message) {
      super(message, null, false, false);
      this.error = error;
    }
  }

  private final Directory directory;
  private final Configuration configuration;
  private final PasswordPool pool;
  private final Authenticator authenticator;
  private final InstantSource clock;

  public PasswordWrites(
      Directory directory,
      Configuration configuration,
      PasswordPool pool,
      Authenticator authenticator,
      InstantSource clock) {
    this.directory = directory;
    this.configuration = configuration;
    this.pool = pool;
    this.authenticator = authenticator;
    this.clock = clock;
  }

  public static boolean isPassword(Mod mod) {
    return mod.attr().type().equals(Types.USER_PASSWORD);
  }

  /** False if the update leaves the earlier passwords or sets none, whatever is stored. */
  public static boolean mayRenew(ParsedWrite update) {
    boolean removes = false;
    boolean sets = false;
    for (Mod mod : update.mods()) {
      if (isPassword(mod)) {
        removes |= mod.kind() != Mod.Kind.ADD;
        sets |= mod.kind() != Mod.Kind.DELETE && !mod.values().isEmpty();
      }
    }
    return removes && sets;
  }

  /** Whether it has a hash that could be a guess at a stored value, since it has little salt. */
  static boolean comparesUncounted(Mod mod) {
    return mod.values().stream()
        .filter(StoredPassword::hasScheme)
        .map(StoredPassword::parse)
        .anyMatch(value ->
            value.isGuessable()
                || (value instanceof StoredPassword.Clear && mod.kind() == Mod.Kind.DELETE));
  }

  /**
   * The update with new passwords hashed and old ones turned into their stored values. Nothing is
   * hashed for a caller who may not make it.
   *
   * @param clearText true if values are passwords even where they look like hashes
   * @param sentAt when the write reached its first server
   */
  public CompletableFuture<ParsedWrite> protect(
      Caller caller, ParsedWrite update, WriteAccess access, boolean clearText, long sentAt)
      throws LDAPException {
    Entry whole = update instanceof ParsedWrite.Add ? null : directory.get(update.dn());
    Entry target = whole == null ? null : Account.light(whole);
    if (whole != null) {
      access.allow(whole);
    } else if (update instanceof ParsedWrite.Modify) {
      throw new LDAPException(
          ResultCode.NO_SUCH_OBJECT, "", directory.matched(update.dn()).toString(), null);
    }
    boolean self = target != null && target.id() == caller.id();
    boolean mayGiveHash = !clearText && (!self || caller.root());
    Policy policy = configuration.policy(target);
    check(update, policy, clearText, mayGiveHash);
    HashTurn turn = HashTurn.ofWrite(caller, update.dn());

    boolean forcesChange =
        !self
            && policy.mustChange()
            && (target == null || !configuration.grants(target.id()).serviceAccount());
    PasswordBookkeeping bookkeeping =
        new PasswordBookkeeping(policy, clock.millis(), sentAt, self, forcesChange);
    access.keep(bookkeeping, target);
    CompletableFuture<List<Mod>> done = CompletableFuture.completedFuture(new ArrayList<>());
    for (Mod mod : update.mods()) {
      List<byte[]> values = isPassword(mod) ? new ArrayList<>(1) : mod.values();
      for (byte[] value : isPassword(mod) ? mod.values() : List.<byte[]>of()) {
        done =
            done.thenCompose(mods ->
                stored(turn, mod, value, target, mayGiveHash)
                    .thenApply(stored -> append(values, stored, mods)));
      }
      done = done.thenApply(mods -> append(mods, new Mod(mod.kind(), mod.attr(), values), mods));
    }
    if (target != null && self) {
      // Last, so that only someone who gave the right old password learns of earlier ones.
      for (byte[] fresh : valuesSet(update.mods())) {
        done =
            done.thenCompose(mods ->
                requireUnused(turn, target, bookkeeping, fresh, access).thenApply(_ -> mods));
      }
    }
    ServiceKeys.Written account =
        new ServiceKeys.Written(target, update.mods(), directory.schema(), configuration);
    CompletableFuture<ServiceKeys> derived =
        newestText(update, mayGiveHash) instanceof byte[] text
            ? ServiceKeys.derive(text, account, pool, turn)
            : completedFuture(ServiceKeys.NONE);
    return done.thenCombine(
        derived,
        (mods, keys) -> {
          access.keep(keys);
          if (self) {
            caller.sets(Objects.requireNonNull(target), valuesSet(mods));
          }
          if (target != null) {
            return new ParsedWrite.Modify(update.dn(), mods);
          }
          mods.addAll(bookkeeping.forAdd(mods));
          mods.addAll(keys.mods(account, bookkeeping.now(), _ -> false));
          return new ParsedWrite.Add(update.dn(), mods);
        });
  }

  /** The last password that the update sets, or null if none stays or it came as a hash. */
  private static byte @Nullable [] newestText(ParsedWrite update, boolean mayGiveHash) {
    List<Mod> mods = update.mods();
    int sinceRemovalOfAll = 0;
    for (int i = 0; i < mods.size(); i++) {
      if (isPassword(mods.get(i)) && mods.get(i).values().isEmpty()) {
        sinceRemovalOfAll = i + 1;
      }
    }
    List<byte[]> set = valuesSet(mods.subList(sinceRemovalOfAll, mods.size()));
    if (set.isEmpty()) {
      return null;
    } else if (!mayGiveHash || !StoredPassword.hasScheme(set.getLast())) {
      return set.getLast();
    }
    return StoredPassword.parse(set.getLast()) instanceof StoredPassword.Clear clear
        ? clear.text()
        : null;
  }

  static List<byte[]> valuesSet(List<Mod> mods) {
    List<byte[]> values = new ArrayList<>(1);
    for (Mod mod : mods) {
      if (isPassword(mod) && mod.kind() != Mod.Kind.DELETE) {
        values.addAll(mod.values());
      }
    }
    return values;
  }

  /** Only for an account's own change: to anyone else the answer would give its passwords away. */
  private CompletableFuture<Void> requireUnused(
      HashTurn turn,
      Entry account,
      PasswordBookkeeping bookkeeping,
      byte[] fresh,
      WriteAccess access) {
    Policy policy = bookkeeping.policy();
    PasswordAges ages = new PasswordAges(account);
    if (ages.tooYoung(policy, bookkeeping.now())) {
      throw new PolicyException(PolicyError.PASSWORD_TOO_YOUNG, PasswordBookkeeping.TOO_YOUNG);
    }
    boolean mustDiffer =
        policy.inHistory() > 0
            || Account.mustChangePassword(account)
            || ages.anyExpired(policy, bookkeeping.now());
    return pool.check(turn, mustDiffer ? bookkeeping.history().used(account) : List.of(), fresh)
        .thenAccept(check -> {
          if (check.matched() != null) {
            access.noteUsedPassword();
          }
        });
  }

  private static <T, R> R append(List<T> list, T item, R result) {
    list.add(item);
    return result;
  }

  private void check(ParsedWrite update, Policy policy, boolean clearText, boolean mayGiveHash)
      throws Refusal {
    int count = 0;
    boolean leavesNone = false;
    for (Mod mod : update.mods()) {
      if (!isPassword(mod)) {
        continue;
      }
      count += mod.values().size();
      leavesNone = mod.kind() == Mod.Kind.DELETE || mod.values().isEmpty();
      if (mod.attr().hasOptions() || count > PasswordEffect.MAX_VALUES) {
        throw Refusal.of(
            ResultCode.CONSTRAINT_VIOLATION,
            "userPassword takes no options, and at most "
                + PasswordEffect.MAX_VALUES
                + " values in a request");
      }
      for (byte[] value : mod.kind() == Mod.Kind.DELETE ? List.<byte[]>of() : mod.values()) {
        checkNew(value, policy, clearText || !StoredPassword.hasScheme(value), mayGiveHash);
      }
    }
    if (leavesNone && update.dn().equals(configuration.rootDn())) {
      throw Refusal.of(
          ResultCode.UNWILLING_TO_PERFORM, "the administrator's password can only be replaced");
    }
  }

  /** The list's own matching rule decides, so case and what does not show make no difference. */
  private boolean isBanned(byte[] password) {
    byte[] wanted = MatchingRule.CASE_IGNORE.prepare(password);
    return wanted != null
        && configuration.values(GeneralSetting.BANNED_PASSWORDS).stream()
            .anyMatch(banned -> Arrays.equals(wanted, MatchingRule.CASE_IGNORE.prepare(banned)));
  }

  private void checkNew(byte[] value, Policy policy, boolean isText, boolean mayGiveHash) {
    if (value.length > MAX_PASSWORD_BYTES) {
      throw poorQuality("a password has at most " + MAX_PASSWORD_BYTES + " bytes");
    }
    if (!isText && !mayGiveHash) {
      throw poorQuality(
          "send your new password as clear text, and the server will hash it" + BRACE_HINT);
    }
    StoredPassword parsed = isText ? new StoredPassword.Clear(value) : StoredPassword.parse(value);
    if (parsed instanceof StoredPassword.Clear clear) {
      String text = new String(clear.text(), UTF_8);
      long minimum = Math.max(1, policy.minLength());
      if (text.codePointCount(0, text.length()) < minimum) {
        throw new PolicyException(
            PolicyError.PASSWORD_TOO_SHORT, "the password's length must be at least " + minimum);
      } else if (isBanned(clear.text())) {
        throw poorQuality("the password is too easy to guess; choose another");
      }
    } else if (parsed instanceof StoredPassword.Unusable unusable && !unusable.knownScheme()) {
      throw poorQuality("this server cannot check passwords of that scheme" + BRACE_HINT);
    } else if ((parsed instanceof StoredPassword.Unusable && !StoredPassword.isLocked(value))
        || parsed.costMillis() > MAX_NEW_COST_MILLIS) {
      throw poorQuality("the password hash is malformed, or too costly to check");
    }
  }

  private static PolicyException poorQuality(String message) {
    return new PolicyException(PolicyError.INSUFFICIENT_PASSWORD_QUALITY, message);
  }

  private CompletableFuture<byte[]> stored(
      HashTurn turn, Mod mod, byte[] value, @Nullable Entry target, boolean mayGiveHash) {
    if (mayGiveHash && StoredPassword.hasScheme(value)) {
      return mod.kind() != Mod.Kind.DELETE
              && StoredPassword.parse(value) instanceof StoredPassword.Clear clear
          ? pool.hash(turn, clear.text())
          : CompletableFuture.completedFuture(value);
    }
    if (mod.kind() != Mod.Kind.DELETE) {
      return pool.hash(turn, value);
    }
    // Deleting the stored value also makes the write fail if the password changes meanwhile.
    return authenticator
        .verify(turn, Objects.requireNonNull(target), value)
        .thenApply(verdict -> {
          if (verdict.matched() == null) {
            throw new CompletionException(
                Refusal.of(ResultCode.NO_SUCH_ATTRIBUTE, "the old password is wrong"));
          }
          return verdict.matched();
        });
  }
}
