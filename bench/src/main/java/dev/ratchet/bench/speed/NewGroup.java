package dev.ratchet.bench.speed;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Times the life of a large group that no server has seen, and so none has cached. */
final class NewGroup {
  private static final int VALUES_A_REQUEST = 10_000;

  /** A longer list is more than servers take in one request. */
  private static final int MAX_REPLACED = 150_000;

  private final LDAPConnection connection;
  private final Hospital hospital;
  private final Entries entries;
  private final Stopwatch stopwatch;
  private final String name = "group-" + UUID.randomUUID();
  private final String dn = "cn=" + name + "," + Entries.PROBES;
  private Entry read = new Entry(dn);
  private int turn;

  NewGroup(LDAPConnection connection, Hospital hospital, Stopwatch stopwatch) {
    this.connection = connection;
    this.hospital = hospital;
    this.stopwatch = stopwatch;
    entries = new Entries(hospital);
  }

  void run(int wanted, int uids) throws LDAPException {
    int size = Math.min(wanted, hospital.users() + hospital.devices() + hospital.groups());
    List<String> all = IntStream.range(0, size).mapToObj(this::member).toList();
    stopwatch.report().figure("new_group_members", (double) size);
    connection.add(OwnSubtree.entry(dn, "groupOfNames", "cn", name, "member", all.getFirst()));
    stopwatch.once("new_group_fill", () -> fill(all.subList(1, size)));
    stopwatch.once("new_group_first_read", () -> read("member"), () -> holds("member", all));
    edit(ModificationType.DELETE, all.subList(0, 1));
    // Each turn puts back the member that the last one took out, and takes out the next.
    stopwatch.median(
        "new_group_add_member",
        () -> edit(ModificationType.ADD, List.of(all.get(turn % size))),
        () -> edit(ModificationType.DELETE, List.of(all.get(++turn % size))));
    edit(ModificationType.ADD, List.of(all.get(turn % size)));
    stopwatch.median(
        "new_group_read_after_an_edit",
        () -> read("member"),
        () ->
            holds("member", all)
                && edit(ModificationType.DELETE, all.subList(0, 1))
                && edit(ModificationType.ADD, all.subList(0, 1)));
    if (size <= MAX_REPLACED) {
      List<List<String>> lists = List.of(all.subList(1, size), all.subList(0, size - 1));
      stopwatch.median(
          "new_group_replace",
          () -> edit(ModificationType.REPLACE, lists.get(++turn % 2)),
          () -> read("member") && holds("member", lists.get(turn % 2)));
    }
    stopwatch.once(
        "new_group_delete",
        () -> connection.delete(dn) != null,
        () -> connection.getEntry(dn) == null);
    posix(Math.min(uids, hospital.users()));
  }

  private void posix(int size) throws LDAPException {
    List<String> uids = IntStream.range(0, size).mapToObj(n -> entries.uid(n).toString()).toList();
    Entry group = OwnSubtree.entry(dn, "posixGroup", "cn", name, "gidNumber", "99");
    group.addAttribute("memberUid", uids);
    connection.add(group);
    stopwatch.median("read_posix_group", () -> read("memberUid"), () -> holds("memberUid", uids));
    connection.delete(dn);
  }

  private boolean fill(List<String> values) throws LDAPException {
    for (int from = 0; from < values.size(); from += VALUES_A_REQUEST) {
      int to = Math.min(values.size(), from + VALUES_A_REQUEST);
      edit(ModificationType.ADD, values.subList(from, to));
    }
    return true;
  }

  private boolean edit(ModificationType type, List<String> values) throws LDAPException {
    connection.modify(dn, new Modification(type, "member", values.toArray(String[]::new)));
    return true;
  }

  private boolean read(String attribute) throws LDAPException {
    read = connection.getEntry(dn, attribute);
    return read.hasAttribute(attribute);
  }

  private boolean holds(String attribute, List<String> expected) {
    List<String> values = List.of(read.getAttributeValues(attribute));
    return values.size() == expected.size() && new HashSet<>(values).containsAll(expected);
  }

  /** Users, then devices, then groups. */
  private String member(int number) {
    int device = number - hospital.users();
    int group = device - hospital.devices();
    return (device < 0
            ? entries.userDn(number)
            : group < 0 ? entries.deviceDn(device) : entries.groupDn(group))
        .toString();
  }
}
