package dev.ratchet.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * For code that runs for every request or change. There a stream over a few items costs several
 * times as much as the work on them.
 */
public final class Lists {
  private Lists() {}

  public static <T> boolean any(List<T> items, Predicate<? super T> test) {
    for (T item : items) {
      if (test.test(item)) {
        return true;
      }
    }
    return false;
  }

  public static <T> List<T> filter(List<T> items, Predicate<? super T> test) {
    List<T> passed = new ArrayList<>();
    for (T item : items) {
      if (test.test(item)) {
        passed.add(item);
      }
    }
    return passed;
  }

  public static <T, R> List<R> map(List<T> items, Function<? super T, ? extends R> function) {
    List<R> results = new ArrayList<>(items.size());
    for (T item : items) {
      results.add(function.apply(item));
    }
    return results;
  }
}
