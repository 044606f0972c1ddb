package dev.ratchet.interop.foreign;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.interop.ldif.LdifRecord.Field;
import dev.ratchet.schema.BinaryIds;
import dev.ratchet.schema.Dn;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** An Active Directory domain's global security groups, by which a password policy can apply. */
final class DomainGroups {
  private static final int GLOBAL_SECURITY = 0x80000002;

  private final Map<Dn, List<Dn>> memberOf = new HashMap<>();
  private final Map<String, Dn> byRid = new HashMap<>();

  static boolean isOne(OldEntry entry) {
    return entry.has("groupType", Integer.toString(GLOBAL_SECURITY))
        || entry.has("groupType", Integer.toUnsignedString(GLOBAL_SECURITY));
  }

  void add(OldEntry group) {
    memberOf.put(group.dn(), group.names("memberOf"));
    for (Field sid : group.fields("objectSid")) {
      if (BinaryIds.sidText(sid.value()) instanceof byte[] text) {
        byRid.put(new String(text, UTF_8).replaceFirst(".*-", ""), group.dn());
      }
    }
  }

  boolean contains(Dn group) {
    return memberOf.containsKey(group);
  }

  /** Those that the account is in, also through others. Its primary group is in no memberOf. */
  Set<Dn> of(OldEntry account) {
    Queue<Dn> next = new ArrayDeque<>(account.names("memberOf"));
    account.values("primaryGroupID").stream()
        .flatMap(rid -> Stream.ofNullable(byRid.get(rid)))
        .forEach(next::add);
    Set<Dn> found = new HashSet<>();
    while (next.poll() instanceof Dn group) {
      if (memberOf.get(group) instanceof List<Dn> above && found.add(group)) {
        next.addAll(above);
      }
    }
    return found;
  }
}
