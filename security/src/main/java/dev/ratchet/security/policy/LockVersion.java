package dev.ratchet.security.policy;

import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Versions;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.write.request.Mod;
import java.util.List;

/**
 * The version that one write gives pwdAccountLockedTime.
 *
 * <p>A mere lockout, or its lift, keeps the version that it saw, and so loses to any permanent lock
 * that its server had not seen. The store's {@code LaterLockout} makes the later of two such writes
 * show. A permanent lock, or its removal, has the change's version, unless it needs one that is far
 * ahead of the clock. The rest of the change must not have that, or it would beat later writes.
 */
public final class LockVersion {
  /** For a write that does not touch the lock. */
  public static final LockVersion NONE = new LockVersion(Kind.SHARED, 0);

  /** For one that neither sets nor ends a permanent lock. */
  public static final LockVersion KEPT = new LockVersion(Kind.KEPT, 0);

  private static final Attr LOCK = Types.PWD_ACCOUNT_LOCKED_TIME.attr();
  private static final String END = Types.LOCKOUT_END.name();
  private static final String MARK = Types.BAR_MARK.name();

  private enum Kind {
    KEPT,
    SHARED,
    AHEAD
  }

  private final Kind kind;
  private final long least;

  private LockVersion(Kind kind, long least) {
    this.kind = kind;
    this.least = least;
  }

  public static LockVersion of(Entry current, List<Mod> mods, long nowMillis) {
    List<Mod> locks = Lists.filter(mods, LockEdits::isLock);
    if (locks.isEmpty()) {
      return NONE;
    }
    boolean permanent = Lists.any(locks, mod -> anyPermanent(mod.values()));
    if (!permanent && !Bars.isPermanent(Account.lock(current))) {
      return KEPT;
    }
    // An account's first lockout has version 1.
    long least = Math.max(current.version(LOCK.name()), 1) + 1;
    boolean ahead = least > nowMillis + Versions.GIVING_UP_MILLIS;
    return new LockVersion(ahead ? Kind.AHEAD : Kind.SHARED, least);
  }

  private static boolean anyPermanent(List<byte[]> values) {
    return Lists.any(values, Bars::isPermanent);
  }

  /** Whether that attribute gets a version apart from the change's. */
  public boolean isOwn(Attr attr) {
    return kind != Kind.SHARED && attr.equals(LOCK);
  }

  /** The least version that the lock needs the change to have. */
  public long leastOfChange() {
    return kind == Kind.SHARED ? least : 0;
  }

  /** One edit of a modify, as it goes into the change. */
  public Edit versioned(Edit edit, Entry current, long timeMillis) {
    if (!(edit instanceof Edit.Replace(String name, List<byte[]> values))) {
      return edit;
    } else if (name.equals(LOCK.name()) && kind != Kind.SHARED) {
      return kind == Kind.KEPT
          ? kept(values, current, timeMillis)
          : new Edit.Restate(name, least, values);
    }
    // It must end a marked lockout that it has seen, even one from a clock that is ahead.
    return name.equals(END) && current.version(MARK) > Math.max(timeMillis, current.version(END))
        ? new Edit.Restate(END, current.version(MARK), values)
        : edit;
  }

  /** Orders the end of a lockout by when that began, however much later it is saved. */
  public static Edit datingEnd(Edit edit, Entry current, long dateMillis) {
    return edit instanceof Edit.Replace(String name, List<byte[]> values) && name.equals(END)
        ? new Edit.Restate(
            END,
            Math.max(Math.max(current.version(END), current.version(MARK)) + 1, dateMillis),
            values)
        : edit;
  }

  /** Where its time cannot win, it takes a step, which is still below the next version. */
  private static Edit kept(List<byte[]> values, Entry current, long timeMillis) {
    long seen = current.version(LOCK.name());
    Stamp last = LockEdits.stamp(current, LOCK);
    if (seen == 0 || seen != last.version()) {
      return new Edit.Restate(LOCK.name(), seen + 1, values);
    }
    return timeMillis > last.timeMillis()
        ? new Edit.Restate(LOCK.name(), seen, values)
        : new Edit.Restate(LOCK.name(), seen + 1, values, last.next());
  }
}
