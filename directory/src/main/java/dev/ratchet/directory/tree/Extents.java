package dev.ratchet.directory.tree;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The search scopes that were lately found not to be small. Finding out costs as much as a few
 * hundred entries, and clients use the same bases all day. An old answer can only slow a search.
 */
public final class Extents {
  /** A small scope is quicker to walk than to plan for, and a vast one is quicker to scan. */
  public enum Extent {
    SMALL,
    LARGE,
    VAST
  }

  /** {@code small} is the most entries that count as few. */
  public record Question(long base, boolean deep, int small) {}

  private record Answer(Extent extent, long nanos) {}

  private static final int MAX_KEPT = 1000;
  private static final long KEPT_NANOS = 10_000_000_000L;

  private final Map<Question, Answer> answers = new ConcurrentHashMap<>();

  public @Nullable Extent recall(Question question) {
    Answer answer = answers.get(question);
    return answer == null || System.nanoTime() - answer.nanos > KEPT_NANOS ? null : answer.extent;
  }

  /** Returns {@code extent}. */
  public Extent remember(Question question, Extent extent) {
    if (extent != Extent.SMALL) {
      if (answers.size() >= MAX_KEPT) {
        answers.clear();
      }
      answers.put(question, new Answer(extent, System.nanoTime()));
    }
    return extent;
  }
}
