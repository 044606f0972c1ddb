package dev.ratchet.store.layer;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * Puts each of a column's tokens into a form, in passes from the finest likeness to the coarsest.
 * Any grouping is stored without loss, so a hash that collides costs only space.
 */
final class Grouping {
  /** The distinct keys that one pass tracks. */
  private static final int MAX_KEYS = 1 << 12;

  /** So many tokens are worth a form of their own. */
  private static final int FREQUENT = 12;

  private static final int NONE = -1;

  /** By token. */
  final int[] forms;

  private final int[] slots;
  private final long[] keys;
  private final int[] tallies;
  private int formCount;
  private int ungrouped;

  Grouping(int tokens) {
    forms = new int[tokens];
    slots = new int[tokens];
    Arrays.fill(forms, NONE);
    ungrouped = tokens;
    keys = new long[4 * Integer.highestOneBit(Math.min(tokens, MAX_KEYS))];
    tallies = new int[keys.length];
  }

  /** Gives a form to each key that many of the remaining tokens have. */
  void groupFrequent(IntToLongFunction keyOf) {
    groupFrequent(keyOf, FREQUENT);
  }

  /** The same where a form saves so much that it pays from {@code least} tokens. */
  void groupFrequent(IntToLongFunction keyOf, int least) {
    if (ungrouped >= least) {
      group(keyOf, least);
    }
  }

  /** The last pass. There may be at most a few hundred keys. */
  void groupRest(IntToLongFunction keyOf) {
    groupFrequent(keyOf, 1);
  }

  private void group(IntToLongFunction keyOf, int least) {
    if (!tally(keyOf)) {
      return;
    }
    int[] formOfSlot = new int[keys.length];
    for (int slot = 0; slot < keys.length; slot++) {
      formOfSlot[slot] = tallies[slot] >= least ? formCount++ : NONE;
      ungrouped -= tallies[slot] >= least ? tallies[slot] : 0;
    }
    for (int token = 0; token < forms.length; token++) {
      if (forms[token] == NONE) {
        forms[token] = formOfSlot[slots[token]];
      }
    }
  }

  /** False if it gave up, because the table filled with hardly a repeat. */
  private boolean tally(IntToLongFunction keyOf) {
    Arrays.fill(tallies, 0);
    for (int token = 0, distinct = 0, repeats = 0; token < forms.length; token++) {
      if (forms[token] != NONE) {
        continue;
      }
      long key = keyOf.applyAsLong(token);
      int slot = (int) Hashes.mix(key) & (keys.length - 1);
      while (tallies[slot] != 0 && keys[slot] != key) {
        slot = (slot + 1) & (keys.length - 1);
      }
      slots[token] = slot;
      if (tallies[slot] != 0) {
        tallies[slot]++;
        repeats++;
      } else if (distinct++ < MAX_KEYS) {
        keys[slot] = key;
        tallies[slot] = 1;
      } else if (repeats < MAX_KEYS / 4) {
        return false;
      }
    }
    return true;
  }

  int[] tokensByForm() {
    int[] counts = new int[formCount];
    for (int form : forms) {
      counts[form]++;
    }
    return counts;
  }
}
