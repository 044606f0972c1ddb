package dev.ratchet.security.signin;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.schema.Types;
import dev.ratchet.security.hashing.HashTurn;
import dev.ratchet.security.hashing.PasswordPool;
import dev.ratchet.security.password.Digest;
import dev.ratchet.security.password.StoredPassword;
import dev.ratchet.security.policy.Account;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.Edit;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Replaces a fast hash with Argon2id, when a sign-in has shown the password. The write keeps the
 * version of the hash that it replaces, so it loses to any change of password on any server.
 *
 * <p>A server does one at a time, about one a second, and only with a thread to spare. The others
 * wait for a later sign-in, so a shift change makes no storm of hashes or writes.
 */
public final class HashUpgrades {
  private static final long PAUSE_AFTER_FAILURE_MILLIS = 1000;
  private static final String PASSWORD = Types.USER_PASSWORD.name();

  private final Writer writer;
  private final ReplicaHandle replica;
  private final PasswordPool pool;
  private final ScheduledExecutorService timer;
  private final AtomicBoolean busy = new AtomicBoolean();
  private final UpgradePace pace = new UpgradePace(System.nanoTime());
  private volatile boolean enabled;

  public HashUpgrades(
      Writer writer, ReplicaHandle replica, PasswordPool pool, ScheduledExecutorService timer) {

    this.writer = writer;
    this.replica = replica;
    this.pool = pool;
    this.timer = timer;
  }

  public void enable() {
    enabled = true;
  }

  void signedIn(HashTurn turn, Entry account, byte[] stored, byte[] password) {
    if (enabled
        && !busy.get()
        && isFast(stored)
        && Account.passwords(account).size() == 1
        && pool.hasIdleThread()
        && pace.allows(System.nanoTime())
        && busy.compareAndSet(false, true)) {
      pace.count(System.nanoTime());
      var _ =
          pool.upgradeInSpareTime(
                  HashTurn.local("upgrade", turn.name()), password, Account.origin(account))
              .thenCompose(hash ->
                  new Upgrade(account, stored)
                      .submit(writer, mods(account, stored, hash), asOldAsPassword(account)))
              .whenComplete((saved, failure) -> {
                if (failure == null && saved) {
                  busy.set(false);
                } else {
                  var _ =
                      timer.schedule(
                          () -> busy.set(false), PAUSE_AFTER_FAILURE_MILLIS, TimeUnit.MILLISECONDS);
                }
              });
    }
  }

  /** With the password's own date, it overtakes no write that the password would not. */
  private WriteOptions asOldAsPassword(Entry account) {
    long setAt =
        account.state().attribute(PASSWORD) instanceof AttributeState.Whole whole
            ? whole.stamp().timeMillis()
            : 0;
    return WriteOptions.NONE.forRequester(
        new Requester() {
          @Override
          public void requireWaiting() {}

          @Override
          public long waitedMillis() {
            return Math.max(0, replica.timeMillis() - setAt);
          }
        });
  }

  private static List<Mod> mods(Entry account, byte[] stored, byte[] hash) {
    List<Mod> mods = new ArrayList<>(PasswordHistory.rehashed(account, stored, hash));
    mods.addFirst(new Mod(Mod.Kind.REPLACE, Types.USER_PASSWORD.attr(), List.of(hash)));
    return mods;
  }

  private static boolean isFast(byte[] stored) {
    StoredPassword parsed = StoredPassword.parse(stored);
    return parsed instanceof Digest || parsed instanceof StoredPassword.Clear;
  }

  private static final class Upgrade extends OwnWrite {
    Upgrade(Entry account, byte[] stored) {
      super(
          account,
          current ->
              current.state().attribute(PASSWORD) instanceof AttributeState.Whole whole
                  && whole.version() == account.version(PASSWORD)
                  && Account.holdsAny(current, List.of(stored)));
    }

    @Override
    public Edit versioned(Edit edit, Entry current, long timeMillis) {
      return edit instanceof Edit.Replace replace && replace.attribute().equals(PASSWORD)
          ? new Edit.Restate(PASSWORD, current.version(PASSWORD), replace.values())
          : edit;
    }
  }
}
