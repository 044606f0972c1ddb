package dev.ratchet.store.layer;

import java.util.function.IntPredicate;

/** Binary search over places whose items are not objects. */
final class Bisection {
  private Bisection() {}

  /** The last place that passes a test which only leading places pass, or else 0. */
  static int last(int places, IntPredicate test) {
    int low = 0;
    for (int high = places - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (test.test(middle)) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
