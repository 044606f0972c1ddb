package dev.ratchet.security.access;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.GroupType;
import dev.ratchet.schema.Types;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** tokenGroups, by the chains of groups that one caller can follow. */
record SeenGroups(Entry member, ReadAccess access, Directory directory) {
  List<byte[]> sids() {
    Set<Long> met = new HashSet<>();
    LongStream.Builder shown = LongStream.builder();
    ArrayDeque<Entry> open = new ArrayDeque<>(List.of(member));
    for (Entry at = open.poll(); at != null; at = open.poll()) {
      for (long id : at.groups()) {
        if (!met.contains(id)
            && directory.get(id) instanceof Entry group
            && access.membership(at, group)
            && met.add(id)
            && access.entry(group)
            && !GroupType.of(group).isMailingList()) {
          if (access.attribute(group, Types.OBJECT_SID)) {
            shown.add(id);
          }
          if (access.attribute(group, Types.MEMBER_OF)) {
            open.add(group);
          }
        }
      }
    }
    return member.sidsOf(shown.build().sorted().toArray());
  }
}
