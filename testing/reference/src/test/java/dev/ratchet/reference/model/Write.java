package dev.ratchet.reference.model;

import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * A saved request.
 *
 * @param number its place in real time
 * @param seen the numbers of the writes that its server had
 * @param tested the attributes that its condition read
 */
record Write(int number, int hour, BitSet seen, Set<Attribute> tested, List<Fact> facts) {
  boolean saw(Write other) {
    return other.number == number || seen.get(other.number);
  }

  boolean isAfter(Write other) {
    return number > other.number;
  }
}
