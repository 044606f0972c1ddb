package dev.ratchet.reference.draw;

import dev.ratchet.reference.model.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Drops steps, and words of steps, for as long as a history still fails. Rules, crowds and hoards
 * stay whole.
 */
public final class Shrinker {
  /** A step needs its subject and its name, or its first edit. */
  private static final int LEAST_WORDS = 2;

  private final Predicate<List<Step>> fails;
  private List<Step> steps;

  private Shrinker(List<Step> steps, Predicate<List<Step>> fails) {
    this.steps = steps;
    this.fails = fails;
  }

  public static List<Step> shrink(List<Step> failing, Predicate<List<Step>> fails) {
    Shrinker shrinker = new Shrinker(failing, fails);
    for (int length = failing.size() / 2; length > 1; length /= 2) {
      shrinker.dropRuns(length);
    }
    for (List<Step> last = List.of(); !last.equals(shrinker.steps); ) {
      last = shrinker.steps;
      shrinker.dropRuns(1);
      shrinker.dropWords();
    }
    return shrinker.steps;
  }

  private void dropRuns(int length) {
    for (int end = steps.size(); end > 0; end -= length) {
      List<Step> fewer = new ArrayList<>(steps);
      fewer.subList(Math.max(0, end - length), end).clear();
      keepIfFailing(fewer);
    }
  }

  private void dropWords() {
    for (int at = 0; at < steps.size(); at++) {
      if (steps.get(at).toString().matches(".*(,config|add k|hoard).*")) {
        continue;
      }
      int first = steps.get(at).verb().equals("modify") ? 1 : LEAST_WORDS;
      for (int word = steps.get(at).words().size() - 1; word >= first; word--) {
        List<String> words = new ArrayList<>(steps.get(at).words());
        words.remove(word);
        if (words.size() >= LEAST_WORDS) {
          List<Step> simpler = new ArrayList<>(steps);
          simpler.set(at, steps.get(at).withWords(words));
          keepIfFailing(simpler);
        }
      }
    }
  }

  private void keepIfFailing(List<Step> candidate) {
    if (fails.test(candidate)) {
      steps = candidate;
    }
  }
}
