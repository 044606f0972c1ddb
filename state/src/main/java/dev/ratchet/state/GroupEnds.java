package dev.ratchet.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Removals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one record of a group stores in ratchetMemberEnd: ends, and receipts. A receipt lists ends
 * whose coming a server has saved. Safe for any thread.
 */
public final class GroupEnds {
  public static final GroupEnds NONE = new GroupEnds();

  private static final String RECEIPT = "came ";

  private final Map<UUID, List<StoredEnd>> byMember = new LinkedHashMap<>();
  private final List<StoredEnd> byTime = new ArrayList<>();
  private final Set<StoredEnd> saved = Collections.newSetFromMap(new IdentityHashMap<>(1));
  private final List<byte[]> receipts = new ArrayList<>();
  private final List<byte[]> unread = new ArrayList<>();

  private GroupEnds() {}

  /** {@code entries} is for the ends that an import has stored with a DN. */
  public static GroupEnds of(Row group, Function<Dn, Optional<UUID>> entries) {
    if (!(group.attribute(Types.MEMBER_END.name()) instanceof AttributeState stored)) {
      return NONE;
    }
    GroupEnds ends = new GroupEnds();
    if (stored instanceof StampedValues set) {
      set.elements().stream()
          .filter(StampedValues.Element::present)
          .forEach(each -> ends.add(each.value(), each.stamp(), entries));
    } else if (stored instanceof AttributeState.Whole whole) {
      whole.values().forEach(value -> ends.add(value, whole.stamp(), entries));
    }
    ends.byTime.sort(Comparator.comparingLong(each -> each.end().millis()));
    Set<String> listed =
        ends.receipts.stream()
            .flatMap(receipt -> marksIn(receipt).stream())
            .collect(Collectors.toSet());
    ends.byTime.stream()
        .filter(end -> !listed.isEmpty() && listed.contains(mark(end)))
        .forEach(ends.saved::add);
    return ends;
  }

  private void add(byte[] value, Stamp stamp, Function<Dn, Optional<UUID>> entries) {
    if (isReceipt(value)) {
      receipts.add(value);
    } else if (StoredEnd.parse(value, stamp, entries) instanceof StoredEnd stored) {
      byMember.computeIfAbsent(stored.end().member(), _ -> new ArrayList<>(1)).add(stored);
      byTime.add(stored);
    } else {
      unread.add(value);
    }
  }

  public static boolean isReceipt(byte[] value) {
    return value.length > RECEIPT.length()
        && new String(value, 0, RECEIPT.length(), UTF_8).equals(RECEIPT);
  }

  public static byte[] receiptFor(List<StoredEnd> ends) {
    return ends.stream()
        .map(GroupEnds::mark)
        .collect(Collectors.joining(" ", RECEIPT, ""))
        .getBytes(UTF_8);
  }

  private static String mark(StoredEnd end) {
    return Long.toHexString(Removals.hash(end.value()));
  }

  private static List<String> marksIn(byte[] receipt) {
    return List.of(new String(receipt, UTF_8).substring(RECEIPT.length()).split(" ", -1));
  }

  /** The receipts that list none of the ends that stay. */
  public List<byte[]> needlessReceipts(Predicate<StoredEnd> stays) {
    Set<String> needed =
        saved.stream().filter(stays).map(GroupEnds::mark).collect(Collectors.toSet());
    return receipts.stream()
        .filter(receipt -> marksIn(receipt).stream().noneMatch(needed::contains))
        .toList();
  }

  public boolean hasReceipt(StoredEnd end) {
    for (StoredEnd own : saved.isEmpty() ? List.<StoredEnd>of() : of(end.end().member())) {
      if (saved.contains(own) && Arrays.equals(own.value(), end.value())) {
        return true;
      }
    }
    return false;
  }

  public boolean isEmpty() {
    return byTime.isEmpty();
  }

  /** The earliest first. */
  public List<StoredEnd> all() {
    return byTime;
  }

  public List<StoredEnd> of(UUID member) {
    return byMember.getOrDefault(member, List.of());
  }

  /** The imported values that have no time, or name no entry. */
  public List<byte[]> unread() {
    return unread;
  }

  /** A receipt holds whatever this server's clock says, and in a backup, which has none. */
  public boolean hasCome(StoredEnd end, long now) {
    return end.end().millis() <= now || hasReceipt(end);
  }

  /** Those that {@link #hasCome have come}. */
  public Stream<StoredEnd> come(long now) {
    return Stream.concat(
        byTime.subList(0, countUpTo(now)).stream(),
        saved.stream().filter(each -> each.end().millis() > now));
  }

  /** How many of {@link #all} have a time up to this one. */
  public int countUpTo(long millis) {
    int low = 0;
    for (int high = byTime.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (byTime.get(middle).end().millis() <= millis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Whether the entry is no member, even if the group still stores it. */
  public boolean hasEnded(Row member, long now, Predicate<StoredEnd> counts) {
    for (StoredEnd end : isEmpty() ? List.<StoredEnd>of() : of(member.uuid())) {
      if (hasCome(end, now) && counts.test(end)) {
        return true;
      }
    }
    return false;
  }
}
