package dev.ratchet.ldap.results;

import static java.util.stream.Collectors.toSet;

import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Removals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where one connection's ranges ended. A range that starts there goes on after the values that were
 * sent, wherever those lie now, so that a value which leaves meanwhile makes it skip no other. A
 * member that was kept as text moves forward if it is written again, so new links are sent wherever
 * they lie.
 */
public final class RangeMarks {
  private static final int MAX_ATTRIBUTES = 128;
  private static final int VALUES_KEPT = 32;

  private record Key(long entry, Attr attr) {}

  /**
   * The end of a range.
   *
   * @param next the position that the client will ask for
   * @param index where that value really lay
   * @param sent hashes of the last values that were sent
   * @param named the entries that those named
   * @param usn the applied one, before the values were read
   */
  private record Mark(int next, int index, long[] sent, long[] named, long usn) {
    boolean wasSent(long hash) {
      return LongStream.of(sent).anyMatch(each -> each == hash);
    }

    /** A name that has passed to another entry lies elsewhere, and so marks no place. */
    private boolean is(int which, Entry group, byte[] value, long hash) {
      return sent[which] == hash && named[which] == group.idNamedBy(value);
    }

    boolean isInPlace(Entry group, Attribute whole) {
      int[] at = {0};
      return whole.anyValue((bytes, offset, length) ->
          ++at[0] == index
              && Arrays.copyOfRange(bytes, offset, offset + length) instanceof byte[] value
              && is(sent.length - 1, group, value, Removals.hash(value)));
    }

    /** Where to go on. If all of those values have left, to repeat some is safer than to guess. */
    int indexIn(Entry group, Attribute whole, Set<Long> linked) {
      int[] at = {0};
      boolean found =
          whole.anyValue((bytes, offset, length) -> {
            at[0]++;
            byte[] value = Arrays.copyOfRange(bytes, offset, offset + length);
            long hash = Removals.hash(value);
            return wasSent(hash)
                && !linked.contains(hash)
                && IntStream.range(0, sent.length).anyMatch(each -> is(each, group, value, hash));
          });
      return found ? at[0] : 0;
    }
  }

  /** The mark that the last range began at stays too, since a request may be made again. */
  private final SequencedMap<Key, List<Mark>> marks = new LinkedHashMap<>();

  /**
   * A part for each of the {@link ValueRange#joined} ranges in which a value lies. An asterisk
   * tells the client that it has the last.
   */
  List<Attribute> cut(Entry entry, long usn, Attribute whole, List<ValueRange> ranges) {
    Schema schema = entry.schema();
    Key key = new Key(entry.id(), ranges.getFirst().attr());
    Mark from = markAt(key, ranges.getFirst().first());
    List<byte[]> names =
        from != null && DerivedAttributes.memberKind(key.attr) instanceof MemberKind kind
            ? entry.linkedSince(from.usn, kind)
            : List.of();
    Set<Long> linked =
        names == null ? Set.of() : names.stream().map(Removals::hash).collect(toSet());
    Mark moved = from != null && !(linked.isEmpty() && from.isInPlace(entry, whole)) ? from : null;
    int start =
        from == null || names == null
            ? 0
            : moved != null ? moved.indexIn(entry, whole, linked) : from.index;
    List<Attribute> parts = new ArrayList<>();
    List<byte[]> values = new ArrayList<>();
    int[] index = {-1};
    int[] next = {from == null ? 0 : from.next};
    whole.anyValue((bytes, offset, length) -> {
      if (++index[0] < start
          ? linked.isEmpty() || !linked.contains(hash(bytes, offset, length))
          : moved != null && moved.wasSent(hash(bytes, offset, length))) {
        return false;
      }
      int position = next[0]++;
      ValueRange range = ranges.get(parts.size());
      if (position > range.last()) {
        parts.add(range.part(Integer.toString(range.last()), values, schema));
        if (parts.size() == ranges.size()) {
          long[] sent = last(from == null ? new long[0] : from.sent, values, Removals::hash);
          long[] named = last(from == null ? new long[0] : from.named, values, entry::idNamedBy);
          keep(key, from, new Mark(position, index[0], sent, named, usn));
          values.clear();
          return true;
        }
        values.clear();
      }
      if (position >= ranges.get(parts.size()).first()) {
        values.add(Arrays.copyOfRange(bytes, offset, offset + length));
      }
      return false;
    });
    if (!values.isEmpty()) {
      parts.add(ranges.get(parts.size()).part("*", values, schema));
    }
    return parts;
  }

  private static long[] last(long[] earlier, List<byte[]> values, ToLongFunction<byte[]> of) {
    long[] all =
        LongStream.concat(
                LongStream.of(earlier),
                values.stream().skip(Math.max(0, values.size() - VALUES_KEPT)).mapToLong(of))
            .toArray();
    return Arrays.copyOfRange(all, Math.max(0, all.length - VALUES_KEPT), all.length);
  }

  private static long hash(byte[] bytes, int offset, int length) {
    return Removals.hash(Arrays.copyOfRange(bytes, offset, offset + length));
  }

  private synchronized @Nullable Mark markAt(Key key, int position) {
    return marks.getOrDefault(key, List.of()).stream()
        .filter(mark -> mark.next == position)
        .findAny()
        .orElse(null);
  }

  private synchronized void keep(Key key, @Nullable Mark from, Mark to) {
    marks.putLast(key, Stream.concat(Stream.ofNullable(from), Stream.of(to)).toList());
    if (marks.size() > MAX_ATTRIBUTES) {
      marks.pollFirstEntry();
    }
  }
}
