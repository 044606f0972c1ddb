package dev.ratchet.ldap.results;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.ValueOrder;
import dev.ratchet.ldap.capacity.ClientMemory;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.MatchingRule;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Server-side sort (RFC 2891). It is a heap, so that the work spreads evenly over slices. */
public final class ServerSideSort {
  public static final String RESPONSE_OID = "1.2.840.113556.1.4.474";
  static final int MAX_KEYS = 8;
  static final int MAX_ENTRIES = 1_000_000;

  private static final int OVERHEAD_BYTES = 40;

  private final List<Key> keys;
  private final ClientMemory memory;
  private final PriorityQueue<Row> rows = new PriorityQueue<>(this::compare);
  private long heldBytes;

  private record Key(Attr attr, MatchingRule rule, boolean reverse) {
    int compare(byte @Nullable [] left, byte @Nullable [] right) {
      int upward =
          left == null || right == null
              ? Boolean.compare(left == null, right == null)
              : Arrays.compareUnsigned(left, right);
      return reverse ? -upward : upward;
    }
  }

  /** An absent value is null, and sorts after all others. */
  record Row(long id, byte[] @Nullable [] values) {}

  private ServerSideSort(List<Key> keys, ClientMemory memory) {
    this.keys = keys;
    this.memory = memory;
  }

  /** Throws the sortResult code if the keys cannot be used, or else protocolError. */
  public static ServerSideSort of(byte[] control, Schema schema, ClientMemory memory)
      throws LDAPException {
    List<Key> keys = new ArrayList<>();
    try {
      BerReader list = new BerReader(control).enter(Tag.SEQUENCE);
      do {
        if (keys.size() == MAX_KEYS) {
          throw new LDAPException(
              ResultCode.UNWILLING_TO_PERFORM, "a sort may have " + MAX_KEYS + " keys at most");
        }
        keys.add(key(list.enter(Tag.SEQUENCE), schema));
      } while (list.hasMore());
    } catch (BerException e) {
      throw RequestControl.SORT.malformed(e);
    }
    return new ServerSideSort(keys, memory);
  }

  public static byte[] response(ResultCode sortResult) {
    BerWriter out = new BerWriter(16);
    int value = out.begin(Tag.SEQUENCE);
    out.integer(Tag.ENUMERATED, sortResult.intValue());
    out.end(value);
    return out.toArray();
  }

  /**
   * Few attributes name an ordering rule, so any that can be compared sorts by its equality rule. A
   * rule that is named is used on any attribute, as in OpenLDAP.
   */
  private static Key key(BerReader in, Schema schema) throws LDAPException {
    Attr attr = schema.attr(in.text(Tag.OCTETS));
    String ruleName = in.optionalText(Tag.field(0));
    boolean reverse = in.flag(Tag.field(1));
    if (!attr.type().known()) {
      throw new LDAPException(ResultCode.NO_SUCH_ATTRIBUTE, "cannot sort by the unknown " + attr);
    }
    MatchingRule rule = ruleName == null ? attr.type().equality() : MatchingRule.named(ruleName);
    if (rule == null) {
      throw new LDAPException(
          ResultCode.INAPPROPRIATE_MATCHING, "there is no such ordering rule for " + attr);
    }
    return new Key(attr, rule, reverse);
  }

  public List<AttributeType> types() {
    return keys.stream().map(key -> key.attr.type()).toList();
  }

  void add(Entry entry, ReadAccess access) throws LDAPException {
    if (rows.size() == MAX_ENTRIES || memory.isTight()) {
      throw new LDAPException(
          ResultCode.ADMIN_LIMIT_EXCEEDED,
          "the result is too large to sort: stopped at " + rows.size() + " entries");
    }
    byte[][] values = new byte[keys.size()][];
    for (int i = 0; i < values.length; i++) {
      Key key = keys.get(i);
      if (access.attribute(entry, key.attr.type())) {
        values[i] = least(key, valuesOf(entry, key.attr, access));
      }
    }
    Row row = new Row(entry.id(), values);
    rows.add(row);
    heldBytes += weight(row);
  }

  /** An entry that has only values with options, such as a language, sorts by those. */
  private static List<byte[]> valuesOf(Entry entry, Attr attr, ReadAccess access) {
    return access.asSeen(entry, attr) instanceof Attribute seen
        ? seen.values()
        : entry.attributes().stream()
            .filter(stored -> attr.includes(stored.attr()))
            .flatMap(stored -> Stream.ofNullable(access.asSeen(entry, stored.attr())))
            .flatMap(tagged -> tagged.values().stream())
            .toList();
  }

  boolean isEmpty() {
    return rows.isEmpty();
  }

  boolean isNearlyFull() {
    return rows.size() >= MAX_ENTRIES * 9 / 10;
  }

  /** A reversed sort begins with the entries that have no value, which no index lists. */
  @Nullable ValueOrder indexOfFirstKey(Directory directory, Filter filter) {
    Key first = keys.getFirst();
    return first.reverse && !needsValue(filter, first.attr)
        ? null
        : ValueOrder.of(directory.published(), first.attr.type(), first.rule, first.reverse);
  }

  private static boolean needsValue(Filter filter, Attr attr) {
    return switch (filter) {
      case Filter.And and -> and.terms().stream().anyMatch(term -> needsValue(term, attr));
      case Filter.Or or -> or.terms().stream().allMatch(term -> needsValue(term, attr));
      case Filter.Constant _, Filter.Not _, Filter.Extensible _ -> false;
      case Filter.Leaf leaf -> attr.includes(leaf.attr());
    };
  }

  /** Whether the first entry that is left goes before all that the index has yet to give. */
  boolean startsWithin(ValueOrder index) {
    return rows.peek() instanceof Row first
        && first.values[0] instanceof byte[] value
        && (index.hasPassed(value) || (keys.size() == 1 && index.isAt(value, first.id)));
  }

  /** The first row that is left, which stays charged to this sort. */
  Row takeFirst() {
    return rows.remove();
  }

  /** For a row that was taken, and is no longer kept. */
  void release(Row row) {
    heldBytes -= weight(row);
  }

  Stream<Attr> attrs() {
    return keys.stream().map(Key::attr);
  }

  /** Tells the rows that go before an entry with this value of the first key. */
  Predicate<Row> before(byte[] value) throws LDAPException {
    Key first = keys.getFirst();
    if (!(first.rule.prepare(value) instanceof byte[] bound)) {
      throw new LDAPException(
          ResultCode.INAPPROPRIATE_MATCHING, "the value does not fit the syntax of " + first.attr);
    }
    return row -> first.compare(row.values[0], bound) < 0;
  }

  /** The ID of the first entry that is left. */
  long removeFirst() {
    Row row = rows.remove();
    release(row);
    return row.id;
  }

  long heldBytes() {
    return heldBytes;
  }

  private static byte @Nullable [] least(Key key, List<byte[]> values) {
    byte[] least = null;
    for (byte[] value : values) {
      byte[] normalized = key.rule.prepare(value);
      if (normalized != null && (least == null || Arrays.compareUnsigned(normalized, least) < 0)) {
        least = normalized;
      }
    }
    return least;
  }

  private static long weight(Row row) {
    long bytes = OVERHEAD_BYTES;
    for (byte[] value : row.values) {
      bytes += OVERHEAD_BYTES / 2 + (value == null ? 0 : value.length);
    }
    return bytes;
  }

  int compare(Row first, Row second) {
    for (int i = 0; i < keys.size(); i++) {
      int order = keys.get(i).compare(first.values[i], second.values[i]);
      if (order != 0) {
        return order;
      }
    }
    // Ties come as an index gives them. It lists no entry without a value.
    return keys.getFirst().reverse && first.values[0] != null
        ? Long.compare(second.id, first.id)
        : Long.compare(first.id, second.id);
  }
}
