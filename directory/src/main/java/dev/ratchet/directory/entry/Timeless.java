package dev.ratchet.directory.entry;

import dev.ratchet.directory.published.PublishedState;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a client's request refuse to judge the end of a membership by a guessed time. Other readers,
 * such as the one that applies changes, must go on.
 */
public final class Timeless {
  private static final ScopedValue<LongPredicate> GROUPS = ScopedValue.newInstance();

  private Timeless() {}

  /**
   * Without the time, a read in there throws {@link BusyEntryException} if any time would change
   * its answer.
   */
  public static <T extends @Nullable Object> T ifUnknown(
      PublishedState published, Supplier<T> request) {
    return ifUnknown(published, _ -> true, request);
  }

  /** The same, for a request to which only the members of those groups matter. */
  public static <T extends @Nullable Object> T ifUnknown(
      PublishedState published, LongPredicate groups, Supplier<T> request) {
    return published.knowsTime.getAsBoolean()
        ? request.get()
        : ScopedValue.where(GROUPS, groups).call(request::get);
  }

  static boolean isAskedOf(long group) {
    return GROUPS.isBound() && GROUPS.get().test(group);
  }
}
