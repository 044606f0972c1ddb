package dev.ratchet.security.signin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SimpleBindRequest;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.security.hashing.HashTurn;
import dev.ratchet.security.hashing.PasswordPool;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.GeneralSetting;
import dev.ratchet.state.change.Edit;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * Asks the old directory about the password of an account that came without one, and stores its
 * hash. The write keeps the versions that it found, so it loses to any reset on any server.
 */
final class FirstSignIns {
  private static final System.Logger LOG = System.getLogger(FirstSignIns.class.getName());
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);
  private static final int MAX_AT_ONCE = 256;
  private static final String LAST_SET = "pwdLastSet";

  /** Active Directory's hour, and Kerberos's allowance for clocks. */
  private static final Duration USUAL_OLD_PASSWORD_PERIOD = Duration.ofMinutes(65);

  private enum Answer {
    CURRENT,
    /** It signs in, as it would there, but is not stored. */
    PERHAPS_PREVIOUS,
    REFUSED
  }

  private final Directory directory;
  private final Configuration configuration;
  private final PasswordPool pool;
  private final Writer writer;
  private final ReplicaHandle replica;
  private final Semaphore room = new Semaphore(MAX_AT_ONCE);

  FirstSignIns(
      Directory directory,
      Configuration configuration,
      PasswordPool pool,
      Writer writer,
      ReplicaHandle replica) {
    this.directory = directory;
    this.configuration = configuration;
    this.pool = pool;
    this.writer = writer;
    this.replica = replica;
  }

  static boolean isDue(Entry account, Configuration configuration) {
    return lacksOldPassword(account, configuration) && !wasDeletedHere(account);
  }

  /**
   * For an account without a password. A follower deletes it too, but together with a new
   * pwdLastSet, when it has changed in the old directory.
   */
  static boolean wasDeletedHere(Entry account) {
    return Account.passwordVersion(account) > account.version(LAST_SET);
  }

  static boolean lacksOldPassword(Entry account, Configuration configuration) {
    return (Account.passwords(account).isEmpty() || configuration.hasMarkOfNoPassword(account))
        && !configuration.values(GeneralSetting.OLD_DIRECTORY).isEmpty()
        && OldDirectory.gave(account)
        && account.has(View.CONTROL_FLAGS.attr(account.schema()));
  }

  /** Fails as busy if no old server can say, or the hash cannot be saved. */
  CompletableFuture<PasswordPool.Check> check(HashTurn turn, Entry account, byte[] password) {
    if (!room.tryAcquire()) {
      return CompletableFuture.failedFuture(busy());
    }
    return CompletableFuture.supplyAsync(() -> ask(account, password), Thread::startVirtualThread)
        .whenComplete((_, _) -> room.release())
        .thenCompose(answer ->
            switch (answer) {
              case CURRENT -> store(turn, account, password);
              case PERHAPS_PREVIOUS ->
                  completedFuture(new PasswordPool.Check(Account.newestProof(account), null));
              case REFUSED -> completedFuture(PasswordPool.Check.NOT_HASHED);
            });
  }

  /** The entry that has the account's name there must be the same one, and no namesake. */
  private Answer ask(Entry account, byte[] password) {
    byte[] authority =
        configuration.values(GeneralSetting.OLD_AUTHORITY).stream().findAny().orElse(null);
    for (byte[] url : configuration.values(GeneralSetting.OLD_DIRECTORY)) {
      OldDirectory old = new OldDirectory(new String(url, UTF_8), authority);
      try (LDAPConnection connection = old.connect(ANSWER_LIMIT)) {
        connection.bind(new SimpleBindRequest(account.toString(), password));
        SearchResultEntry own =
            connection.getEntry(
                account.toString(), "entryUUID", "objectGUID", "nsUniqueId", LAST_SET);
        if (own == null || !Objects.equals(account.uuid(), OldDirectory.uuidOf(own))) {
          return Answer.REFUSED;
        }
        long setAt = Objects.requireNonNullElse(own.getAttributeValueAsLong(LAST_SET), 0L);
        if (setAt <= 0 || setAt >= followedLastSet(account)) {
          // A forced reset leaves no time, but came before it was followed.
          Instant changed =
              own.hasAttributeValue(LAST_SET, "0")
                  ? Instant.ofEpochMilli(account.version(LAST_SET))
                  : Times.ofTicks(setAt);
          return isRecent(changed) ? Answer.PERHAPS_PREVIOUS : Answer.CURRENT;
        }
        LOG.log(
            System.Logger.Level.WARNING, old.url() + " has yet to hear of a change of password");
      } catch (IOException | LDAPException e) {
        if (e instanceof LDAPException answer && isRefusal(answer.getResultCode())) {
          return Answer.REFUSED;
        }
        LOG.log(
            System.Logger.Level.WARNING, old.url() + " cannot check a password: " + e.getMessage());
      }
    }
    throw busy();
  }

  /** The stored value is the old directory's. The attribute as it is shown is a view. */
  static long followedLastSet(Entry account) {
    return Stream.ofNullable(account.state().attribute(LAST_SET))
        .flatMap(stored -> stored.values().stream())
        .map(value -> new String(value, UTF_8))
        .filter(text -> text.matches("[0-9]{1,18}"))
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }

  /** Whether the old directory may still take the password from before a change at that time. */
  private boolean isRecent(Instant changed) {
    long seconds =
        configuration.values(GeneralSetting.OLD_PASSWORD_PERIOD).stream()
            .mapToLong(value -> Long.parseLong(new String(value, UTF_8)))
            .findAny()
            .orElse(USUAL_OLD_PASSWORD_PERIOD.toSeconds());
    return seconds > 0 && replica.timeMillis() < changed.plusSeconds(seconds).toEpochMilli();
  }

  private static boolean isRefusal(ResultCode code) {
    return List.of(
            ResultCode.INVALID_CREDENTIALS,
            ResultCode.CONSTRAINT_VIOLATION,
            ResultCode.UNWILLING_TO_PERFORM,
            ResultCode.INAPPROPRIATE_AUTHENTICATION,
            ResultCode.NO_SUCH_OBJECT)
        .contains(code);
  }

  private CompletableFuture<PasswordPool.Check> store(
      HashTurn turn, Entry account, byte[] password) {
    ServiceKeys.Written written =
        new ServiceKeys.Written(account, List.of(), directory.schema(), configuration);
    return pool.hash(turn, password)
        .thenCombine(
            ServiceKeys.derive(password, written, pool, turn),
            (hash, keys) -> {
              long now = replica.timeMillis();
              // The password is learned and not changed, so Kerberos keys from there still hold.
              List<Mod> mods = keys.mods(written, now, ServiceKeys.PRINCIPAL_KEY::equals);
              mods.add(new Mod(Mod.Kind.REPLACE, Types.USER_PASSWORD.attr(), List.of(hash)));
              return mods;
            })
        .thenCompose(mods -> new FirstPassword(account).submit(writer, mods))
        .thenCompose(_ -> {
          // Another sign-in or a reset may have come first.
          List<byte[]> stored =
              directory.get(account.id()) instanceof Entry now ? Account.passwords(now) : List.of();
          return stored.isEmpty()
              ? CompletableFuture.failedFuture(busy())
              : pool.check(turn, stored, password);
        });
  }

  private static CompletionException busy() {
    return new CompletionException(
        Refusal.of(ResultCode.BUSY, "the password cannot be checked now; try again"));
  }

  private static final class FirstPassword extends OwnWrite {
    FirstPassword(Entry account) {
      super(
          account,
          current ->
              Account.passwords(current).isEmpty()
                  && Account.passwordVersion(current) == Account.passwordVersion(account));
    }

    @Override
    public Edit versioned(Edit edit, Entry current, long timeMillis) {
      return edit instanceof Edit.Replace replace
          ? new Edit.Restate(
              replace.attribute(), current.version(replace.attribute()), replace.values())
          : edit;
    }
  }
}
