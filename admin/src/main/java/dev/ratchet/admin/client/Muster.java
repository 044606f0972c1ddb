package dev.ratchet.admin.client;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.RosterReport;
import dev.ratchet.admin.api.SecretMessages.HeldSecrets;
import dev.ratchet.admin.api.SecretMessages.Holders;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The listed servers at one moment, and whether a {@link Rotation} may take a step with those that
 * answer.
 *
 * @param reports of all but those that are left out
 * @param held what each that answered holds, by address
 * @param leftOut the addresses of servers that must not learn the new secret
 * @param forRemoval whether servers that are away can get the secret later
 */
record Muster(
    List<ServerReport> reports,
    Map<String, HeldSecrets> held,
    Holders holders,
    Set<String> leftOut,
    boolean forRemoval) {

  /** Only the roster counts: a contact may be a removed server that was started again. */
  static Muster take(
      AdminClient client, List<Member> contacts, Set<String> leftOut, boolean forRemoval)
      throws IOException {
    ServerReport best = Survey.best(Survey.ask(client, contacts));
    Member guide = best.server();
    List<Member> members =
        client.ask(guide.adminUrl(), "roster", RosterReport.class).members().stream()
            .filter(member -> !leftOut.contains(member.address()))
            .map(member -> member.address().equals(guide.address()) ? guide : member)
            .toList();
    List<ServerReport> reports = Survey.ask(client, members);
    Map<String, HeldSecrets> held = new HashMap<>();
    AllAtOnce.map(
            those(reports, ServerReport::answered),
            each ->
                Map.entry(each.address(), client.ask(each.adminUrl(), "secret", HeldSecrets.class)))
        .forEach(answer -> held.put(answer.getKey(), answer.getValue()));
    return new Muster(
        reports,
        held,
        client.ask(best.server().adminUrl(), "secret/holders", Holders.class),
        leftOut,
        forRemoval);
  }

  List<Member> present() {
    return those(reports, ServerReport::answered);
  }

  List<Member> away() {
    return those(reports, report -> !report.answered());
  }

  List<String> addresses() {
    return reports.stream().map(report -> report.server().address()).toList();
  }

  /** Who may fetch a removal's secret later. */
  List<String> entitled() {
    Stream<String> servers =
        addresses().stream()
            .filter(
                address -> held.containsKey(address) || !holders.passedOver().contains(address));
    return Stream.concat(servers, holders.archives().stream()).toList();
  }

  List<Member> holding(Predicate<HeldSecrets> which) {
    return present().stream().filter(member -> which.test(heldBy(member))).toList();
  }

  HeldSecrets heldBy(Member member) {
    return Objects.requireNonNull(held.get(member.address()));
  }

  int newest() {
    return held.values().stream().mapToInt(HeldSecrets::newest).max().orElse(0);
  }

  /** A server alone never passes its gate. */
  boolean mayOpen() {
    return held.size() > 1 || reports.stream().noneMatch(each -> each.state().equals("at-gate"));
  }

  /** Why no step can be taken, however long the command waits. */
  Optional<String> refusal() {
    if (away().isEmpty() || (forRemoval && isLargerPart())) {
      return Optional.empty();
    }
    String cause =
        reports.stream().filter(report -> !report.answered()).findFirst().orElseThrow().nextStep();
    return Optional.of(
        forRemoval
            ? "too few servers answer to rule out that the others make a secret of their own. Start, reconnect or remove %s (%s)"
                .formatted(names(away()), cause)
            : "%s would be shut out, for lack of an answer (%s). Start or remove them, or name them with --without"
                .formatted(names(away()), cause));
  }

  /** Why no step can be taken yet. */
  Optional<String> delay() {
    String otherWay = forRemoval ? "stop them" : "name them with --without";
    if (reports.stream().noneMatch(ServerReport::serving)) {
      return Optional.of("no server is serving, so the list of servers may be incomplete");
    } else if (!joining().isEmpty()) {
      return Optional.of(
          "%s would be shut out while joining. Wait until they serve, or %s"
              .formatted(Wording.some(joining()), otherWay));
    } else if (!strangers().isEmpty()) {
      return Optional.of(
          "%s answered from a disk that the cluster does not know. Wait until they serve, or %s"
              .formatted(names(strangers()), otherWay));
    }
    return Optional.empty();
  }

  /**
   * Whether no other side of a cut can say the same. Removed servers count while they know the
   * secret, since they may run on such a side. Of two halves, that with the lowest address wins.
   */
  private boolean isLargerPart() {
    SortedSet<String> all = new TreeSet<>(addresses());
    all.addAll(leftOut);
    all.addAll(holders.removed());
    return 2 * held.size() + (held.containsKey(all.first()) ? 1 : 0) > all.size();
  }

  /** A server has links from its start, but enters the roster only once it has caught up. */
  private List<String> joining() {
    Set<String> joining = linked();
    joining.removeAll(leftOut);
    addresses().forEach(joining::remove);
    return List.copyOf(joining);
  }

  /**
   * Those that have nothing to show but the old secret. A removal does not wait for one that is
   * filling a new disk from its peers, since that one is about to be listed with its new key.
   */
  private List<Member> strangers() {
    Set<String> excused = forRemoval ? linked() : Set.of();
    return present().stream()
        .filter(member -> !excused.contains(member.address()))
        .filter(member ->
            holders.diskKeys().get(member.address()) instanceof String key
                && !key.equals(heldBy(member).diskKey()))
        .toList();
  }

  private Set<String> linked() {
    Set<String> linked = new TreeSet<>();
    reports.forEach(report -> report.links().forEach(link -> linked.add(link.address())));
    return linked;
  }

  private static List<Member> those(List<ServerReport> reports, Predicate<ServerReport> which) {
    return reports.stream().filter(which).map(ServerReport::server).toList();
  }

  static String names(List<Member> members) {
    return Wording.some(members.stream().map(Member::name).toList());
  }
}
