package dev.ratchet.security.policy;

import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a write changes pwdAccountLockedTime, which shows the permanent lock or else a lockout's
 * start, and ratchetLockoutEnd, which holds the lockout alone. Every write of one gives both.
 * {@link LockVersion} says how they merge.
 */
public final class LockEdits {
  private static final Attr LOCK = Types.PWD_ACCOUNT_LOCKED_TIME.attr();
  private static final Attr END = Types.LOCKOUT_END.attr();

  private LockEdits() {}

  public static boolean isLock(Mod mod) {
    return mod.attr().equals(LOCK);
  }

  /** It is written even where no lockout shows, since another server may have saved one. */
  public static Mod lift() {
    return new Mod(Mod.Kind.REPLACE, LOCK, List.of());
  }

  /**
   * The modifications, with both attributes written if either is. A lockout that comes without its
   * end gets the one that the policy gives now.
   *
   * @param current null for an add
   */
  public static List<Mod> complete(
      @Nullable Entry current, List<Mod> mods, Configuration configuration) throws Refusal {
    if (!Lists.any(mods, mod -> isLock(mod) || mod.attr().equals(END))) {
      return mods;
    }
    List<byte[]> locks = ModifiedValues.after(current, LOCK, mods);
    byte[] lock = locks.isEmpty() ? null : locks.getLast();
    List<Mod> all = Lists.filter(mods, mod -> !mod.attr().equals(END));
    if (lock != null && !Bars.isPermanent(lock)) {
      byte[] given = ModifiedValues.after(current, END, mods).stream().findFirst().orElse(null);
      all.add(Account.endOf(lock, Account.lockoutEnd(current, lock, given, configuration)));
    } else if (current != null) {
      all.add(new Mod(Mod.Kind.REPLACE, END, List.of()));
    }
    if (current != null && !Lists.any(mods, LockEdits::isLock) && !Bars.isPermanent(lock)) {
      all.add(new Mod(Mod.Kind.REPLACE, LOCK, locks));
    }
    return all;
  }

  /** That of the last write to the lock or the lockout. */
  public static Stamp stamp(Entry entry) {
    Stamp lock = stamp(entry, LOCK);
    Stamp lockout = stamp(entry, END);
    return lockout.timeMillis() > lock.timeMillis() ? lockout : lock;
  }

  static Stamp stamp(Entry entry, Attr attr) {
    return entry.state().attribute(attr.name()) instanceof AttributeState.Whole whole
        ? whole.stamp()
        : EntryState.IMPORTED;
  }
}
