package dev.ratchet.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.Lists;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a timed lockout apart from the permanent lock, though clients see both in
 * pwdAccountLockedTime. There a lockout has a low version, so that it never overwrites a permanent
 * lock, and so it also loses to that lock's earlier removal. ratchetLockoutEnd, which is START#END,
 * holds the lockout alone and has ordinary versions. Each write gives both. Where a merge leaves
 * them from different writes, a permanent lock counts, or else the later write.
 *
 * <p>A server of format 3 gives both a low version, so that its lockout can lose both. Its bar mark
 * still says when it was made.
 */
public final class LaterLockout {
  /** How the value of a permanent lock usually begins. */
  private static final String PERMANENT = "000001010000";

  private static final Instant PERMANENT_TIME = Instant.parse("0000-01-01T00:00:00Z");

  /** The option of the bar mark that a permanent lock stamps. */
  public static final String PERMANENT_OPTION = ";x-lock";

  private static final String LOCK = Types.PWD_ACCOUNT_LOCKED_TIME.name();
  private static final String LOCKOUT = Types.LOCKOUT_END.name();

  private static final String LOCKOUT_MARK = Types.BAR_MARK.name();
  private static final String PERMANENT_MARK = LOCKOUT_MARK + PERMANENT_OPTION;
  private static final byte[] PERMANENT_MARK_BYTES = PERMANENT_MARK.getBytes(UTF_8);

  private LaterLockout() {}

  /** Whether a lock is no lockout: it has the special time, in any spelling, or is no time. */
  public static boolean isPermanent(byte[] lock) {
    return text(lock).startsWith(PERMANENT)
        || !(Times.parse(lock) instanceof Instant time)
        || time.equals(PERMANENT_TIME);
  }

  /** Whether a row has to be looked at though it has no value that this {@link #involves}. */
  public static boolean mayBeMarkedIn(Row row) {
    return row.mayHaveRemoved(PERMANENT_MARK_BYTES);
  }

  /**
   * Whether a row with this attribute has to be looked at. No flag in the row can tell, since a
   * server of format 3 merges such writes and sets none.
   */
  public static boolean involves(Attr attr) {
    return attr.type().equals(Types.PWD_ACCOUNT_LOCKED_TIME)
        || attr.type().equals(Types.LOCKOUT_END);
  }

  /** What pwdAccountLockedTime shows, which may be no value, or null if that is what it stores. */
  public static @Nullable AttributeState start(EntryState state) {
    if (!(state.attribute(LOCKOUT) instanceof AttributeState.Whole lockout)
        || !(state.attribute(LOCK) instanceof AttributeState.Whole lock)
        || Lists.any(lock.values(), LaterLockout::isPermanent)) {
      return null;
    }
    if (state.attribute(PERMANENT_MARK) != null
        && state.attribute(LOCKOUT_MARK) instanceof AttributeState.Whole mark
        && mark.version() > lockout.version()
        && isLater(mark, lock)
        && isLater(mark, lockout)) {
      String start = Times.text(mark.stamp().timeMillis());
      return AttributeState.Whole.of(LOCK, List.of(start.getBytes(UTF_8)), mark.stamp());
    }
    if (lockout.stamp().timeMillis() > dateOf(lock, state) && !isOneWrite(lockout, lock)) {
      List<byte[]> start =
          lockout.values().stream()
              .map(value -> text(value).split("#", 2)[0].getBytes(UTF_8))
              .toList();
      return AttributeState.Whole.of(LOCK, start, lockout.stamp());
    }
    return null;
  }

  /** A lockout that was saved late has its beginning as the version of its mark. */
  private static long dateOf(AttributeState.Whole lock, EntryState state) {
    long saved = lock.stamp().timeMillis();
    return state.attribute(LOCKOUT_MARK) instanceof AttributeState.Whole mark
            && isOneWrite(mark, lock)
        ? Math.min(saved, mark.version())
        : saved;
  }

  private static boolean isOneWrite(AttributeState.Whole one, AttributeState.Whole other) {
    return one.stamp().origin().equals(other.stamp().origin())
        && one.stamp().originUsn() == other.stamp().originUsn();
  }

  private static boolean isLater(AttributeState.Whole one, AttributeState.Whole other) {
    return one.stamp().timeMillis() > other.stamp().timeMillis();
  }

  private static String text(byte[] value) {
    return new String(value, UTF_8);
  }
}
