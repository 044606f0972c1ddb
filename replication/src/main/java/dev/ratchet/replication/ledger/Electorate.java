package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Every proposed voter set, and the newest settled one. */
public final class Electorate {
  private final TreeMap<Stamp, List<String>> proposals = new TreeMap<>();
  private final Roster roster;
  private @Nullable Stamp settled;
  private long revision;

  /** The last answer of {@link #sets}, which an open poll wants several times a turn. */
  private record Sets(Stamp base, long revisions, List<List<String>> all) {}

  private @Nullable Sets lastSets;

  Electorate(Roster roster) {
    this.roster = roster;
  }

  /** The stamp of the newest settled set; null until the founder has written the first. */
  public @Nullable Stamp settled() {
    return settled;
  }

  /** The stamp of the founder's set, which tells one founding from another. It must exist. */
  public Stamp first() {
    return proposals.firstKey();
  }

  public List<String> voters() {
    return settled == null ? List.of() : proposals.getOrDefault(settled, List.of());
  }

  public boolean hasOpenProposal() {
    return settled != null && proposals.higherKey(settled) != null;
  }

  public boolean knows(Stamp proposal) {
    return proposals.containsKey(proposal);
  }

  /** The settled set's stamp, and those of all later proposals. */
  public List<Stamp> currentProposals() {
    return settled == null ? List.of() : List.copyOf(proposals.tailMap(settled, true).keySet());
  }

  public long nextVersion() {
    return proposals.isEmpty() ? 1 : proposals.lastKey().version() + 1;
  }

  public long revision() {
    return revision;
  }

  /** The sets that each need a majority: {@code base}, and every later proposal. */
  public List<List<String>> sets(Stamp base) {
    long revisions = revision + roster.revision();
    if (lastSets == null || lastSets.revisions != revisions || !lastSets.base.equals(base)) {
      // Safety rule: honour-proposals.
      List<List<String>> sets =
          proposals.tailMap(base, true).values().stream()
              .map(set -> List.copyOf(roster.present(set)))
              .toList();
      lastSets = new Sets(base, revisions, sets);
    }
    return lastSets.all;
  }

  public Set<String> members(Stamp base) {
    Set<String> members = new LinkedHashSet<>();
    for (List<String> set : sets(base)) {
      members.addAll(set);
    }
    return members;
  }

  /** Whether the address is in the newest settled set or in a later proposal. */
  public boolean mayVote(String address) {
    return settled != null && members(settled).contains(address);
  }

  public boolean isMajority(Stamp base, Set<String> agreed) {
    // Safety rule: pool-by-majority.
    for (List<String> set : sets(base)) {
      if (!set.isEmpty() && count(set, agreed) <= set.size() / 2) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether those voters include one that remembers each earlier majority's decision, even if one
   * voter was reverted unseen. That takes a majority of vouched voters, or so many voters that any
   * majority shares two with them.
   */
  public boolean isSureMajority(Stamp base, Set<String> agreed, Set<String> vouched) {
    // Safety rule: sure-majority.
    Set<String> sure = new HashSet<>(agreed);
    sure.retainAll(vouched);
    for (List<String> set : sets(base)) {
      int majority = set.size() / 2 + 1;
      int sharingTwo = Math.min(set.size(), set.size() - majority + 2);
      if (count(set, sure) < majority && count(set, agreed) < sharingTwo) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether the voters that an operator removed could be a majority of their own, by removing the
   * rest.
   */
  public boolean wasHalfRemoved() {
    return settled != null
        && proposals.tailMap(settled, true).values().stream()
            .anyMatch(set -> 2 * roster.present(set).size() <= set.size());
  }

  public static int count(List<String> set, Set<String> agreed) {
    return count(set, agreed::contains);
  }

  static int count(List<String> set, Predicate<String> agrees) {
    int count = 0;
    for (String voter : set) {
      count += agrees.test(voter) ? 1 : 0;
    }
    return count;
  }

  void propose(Stamp stamp, List<String> voters) {
    // Safety rule: honour-proposals.
    proposals.put(stamp, voters);
    revision++;
  }

  void settle(Stamp proposal) {
    if (settled == null || proposal.beats(settled)) {
      settled = proposal;
      revision++;
    }
  }

  void clear() {
    proposals.clear();
    settled = null;
    revision++;
  }

  void write(ByteWriter out) {
    out.varLong(proposals.size());
    proposals.forEach((stamp, voters) -> {
      stamp.write(out);
      out.texts(voters).flag(settled != null && stamp.compareTo(settled) == 0);
    });
  }

  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      Stamp stamp = Stamp.read(in);
      propose(stamp, in.texts());
      if (in.flag()) {
        settle(stamp);
      }
    }
  }
}
