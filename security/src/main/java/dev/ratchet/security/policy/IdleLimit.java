package dev.ratchet.security.policy;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.write.request.Mod;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Since when a policy has had a ratchetMaxIdle. Sign-ins before that were not recorded, so idle
 * time counts from then. A change of the limit keeps that time in ratchetIdleSince.
 */
final class IdleLimit {
  private static final Attr LIMIT = Schema.standard().attr("ratchetMaxIdle");

  private IdleLimit() {}

  static boolean isOn(Entry policy) {
    return policy.first(LIMIT) instanceof byte[] value
        && PolicySetting.parse(value) instanceof Long seconds
        && seconds > 0;
  }

  /**
   * {@link Times#NEVER} if it has no limit.
   *
   * @param generalSince the same for the general policy, which held until this one had a limit
   */
  static long since(Entry policy, long generalSince) {
    if (!isOn(policy)) {
      return Times.NEVER;
    }
    long first = Math.min(writtenAt(policy), generalSince);
    long start =
        policy.first(Types.IDLE_SINCE.attr()) instanceof byte[] kept
            ? Times.millis(kept, first)
            : first;
    return Math.max(start, Math.min(returnAfterLong(policy), generalSince));
  }

  /** When it was last undeleted after a time in the bin that {@link #isLong}, or 0. */
  private static long returnAfterLong(Entry policy) {
    long seconds =
        Objects.requireNonNull(PolicySetting.parse(Objects.requireNonNull(policy.first(LIMIT))));
    long last = 0;
    for (long back : policy.returns()) {
      long gone =
          policy.state().deletions().stream()
              .mapToLong(deletion -> deletion.stamp().version())
              .filter(version -> version <= back)
              .max()
              .orElse(back);
      last = isLong(back - gone, seconds) ? back : last;
    }
    return last;
  }

  /** Whether a limit that has been off for so long counts from its return. */
  private static boolean isLong(long offMillis, long limitSeconds) {
    return offMillis / 1000 > limitSeconds / 2;
  }

  /** When its limit was turned off, or 0 if it has one or has never had one. */
  static long endedAt(Entry policy) {
    return !isOn(policy) && policy.has(Types.IDLE_SINCE.attr()) ? writtenAt(policy) : 0;
  }

  /** The shortest limit that could come back with its old start after that time without one. */
  static long shortestToReturn(long offMillis) {
    return Math.max(1, 2 * offMillis);
  }

  /** A conditional write keeps the version that it read, and only its stamp has the time. */
  private static long writtenAt(Entry policy) {
    return policy.row().attribute(LIMIT.name()) instanceof AttributeState.Whole whole
        ? Math.max(whole.version(), whole.stamp().timeMillis())
        : policy.version(LIMIT.name());
  }

  /** A modify, with what keeps that time. A limit of 0 had turned the recording off. */
  static List<Mod> keepingStart(Entry policy, List<Mod> mods, long generalSince, long now) {
    Mod start =
        policy.has(LIMIT)
            ? Account.timestamp(Types.IDLE_SINCE, Math.min(now, since(policy, generalSince)))
            : Mod.discard(Types.IDLE_SINCE);
    return Stream.concat(mods.stream(), Stream.of(start)).toList();
  }

  /** Whether a modify sets a limit that has been off for too long to keep its start. */
  static boolean returnsAfterLong(Entry policy, List<Mod> mods, long now) {
    return !isOn(policy)
        && writtenAt(policy) > 0
        && mods.stream()
            .filter(mod -> mod.kind() != Mod.Kind.DELETE && mod.attr().equals(LIMIT))
            .flatMap(mod -> mod.values().stream())
            .anyMatch(value ->
                PolicySetting.parse(value) instanceof Long seconds
                    && seconds > 0
                    && isLong(now - writtenAt(policy), seconds));
  }

  /** A modify, without the start that an undo or a backup brings. */
  static List<Mod> startingAnew(List<Mod> mods) {
    return Stream.concat(
            mods.stream().filter(mod -> !mod.attr().type().equals(Types.IDLE_SINCE)),
            Stream.of(Mod.discard(Types.IDLE_SINCE)))
        .toList();
  }

  static boolean isChangedBy(List<Mod> mods) {
    return ModifiedValues.touches(mods, LIMIT.type())
        && !ModifiedValues.touches(mods, Types.IDLE_SINCE);
  }
}
