package dev.ratchet.security.policy;

import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.state.LaterLockout;
import dev.ratchet.state.change.Edit;
import dev.ratchet.write.request.Mod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What shows that an account was barred or deleted, even after that is undone. The bars' own stamps
 * will not do, since tools write {@code nsAccountLock: FALSE} again and again. So a write that bars
 * the account also stamps ratchetBarMark, which never has a value.
 *
 * @param versions the sum over the kinds of bar, none of whose versions ever goes back
 */
public record BarMark(long versions, int deletions) {
  public static final BarMark NONE = new BarMark(0, 0);

  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final List<AttributeType> BARS =
      List.of(
          Types.PWD_ACCOUNT_LOCKED_TIME,
          Types.LOCKOUT_END,
          Types.NS_ACCOUNT_LOCK,
          Types.PWD_START_TIME,
          Types.PWD_END_TIME);

  /** Each has a stamp of its own, because a bar outlives a later one of another kind. */
  public enum Kind {
    LOCKOUT(""),
    LOCK(LaterLockout.PERMANENT_OPTION),
    DISABLE(";x-disable"),
    START(";x-start"),
    END(";x-end");

    private final String attribute;

    Kind(String option) {
      attribute = Types.BAR_MARK.name() + option;
    }

    /** It rises with each bar of this kind. */
    public long version(Entry account) {
      return account.version(attribute);
    }

    /** The mark that joins a modify's change. */
    public Edit edit(Entry current, long timeMillis) {
      return new Edit.Restate(
          attribute, Math.max(current.version(attribute) + 1, timeMillis), List.of());
    }
  }

  public static BarMark of(Entry account) {
    long versions = 0;
    for (Kind kind : KINDS) {
      versions += account.version(kind.attribute);
    }
    return new BarMark(versions, account.row().deletions().size());
  }

  public boolean isAfter(BarMark earlier) {
    return versions > earlier.versions || deletions > earlier.deletions;
  }

  /** The kinds of bar that a modify sets. */
  public static List<Kind> kinds(
      Entry current, List<Mod> mods, Configuration configuration, long now) {
    if (!Lists.any(mods, mod -> mayBar(mod, current))) {
      return List.of();
    }
    return KINDS.stream().filter(kind -> sets(kind, current, mods, configuration, now)).toList();
  }

  /** Not so for the lift of a lock that is not there, which comes with every password reset. */
  private static boolean mayBar(Mod mod, Entry current) {
    AttributeType type = mod.attr().type();
    if (!BARS.contains(type)) {
      return asksForFactor(mod);
    }
    return !mod.values().isEmpty()
        || type.equals(Types.PWD_END_TIME)
        || Account.lock(current) != null;
  }

  private static boolean sets(
      Kind kind, Entry current, List<Mod> mods, Configuration configuration, long now) {
    return switch (kind) {
      case LOCKOUT -> locksOut(current, mods, configuration, now);
      case LOCK -> given(mods, Types.PWD_ACCOUNT_LOCKED_TIME).stream().anyMatch(Bars::isPermanent);
      case DISABLE ->
          given(mods, Types.NS_ACCOUNT_LOCK).stream().anyMatch(Bars::isTrue)
              || mods.stream().anyMatch(BarMark::asksForFactor);
      case START -> now < Account.start(given(mods, Types.PWD_START_TIME));
      // An end passes without a write, so it is also marked when it is taken back.
      case END ->
          (ModifiedValues.touches(mods, Types.PWD_END_TIME)
                  && now >= Account.end(current.values(Types.PWD_END_TIME.attr())))
              || now >= Account.end(given(mods, Types.PWD_END_TIME));
    };
  }

  private static boolean asksForFactor(Mod mod) {
    return mod.kind() != Mod.Kind.DELETE
        && SignInTerms.isFactor(mod.attr().type().key(), mod.values());
  }

  /** Not for a lockout that is over, as a copy from another server may hold. */
  private static boolean locksOut(
      Entry current, List<Mod> mods, Configuration configuration, long now) {
    if (!ModifiedValues.touches(mods, Types.PWD_ACCOUNT_LOCKED_TIME)
        && !ModifiedValues.touches(mods, Types.LOCKOUT_END)) {
      return false;
    }
    byte[] lock = after(current, mods, Types.PWD_ACCOUNT_LOCKED_TIME);
    byte[] end = after(current, mods, Types.LOCKOUT_END);
    return lock != null
        && !Bars.isPermanent(lock)
        && now < Account.lockoutEnd(current, lock, end, configuration);
  }

  private static byte @Nullable [] after(Entry current, List<Mod> mods, AttributeType type) {
    return ModifiedValues.touches(mods, type)
        ? given(mods, type).stream().reduce((_, last) -> last).orElse(null)
        : current.first(type.attr());
  }

  private static List<byte[]> given(List<Mod> mods, AttributeType type) {
    return mods.stream()
        .filter(mod -> mod.kind() != Mod.Kind.DELETE && mod.attr().type().equals(type))
        .flatMap(mod -> mod.values().stream())
        .toList();
  }
}
