package dev.ratchet.bench.speed;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.result.Report;
import dev.ratchet.client.Dialer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Times the less common requests on the hospital's own entries, one at a time. */
public final class Wide {
  /** The requests that share their set-up. */
  public enum Part {
    GROUPS,
    SEARCHES,
    PASSWORDS,
    SUBTREE,
    NEW_GROUP,
    CLIENTS,
    LISTINGS
  }

  private final LDAPConnection connection;
  private final Hospital hospital;
  private final Entries entries;
  private final Stopwatch stopwatch;
  private final Random random = new Random();

  private Wide(LDAPConnection connection, Hospital hospital, Stopwatch stopwatch) {
    this.connection = connection;
    this.hospital = hospital;
    this.stopwatch = stopwatch;
    entries = new Entries(hospital);
  }

  /**
   * On the target's first server.
   *
   * @param size the width of an OR or a range, and the size of a subtree
   * @param members the size of the new group
   * @param progress is given each figure's name before it is measured
   */
  public static Report run(
      LoadTarget target,
      List<Part> parts,
      int size,
      int members,
      Duration budget,
      Consumer<String> progress)
      throws LDAPException {
    Stopwatch stopwatch = new Stopwatch(new Report(), budget, progress);
    Dialer dialer = target.dialer().waiting(Duration.ofMinutes(5));
    LDAPURL url = target.servers().all().getFirst();
    Hospital hospital = target.hospital();
    try (LDAPConnection connection = dialer.connect(url)) {
      for (Part part : parts) {
        switch (part) {
          case GROUPS -> new Wide(connection, hospital, stopwatch).groups();
          case SEARCHES -> new Searches(connection, hospital, stopwatch).run(size);
          case PASSWORDS -> new OwnSubtree(dialer, url, connection, stopwatch).passwords();
          case SUBTREE -> new OwnSubtree(dialer, url, connection, stopwatch).subtree(size);
          case NEW_GROUP -> new NewGroup(connection, hospital, stopwatch).run(members, size);
          case CLIENTS -> new Clients(connection, hospital, stopwatch).run();
          case LISTINGS -> new Clients(connection, hospital, stopwatch).listings();
        }
      }
    }
    return stopwatch.report();
  }

  private void groups() throws LDAPException {
    int lastTeam = hospital.roles() + hospital.teams() - 1;
    long members = hospital.members(0).count();
    stopwatch.report().figure("largest_group_members", (double) members);
    addMember("add_member_small_group", lastTeam);
    addMember("add_member_largest_group", 0);
    Set<String> expected = userDns(hospital.members(0));
    String dn = entries.groupDn(0).toString();
    Entry[] read = new Entry[1];
    Stopwatch.Step get = () -> (read[0] = connection.getEntry(dn, "member")) != null;
    Stopwatch.Step check =
        () -> new HashSet<>(List.of(read[0].getAttributeValues("member"))).containsAll(expected);
    stopwatch.once("first_read_of_largest_group", get, check);
    stopwatch.median("read_largest_group", get, check);
    nesting();
  }

  private void addMember(String name, int group) {
    String dn = entries.groupDn(group).toString();
    String[] member = new String[1];
    IntPredicate outside =
        user ->
            hospital.roleOf(user) != group
                && hospital.teamOf(user) != group
                && hospital.coverOf(user) != group;
    stopwatch.median(
        name,
        () -> {
          member[0] = entries.userDn(anyUser(outside)).toString();
          connection.modify(dn, new Modification(ModificationType.ADD, "member", member[0]));
          return true;
        },
        () -> {
          boolean added = connection.compare(dn, "member", member[0]).compareMatched();
          connection.modify(dn, new Modification(ModificationType.DELETE, "member", member[0]));
          return added;
        });
  }

  /** Every user is in the top department, by way of their team. */
  private void nesting() throws LDAPException {
    String top = entries.groupDn(hospital.groups() - 1).toString();
    new Nesting(connection, Entries.GROUPS).time(stopwatch, "nested_groups", this::anyUserDn, top);
  }

  private Set<String> userDns(IntStream users) {
    return users.mapToObj(user -> entries.userDn(user).toString()).collect(Collectors.toSet());
  }

  private int anyUser(IntPredicate wanted) {
    return random.ints(0, hospital.users()).filter(wanted).findFirst().orElseThrow();
  }

  private String anyUserDn() {
    return entries.userDn(anyUser(_ -> true)).toString();
  }
}
