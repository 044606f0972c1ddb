package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The proposed lists of one site's members, and the newest settled one. The lists <em>in force</em>
 * are the settled one and every later proposal that is not withdrawn.
 */
public final class MemberLists {
  private final TreeMap<Stamp, List<String>> proposals = new TreeMap<>();
  private final TreeSet<Stamp> withdrawn = new TreeSet<>();
  private @Nullable Stamp settled;
  private @Nullable Stamp settlement;
  private long revision;

  /** Null until the site has its first list. */
  public @Nullable Stamp settled() {
    return settled;
  }

  /** The stamp of the record that settled it. */
  public @Nullable Stamp settlement() {
    return settlement;
  }

  public List<String> members() {
    return settled == null ? List.of() : proposals.getOrDefault(settled, List.of());
  }

  /** The list with that stamp and all later ones, or all lists for null. It is a live view. */
  public SortedMap<Stamp, List<String>> from(@Nullable Stamp base) {
    // Safety rule: honour-member-lists.
    return Collections.unmodifiableSortedMap(base == null ? proposals : proposals.tailMap(base));
  }

  public List<List<String>> inForce() {
    return List.copyOf(from(settled).values());
  }

  /** The servers on any list in force. */
  public Set<String> everyone() {
    Set<String> everyone = new LinkedHashSet<>();
    from(settled).values().forEach(everyone::addAll);
    return everyone;
  }

  public boolean hasOpenProposal() {
    return from(settled).size() > (settled == null ? 0 : 1);
  }

  /** Whether those servers include a quorum of every list in force. */
  public boolean hasQuorum(Set<String> agreed) {
    return settled != null && from(settled).values().stream().allMatch(it -> isQuorum(it, agreed));
  }

  /** Two thirds, rounded up. */
  public static int quorumOf(List<String> list) {
    // Safety rule: groups-meet.
    return Math.ceilDiv(2 * list.size(), 3);
  }

  public static boolean isQuorum(List<String> list, Set<String> agreed) {
    return isQuorum(list, agreed::contains);
  }

  public static boolean isQuorum(List<String> list, Predicate<String> agreed) {
    return Electorate.count(list, agreed) >= quorumOf(list);
  }

  /** Whether those servers are over a third of the list, and so include one of every quorum. */
  public static boolean meetsEveryQuorum(List<String> list, Set<String> agreed) {
    return meetsEveryQuorum(list, agreed::contains);
  }

  public static boolean meetsEveryQuorum(List<String> list, Predicate<String> agreed) {
    return Electorate.count(list, agreed) > list.size() - quorumOf(list);
  }

  public long nextVersion() {
    return 1 + (proposals.isEmpty() ? 0 : proposals.lastKey().version());
  }

  public long revision() {
    return revision;
  }

  /** Takes in a proposal from the journal, or from a mate that has it sooner. */
  public void propose(Stamp stamp, List<String> members) {
    if (!withdrawn.contains(stamp) && proposals.putIfAbsent(stamp, members) == null) {
      revision++;
    }
  }

  /** A summary of format 3 may have dropped the proposal, which a mate then has to bring. */
  void settle(Stamp proposal, Stamp record) {
    if (proposals.containsKey(proposal) && (settled == null || proposal.beats(settled))) {
      settled = proposal;
      settlement = record;
      withdrawn.headSet(proposal).clear();
      revision++;
    }
  }

  void withdraw(Stamp proposal) {
    withdrawn.add(proposal);
    proposals.remove(proposal);
    revision++;
  }

  void clear() {
    proposals.clear();
    withdrawn.clear();
    settled = null;
    settlement = null;
    revision++;
  }

  void write(ByteWriter out) {
    out.list(
        from(settled).entrySet(),
        (proposal, to) -> {
          proposal.getKey().write(to);
          to.texts(proposal.getValue());
        });
    out.list(withdrawn, Stamp::write).flag(settlement != null);
    if (settlement != null) {
      settlement.write(out);
    }
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      propose(Stamp.read(in), in.texts());
    }
    withdrawn.addAll(in.list(Stamp::read));
    if (in.flag()) {
      settle(proposals.firstKey(), Stamp.read(in));
    }
  }
}
