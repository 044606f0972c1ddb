package dev.ratchet.interop.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.dynamic.DynamicGroup;
import dev.ratchet.directory.dynamic.MemberUrl;
import dev.ratchet.interop.foreign.OldEntry;
import dev.ratchet.interop.ldif.Findings;
import dev.ratchet.interop.ldif.LdifRecord;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Keeps the groups dynamic whose members the old server computed from a {@code memberURL}. */
final class UrlGroups {
  private static final Attr OBJECT_CLASS = Types.OBJECT_CLASS.attr();

  private UrlGroups() {}

  static boolean canCompute(List<byte[]> urls) {
    return urls.stream().allMatch(url -> MemberUrl.parse(url, Schema.standard()) != null);
  }

  static void carryOver(LdifRecord record, Map<Attr, List<byte[]>> attributes, Findings findings) {
    if (!(attributes.get(DynamicGroup.URL) instanceof List<byte[]> urls)) {
      return;
    }
    if (!canCompute(urls)) {
      findings.add(
          record.line(),
          "WARNING: a dynamic group gets no members from a memberURL that names a host or attributes, or is malformed");
      return;
    }
    List<byte[]> classes = new ArrayList<>(attributes.getOrDefault(OBJECT_CLASS, List.of()));
    boolean allKnown =
        classes.stream()
            .allMatch(name -> Schema.standard().objectClass(new String(name, UTF_8)) != null);
    if (allKnown
        && !DynamicGroup.mayStoreMembers(classes, Schema.standard())
        && attributes.remove(Types.MEMBER.attr()) != null) {
      findings.add(
          record.line(), "dropped a dynamic group's listed members, which are computed again");
    }
    if (!new OldEntry(record).isA(DynamicGroup.CLASS)) {
      classes.add(DynamicGroup.CLASS.getBytes(UTF_8));
      attributes.put(OBJECT_CLASS, classes);
      findings.add(record.line(), "added the class groupOfURLs, so that memberURL gives members");
    }
  }
}
