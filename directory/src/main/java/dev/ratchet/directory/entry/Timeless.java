package dev.ratchet.directory.entry;

import dev.ratchet.directory.published.PublishedState;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a client's request refuse to judge the end of a membership by a guessed time. Other readers,
 * such as the one that applies changes, must go on.
 */
public final class Timeless {
  private static final ScopedValue<Boolean> ASKED = ScopedValue.newInstance();

  private Timeless() {}

  /**
   * Without the time, a read in there throws {@link BusyEntryException} if any time would change
   * its answer.
   */
  public static <T extends @Nullable Object> T ifUnknown(
      PublishedState published, Supplier<T> request) {
    return published.knowsTime.getAsBoolean()
        ? request.get()
        : ScopedValue.where(ASKED, true).call(request::get);
  }

  static boolean isAsked() {
    return ASKED.isBound();
  }
}
