package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.EditedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.RdnRules;
import java.util.List;
import java.util.Map;

/**
 * The entry just after a write. The store may hold later edits by the time that the write is saved,
 * so the members are worked out beforehand.
 */
final class PostRead {
  private final Directory directory;
  private final Map<Attr, List<byte[]>> members;

  PostRead(Directory directory, WriteJob job, Plan plan) {
    this.directory = directory;
    members =
        EditedMembers.of(
            directory.published(), plan.before(), plan.edits(), job.options().readBack());
    if (job.update() instanceof ParsedWrite.Rename rename) {
      members.forEach((attr, values) -> {
        if (DerivedAttributes.memberKind(attr) != MemberKind.MEMBER_UID) {
          values.replaceAll(value -> moved(value, rename));
        }
      });
    }
  }

  private static byte[] moved(byte[] member, ParsedWrite.Rename rename) {
    return Dn.parseOrNull(member) instanceof Dn dn && dn.isWithin(rename.dn())
        ? RdnRules.moved(dn, rename.dn(), rename.newDn()).toString().getBytes(UTF_8)
        : member;
  }

  /** For when the change with this USN is applied. Only the store knows when that was. */
  Entry of(Entry edited, long usn) {
    long arrivedSeconds =
        directory.get(edited.id()) instanceof Entry stored && stored.row().usn() == usn
            ? stored.row().arrivedSeconds()
            : 0;
    return edited.applied(usn, arrivedSeconds, members);
  }
}
