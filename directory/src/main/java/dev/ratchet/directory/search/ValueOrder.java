package dev.ratchet.directory.search;

import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.MatchingRule;
import dev.ratchet.schema.Types;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists entries by the values of one attribute, from its index, for one thread at a time. An entry
 * comes once for each value, and may not come at all if its values change meanwhile.
 */
public final class ValueOrder {
  private static final int KEYS_A_SCAN = 256;

  /** The most memory that it keeps between calls. */
  public static final int HELD_BYTES = KEYS_A_SCAN * Keys.MAX_INDEX_KEY_BYTES;

  private final PublishedState published;
  private final Index index;
  private final boolean downward;
  private final boolean anyBytes;
  private final ArrayDeque<byte[]> keys = new ArrayDeque<>();
  private byte[] last;
  private byte[] passedBelow = {};
  private boolean ended;

  private ValueOrder(PublishedState published, Index index, boolean downward, boolean anyBytes) {
    this.anyBytes = anyBytes;
    this.downward = downward;
    this.published = published;
    this.index = index;
    last = Keys.index(index.number() + (downward ? 1 : 0));
  }

  /** Null unless an index has all the values that clients see, as that rule prepares them. */
  public static @Nullable ValueOrder of(
      PublishedState published, AttributeType type, MatchingRule rule, boolean downward) {
    boolean indexedAsShown =
        rule == type.rule()
            && type.view() == null
            && !type.operational()
            && !type.holdsNames()
            && !type.equals(Types.OBJECT_CLASS);
    return indexedAsShown && published.catalog().ready(type, false) instanceof Index index
        ? new ValueOrder(published, index, downward, rule == MatchingRule.OCTET_STRING)
        : null;
  }

  /** It ends early if the index is dropped. */
  public boolean hasNext() {
    if (keys.isEmpty() && !ended) {
      keys.addAll(
          downward
              ? LastKeys.of(Keys.index(index.number()), last, KEYS_A_SCAN, this::firstKeys)
                  .reversed()
              : firstKeys(Keys.next(last), Keys.index(index.number() + 1)));
      // The catalog changes before an index's keys go, so it is asked after the scan.
      if (!published.catalog().indexes().contains(index)) {
        keys.clear();
      }
      ended = keys.isEmpty();
    }
    return !ended;
  }

  private List<byte[]> firstKeys(byte[] from, byte[] to) {
    List<byte[]> found = new ArrayList<>();
    published
        .store()
        .database()
        .scan(Family.INDEX, from, to, at -> found.add(at.key()) && found.size() < KEYS_A_SCAN);
    return found;
  }

  /** The next entry's ID. */
  public long next() {
    last = keys.remove();
    int end = Keys.INDEX_NUMBER_BYTES;
    // A key has a zero after its value, so keys are in the values' order only up to the first one.
    while (last[end] != 0) {
      end++;
    }
    passedBelow = Arrays.copyOfRange(last, Keys.INDEX_NUMBER_BYTES, end);
    return Keys.lastNumber(last);
  }

  /**
   * True only if this entry has just come for this prepared value, after all that go before it. The
   * entries of one value come in the order of their IDs, unless it is cut short or may hold a zero.
   */
  public boolean isAt(byte[] value, long id) {
    return !anyBytes
        && value.length < Keys.MAX_TERM_VALUE_BYTES - 1
        && Arrays.equals(last, Keys.posting(index.number(), value, id));
  }

  /** True only if the entries with this prepared value, or any before it, have all come. */
  public boolean hasPassed(byte[] value) {
    return downward
        ? Arrays.compareUnsigned(Keys.prefix(index.number(), value), last) > 0
        : Arrays.compareUnsigned(value, passedBelow) < 0;
  }
}
