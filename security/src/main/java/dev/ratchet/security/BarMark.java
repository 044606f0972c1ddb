package dev.ratchet.security;

import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.Mod;
import dev.ratchet.model.Format;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import java.util.Arrays;
import java.util.List;

/**
 * What shows that an account was barred or deleted, even after that is undone. The bars' own stamps
 * will not do, since tools write {@code nsAccountLock: FALSE} again and again. So a write that bars
 * the account also stamps ratchetBarMark, which never has a value.
 */
record BarMark(long version, int deletions) {
  static final BarMark NONE = new BarMark(0, 0);

  static BarMark of(Entry account) {
    return new BarMark(account.version(Types.BAR_MARK.name()), account.state().deletions().size());
  }

  boolean isAfter(BarMark earlier) {
    return version > earlier.version || deletions > earlier.deletions;
  }

  /** The mark that joins a modify's change, if it needs one. */
  static List<Edit> edits(Entry current, List<Mod> mods, long timeMillis, int format) {
    if (format < Format.THIRD || mods.stream().noneMatch(mod -> marks(mod, current, timeMillis))) {
      return List.of();
    }
    long version = Math.max(of(current).version + 1, timeMillis);
    return List.of(new Edit.Restate(Types.BAR_MARK.name(), version, List.of()));
  }

  private static boolean marks(Mod mod, Entry current, long now) {
    AttributeType type = mod.attr().type();
    List<byte[]> set = mod.kind() == Mod.Kind.DELETE ? List.of() : mod.values();
    if (type.equals(Types.NS_ACCOUNT_LOCK)) {
      return set.stream().anyMatch(Account::isTrue);
    } else if (type.equals(Types.PWD_ACCOUNT_LOCKED_TIME)) {
      return set.stream().anyMatch(lock -> !Arrays.equals(lock, Account.lock(current)));
    } else if (type.equals(Types.PWD_START_TIME)) {
      return set.stream().anyMatch(start -> now < Account.millis(start, Account.NEVER));
    }
    // An end passes without a write, so it is also marked when it is taken back.
    return type.equals(Types.PWD_END_TIME)
        && (Account.pastItsEnd(current, now)
            || set.stream().anyMatch(end -> now >= Account.millis(end, now)));
  }
}
