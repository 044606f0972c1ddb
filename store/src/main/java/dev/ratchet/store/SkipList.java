package dev.ratchet.store;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Sorted keys in {@link Chunks}, each with the values that numbered batches gave it. One thread
 * adds. A reader takes no lock, and sees exactly the batches up to a number.
 */
final class SkipList {
  private static final int MAX_HEIGHT = 10;

  /** So many values of a key are condensed into one, which bounds the work of a read. */
  private static final int MAX_CHAIN = 16;

  // A node: its newest version, its key's length, its key, and its successor at each height.
  private static final int NEWEST = 0;
  private static final int KEY_LENGTH = 4;
  private static final int KEY = 8;

  // A version: the one before, its batch, how many earlier ones it needs, and its value.
  private static final int EARLIER = 0;
  private static final int BATCH = 4;
  private static final int NEEDED = 8;
  private static final int VALUE_LENGTH = 12;
  private static final int VALUE = 16;

  private final Family family;
  private final Chunks nodes;
  private final Chunks versions;
  private final int head;

  /** At each height, the last node before the key that was added last. */
  private final int[] before = new int[MAX_HEIGHT];

  SkipList(Family family, Chunks nodes, Chunks versions) {
    this.family = family;
    this.nodes = nodes;
    this.versions = versions;
    head = nodes.allocate(KEY + MAX_HEIGHT * Integer.BYTES);
    Arrays.fill(before, head);
  }

  void add(byte[] key, byte[] value, int batch) {
    int node = moveTo(key);
    if (node == Chunks.NOWHERE || compare(node, key) != 0) {
      insert(key, version(Chunks.NOWHERE, batch, 0, value));
    } else if (value.length > 0) {
      int earlier = nodes.read(node, NEWEST);
      int needed = (versions.read(earlier, NEEDED) + 1) % MAX_CHAIN;
      byte[] stored =
          needed > 0 ? value : family.condense(key, family.join(key, value(key, earlier), value));
      nodes.publish(node, NEWEST, version(earlier, batch, needed, stored));
    }
  }

  private void insert(byte[] key, int version) {
    int height =
        Math.min(
            MAX_HEIGHT,
            1 + Integer.numberOfTrailingZeros(ThreadLocalRandom.current().nextInt()) / 2);
    int node = nodes.allocate(KEY + Chunks.aligned(key.length) + height * Integer.BYTES);
    nodes.publish(node, NEWEST, version);
    nodes.publish(node, KEY_LENGTH, key.length);
    nodes.write(node, KEY, key);
    for (int level = 0; level < height; level++) {
      nodes.publish(node, link(node, level), successor(before[level], level));
      nodes.publish(before[level], link(before[level], level), node);
    }
  }

  private int version(int earlier, int batch, int needed, byte[] value) {
    int version = versions.allocate(VALUE + value.length);
    versions.publish(version, EARLIER, earlier);
    versions.publish(version, BATCH, batch);
    versions.publish(version, NEEDED, needed);
    versions.publish(version, VALUE_LENGTH, value.length);
    versions.write(version, VALUE, value);
    return version;
  }

  /** The first node whose key is not below this one. {@code path} gets the nodes before it. */
  private int firstFrom(byte[] key, int @Nullable [] path) {
    return descend(head, MAX_HEIGHT - 1, key, path);
  }

  /** The same for {@link #before}. Keys that come in order cost only the way between them. */
  private int moveTo(byte[] key) {
    if (before[0] != head && compare(before[0], key) >= 0) {
      return firstFrom(key, before);
    }
    int level = 0;
    while (level < MAX_HEIGHT - 1 && isBelow(successor(before[level + 1], level + 1), key)) {
      level++;
    }
    return descend(before[level], level, key, before);
  }

  private boolean isBelow(int node, byte[] key) {
    return node != Chunks.NOWHERE && compare(node, key) < 0;
  }

  private int descend(int from, int topLevel, byte[] key, int @Nullable [] path) {
    int node = from;
    int next = Chunks.NOWHERE;
    for (int level = topLevel; level >= 0; level--) {
      int bound = next;
      for (next = successor(node, level);
          next != bound && compare(next, key) < 0;
          next = successor(node, level)) {
        node = next;
      }
      if (path != null) {
        path[level] = node;
      }
    }
    return next;
  }

  private int link(int node, int level) {
    return KEY + Chunks.aligned(nodes.read(node, KEY_LENGTH)) + level * Integer.BYTES;
  }

  private int successor(int node, int level) {
    return nodes.read(node, link(node, level));
  }

  private int compare(int node, byte[] key) {
    return nodes.compare(node, KEY, nodes.read(node, KEY_LENGTH), key);
  }

  private byte[] keyOf(int node) {
    return nodes.copy(node, KEY, nodes.read(node, KEY_LENGTH));
  }

  private int versionAt(int node, int batch) {
    int version = nodes.read(node, NEWEST);
    while (version != Chunks.NOWHERE && versions.read(version, BATCH) > batch) {
      version = versions.read(version, EARLIER);
    }
    return version;
  }

  private int versionOf(byte[] key, int batch) {
    int node = firstFrom(key, null);
    return node == Chunks.NOWHERE || compare(node, key) != 0
        ? Chunks.NOWHERE
        : versionAt(node, batch);
  }

  private byte[] value(byte[] key, int version) {
    byte[] earlier =
        versions.read(version, NEEDED) == 0
            ? Database.NONE
            : value(key, versions.read(version, EARLIER));
    return family.join(
        key, earlier, versions.copy(version, VALUE, versions.read(version, VALUE_LENGTH)));
  }

  boolean holds(byte[] key, int batch) {
    return versionOf(key, batch) != Chunks.NOWHERE;
  }

  byte[] get(byte[] key, int batch) {
    int newest = versionOf(key, batch);
    if (newest == Chunks.NOWHERE) {
      return Database.NONE;
    }
    long bytes = 0;
    for (int left = versions.read(newest, NEEDED), at = newest;
        left >= 0;
        left--, at = versions.read(at, EARLIER)) {
      bytes += versions.read(at, VALUE_LENGTH);
    }
    ReadLimit.requireRoomFor(bytes);
    return value(key, newest);
  }

  byte @Nullable [] lastBefore(byte[] key, int batch) {
    int[] path = new int[MAX_HEIGHT];
    for (firstFrom(key, path); path[0] != head; firstFrom(keyOf(path[0]), path)) {
      if (versionAt(path[0], batch) != Chunks.NOWHERE) {
        return keyOf(path[0]);
      }
    }
    return null;
  }

  KeyScan from(byte[] key, int batch) {
    return new KeyScan() {
      private int following = firstFrom(key, null);
      private int node;
      private int version;

      @Override
      public boolean next() {
        while (following != Chunks.NOWHERE) {
          node = following;
          following = successor(node, 0);
          version = versionAt(node, batch);
          if (version != Chunks.NOWHERE) {
            return true;
          }
        }
        return false;
      }

      @Override
      public byte[] key() {
        return keyOf(node);
      }

      @Override
      public byte[] value() {
        return SkipList.this.value(key(), version);
      }
    };
  }
}
