package dev.ratchet.replication.join;

import dev.ratchet.model.Format;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Electorate;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.MemberLists;
import dev.ratchet.replication.ledger.Roster;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.replication.record.Trust;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Judges the answers that a gate has so far. Each answer is a pull, so the ledger has the newest
 * lists that any of those servers knew.
 */
final class GateRule {
  private final LocalRun self;
  private final Ledger ledger;
  private final Roster roster;
  private final String site;
  private final List<List<String>> voterSets;
  private final Map<String, Trust> answers;
  private final Set<String> trusted = new HashSet<>();
  private final Set<String> missing = new LinkedHashSet<>();
  private boolean met = true;

  GateRule(LocalRun self, Ledger ledger, Stamp voterSet, Map<String, Trust> answers) {
    this.self = self;
    this.ledger = ledger;
    this.answers = answers;
    roster = ledger.roster();
    site = self.settings().site();
    voterSets = ledger.electorate().sets(voterSet);
    answers.keySet().stream()
        .filter(each -> answers.get(each) == Trust.SOUND)
        .forEach(trusted::add);
  }

  boolean isMet() {
    return met;
  }

  /** The servers whose answers would help. */
  Set<String> missing() {
    return missing;
  }

  /** Requires all that this address may ever have shown or voted for. */
  void requireForSuspect() {
    // Safety rule: suspect-gate.
    List<String> witnesses = ledger.serverLists().witnessLists().witnessesOf(self.address());
    boolean heardSite = requireSite(witnesses);
    // Safety rule: expired-may-return. Such a mate is no member, so the group has all that it had
    // confirmed to a client.
    requireAll(witnesses.stream().filter(each -> !(heardSite && mayBeDiscarded(each))).toList());
    // Safety rule: witness-asks-wards.
    requireAll(
        roster.present(List.copyOf(ledger.serverLists().wardsOf(self.address()))).stream()
            .filter(ward -> !isLocal(ward))
            .toList());
    requireVotes(UnaryOperator.identity());
    requireAnotherSite();
  }

  /** A mate that has expired, or a clone that witnessed an earlier clone at this address. */
  private boolean mayBeDiscarded(String witness) {
    boolean isNewHere = self.identity().countedVersion() == 0 && isClone(self.address());
    return isLocal(witness)
        && (roster.hasExpired(witness)
            || (isNewHere && isClone(witness) && !members().contains(witness)));
  }

  private boolean isClone(String address) {
    return roster.entry(address) instanceof ServerEntry entry && entry.cloned();
  }

  /**
   * Requires what a plain start does, of servers that have become suspects only because an operator
   * gave up the archive's writes.
   */
  void requireForReopened() {
    trusted.addAll(answers.keySet());
    requireForPlainStart();
  }

  /**
   * Requires all that the site has saved, from a disk that nothing shows to have gone back. Only
   * the founder starts without an entry, and nothing came before it.
   */
  void requireForPlainStart() {
    // Safety rule: start-hears-site.
    if (roster.entry(self.address()) != null && !isGroup(with(trusted, List.of(self.address())))) {
      met = false;
      // One that answered as a suspect has to answer again, once it has opened.
      members().stream().filter(member -> !trusted.contains(member)).forEach(missing::add);
      voterSets.forEach(this::fail);
    }
  }

  /**
   * A server older than 0.8.0 could not read the format that an old disk rises to. None can link
   * here, so an answer shows that a server is upgraded.
   */
  void requireUpgradedCluster() {
    // Safety rule: site-upgrades-whole.
    if (mayHaveOlderServers(ledger)) {
      requireAll(others(_ -> true));
    }
  }

  static boolean mayHaveOlderServers(Ledger ledger) {
    return ledger.format() < Format.OLDEST_SPOKEN;
  }

  /**
   * Requires every vote that this voter may have cast. Expired voters are left out, since without
   * its vote they could never be voted out.
   */
  void requireForVoter() {
    // Safety rule: expired-is-voted-out.
    requireVotes(roster::staying);
  }

  /** Whether saved writes may be gone from every disk that has answered. */
  boolean hasNoWholeDisk(Trust own) {
    return !own.mayBeWhole() && answers.values().stream().noneMatch(Trust::mayBeWhole);
  }

  /**
   * Whether nobody has chosen to give those writes up, as an operator has who restores a backup.
   */
  boolean isAllReverted(Trust own) {
    // Safety rule: someone-was-not-reverted.
    return (own == Trust.REVERTED || answers.containsValue(Trust.REVERTED)) && hasNoWholeDisk(own);
  }

  /** Whether most voters may have forgotten their votes. */
  boolean lostMostVoters() {
    List<String> voters = roster.present(ledger.electorate().voters());
    return !hasTrustedMajority(voters) && voters.stream().anyMatch(this::answeredAsSuspect);
  }

  /**
   * Every write that the site has saved is on a server of every group. So a group that has no
   * suspects has them all, and every witness list that counts without the voters. Returns whether
   * one has answered.
   */
  private boolean requireSite(List<String> witnesses) {
    // Safety rule: start-hears-site.
    List<String> members = members();
    boolean heard = isGroup(trusted) && members.stream().anyMatch(trusted::contains);
    boolean lacksMembers = !heard && !members.isEmpty();
    List<String> remote =
        ledger.serverLists().remoteWitnessesOf(site, roster.hasExpired(self.address()));
    if (lacksMembers || witnesses.stream().anyMatch(this::answeredAsSuspect)) {
      // Safety rule: lost-site-asks-remote.
      requireAll(remote);
    }
    if (lacksMembers && isLostSite()) {
      // Safety rule: deputy-is-asked.
      requireAll(ledger.serverLists().deputiesOf(site));
    }
    if (lacksMembers && (remote.isEmpty() || !isLostSite())) {
      requireAll(members);
    }
    return heard;
  }

  /**
   * Whether so many members are suspects that no further answer could make a group without them,
   * and enough have answered to make one with them.
   */
  private boolean isLostSite() {
    Set<String> hoped = new HashSet<>(trusted);
    Stream.concat(members().stream(), voterSets.stream().flatMap(List::stream))
        .filter(this::isUnheard)
        .forEach(hoped::add);
    return !isGroup(hoped) && isGroup(with(answers.keySet(), List.of(self.address())));
  }

  private boolean isGroup(Set<String> servers) {
    return ledger.siteLists().isGroup(site, servers);
  }

  /** The other members. A site that has no list yet may have saved writes on any of its servers. */
  private List<String> members() {
    MemberLists lists = ledger.siteLists().of(site);
    List<String> members =
        roster.present(
            lists.settled() == null ? others(this::isLocal) : List.copyOf(lists.everyone()));
    members.remove(self.address());
    return members;
  }

  private static Set<String> with(Set<String> some, List<String> more) {
    Set<String> all = new HashSet<>(some);
    all.addAll(more);
    return all;
  }

  /**
   * A suspect counts neither itself nor other suspects toward a majority, as they may have lost the
   * same vote. Without such a majority it needs all the others.
   */
  private void requireVotes(UnaryOperator<List<String>> owed) {
    for (List<String> voters : voterSets) {
      if (voters.stream().allMatch(self.address()::equals)) {
        // Removals can leave a server as its own majority. Any server may then be its only witness.
        requireAll(others(_ -> true));
      } else if (!hasTrustedMajority(voters)) {
        requireAll(owed.apply(voters));
      }
    }
  }

  /**
   * A host may have reverted the whole site, so a suspect hears from another one: from a server
   * that is not suspect, or else from all the voters there. A new address has nothing to go back
   * on.
   */
  private void requireAnotherSite() {
    // Safety rule: suspect-gate.
    List<String> remote = established(entry -> roster.layout().areApart(site, entry.site()));
    if (remote.isEmpty() || roster.entry(self.address()) == null) {
      return;
    }
    List<String> voters = ledger.electorate().voters().stream().filter(remote::contains).toList();
    if (voters.isEmpty() && lostMostVoters()) {
      // Safety rule: outside-voter. Any of these may since have become the first voter outside.
      requireAll(remote);
      requireAll(roster.layout().oldestOutside(site));
    }
    boolean anyAnswered = remote.stream().anyMatch(answers::containsKey);
    if (remote.stream().noneMatch(trusted::contains)
        && !(anyAnswered && answers.keySet().containsAll(voters))) {
      fail(
          voters.isEmpty() || self.ageMillis() >= self.timing().gate().everyone()
              ? remote
              : voters);
    }
  }

  private boolean hasTrustedMajority(List<String> voters) {
    return Electorate.count(voters, trusted) > voters.size() / 2;
  }

  private boolean answeredAsSuspect(String address) {
    return answers.containsKey(address) && !trusted.contains(address);
  }

  private void requireAll(Collection<String> servers) {
    if (servers.stream().anyMatch(this::isUnheard)) {
      fail(servers);
    }
  }

  private void fail(Collection<String> candidates) {
    met = false;
    candidates.stream().filter(this::isUnheard).forEach(missing::add);
  }

  private boolean isUnheard(String address) {
    return !address.equals(self.address()) && !answers.containsKey(address);
  }

  private List<String> others(Predicate<ServerEntry> where) {
    return roster.active().stream()
        .filter(where)
        .map(ServerEntry::address)
        .filter(address -> !address.equals(self.address()))
        .toList();
  }

  /** Young clones are often discarded, so they count only where there are not two other servers. */
  private List<String> established(Predicate<ServerEntry> where) {
    List<String> older = others(where.and(entry -> !self.isOnProbation(entry)));
    return older.size() < 2 ? others(where) : older;
  }

  private boolean isLocal(ServerEntry entry) {
    return entry.site().equals(site);
  }

  private boolean isLocal(String address) {
    return roster.entry(address) instanceof ServerEntry entry && isLocal(entry);
  }
}
