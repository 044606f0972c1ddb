package dev.ratchet.interop.foreign;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.interop.ldif.LdifRecord.Field;
import dev.ratchet.schema.BinaryIds;
import dev.ratchet.schema.Dn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An Active Directory domain's global security groups, by which a password policy can apply. An
 * export may tell of a membership by member, by memberOf or by both.
 */
final class DomainGroups {
  private static final int GLOBAL_SECURITY = 0x80000002;

  private final Map<Dn, List<Dn>> memberOf = new HashMap<>();
  private final Map<String, Dn> byRid = new HashMap<>();

  /** They are parsed only if a policy leads to them. */
  private final Map<Dn, List<byte[]>> members = new HashMap<>();

  /** Those groups that name each member, as far as {@link #resolve} has followed them. */
  private final Map<Dn, List<Dn>> listedIn = new HashMap<>();

  static boolean isOne(OldEntry entry) {
    return entry.has("groupType", Integer.toString(GLOBAL_SECURITY))
        || entry.has("groupType", Integer.toUnsignedString(GLOBAL_SECURITY));
  }

  void add(OldEntry group) {
    memberOf.put(group.dn(), group.names("memberOf"));
    members.put(group.dn(), group.inAllRanges("member"));
    for (Field sid : group.fields("objectSid")) {
      if (BinaryIds.sidText(sid.value()) instanceof byte[] text) {
        byRid.put(new String(text, UTF_8).replaceFirst(".*-", ""), group.dn());
      }
    }
  }

  /** Once all groups are added: reads the members of each that lies at or below one of these. */
  void resolve(Set<Dn> tops) {
    Queue<Dn> next = new ArrayDeque<>(tops);
    memberOf.keySet().stream()
        .filter(group -> !Collections.disjoint(above(List.of(group)), tops))
        .forEach(next::add);
    while (next.poll() instanceof Dn group) {
      for (byte[] value : Objects.requireNonNullElse(members.remove(group), List.<byte[]>of())) {
        if (Dn.parseOrNull(value) instanceof Dn member) {
          listedIn.computeIfAbsent(member, _ -> new ArrayList<>(1)).add(group);
          next.add(member);
        }
      }
    }
    members.clear();
  }

  boolean contains(Dn group) {
    return memberOf.containsKey(group);
  }

  /** Those that the account is in, also through others. Its primary group is in no memberOf. */
  Set<Dn> of(OldEntry account) {
    List<Dn> direct = new ArrayList<>(account.names("memberOf"));
    direct.addAll(listedIn.getOrDefault(account.dn(), List.of()));
    account.values("primaryGroupID").stream()
        .flatMap(rid -> Stream.ofNullable(byRid.get(rid)))
        .forEach(direct::add);
    return above(direct);
  }

  /** The groups themselves count. */
  private Set<Dn> above(List<Dn> groups) {
    Queue<Dn> next = new ArrayDeque<>(groups);
    Set<Dn> found = new HashSet<>();
    while (next.poll() instanceof Dn group) {
      if (memberOf.get(group) instanceof List<Dn> above && found.add(group)) {
        next.addAll(above);
        next.addAll(listedIn.getOrDefault(group, List.of()));
      }
    }
    return found;
  }
}
