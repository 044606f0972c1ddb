package dev.ratchet.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/** Several scans as one. A key that several have comes once, with their values joined. */
final class MergedScan implements KeyScan {
  private static final class Source implements Comparable<Source> {
    final KeyScan scan;
    final int age;
    byte[] key = Database.NONE;

    Source(KeyScan scan, int age) {
      this.scan = scan;
      this.age = age;
    }

    @Override
    public int compareTo(Source other) {
      int order = Arrays.compareUnsigned(key, other.key);
      return order != 0 ? order : Integer.compare(age, other.age);
    }
  }

  private final Family family;
  private final PriorityQueue<Source> ahead = new PriorityQueue<>();
  private final List<Source> current = new ArrayList<>();

  static KeyScan of(Family family, List<KeyScan> scans) {
    return scans.size() == 1 ? scans.getFirst() : new MergedScan(family, scans);
  }

  private MergedScan(Family family, List<KeyScan> scans) {
    this.family = family;
    scans.forEach(scan -> current.add(new Source(scan, current.size())));
  }

  @Override
  public boolean next() {
    for (Source source : current) {
      if (source.scan.next()) {
        source.key = source.scan.key();
        ahead.add(source);
      }
    }
    current.clear();
    while (ahead.peek() instanceof Source lowest
        && (current.isEmpty() || Arrays.equals(lowest.key, key()))) {
      current.add(ahead.remove());
    }
    return !current.isEmpty();
  }

  @Override
  public byte[] key() {
    return current.getFirst().key;
  }

  @Override
  public byte[] value() {
    byte[] value = Database.NONE;
    for (Source source : current) {
      value = family.join(source.key, value, source.scan.value());
    }
    return value;
  }
}
