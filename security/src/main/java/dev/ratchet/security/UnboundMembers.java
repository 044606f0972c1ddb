package dev.ratchet.security;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Dn;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The member values that give no right only because they were written before their entries. Written
 * again from a copy, they would give it.
 */
public final class UnboundMembers {
  private UnboundMembers() {}

  public static List<byte[]> of(Entry group, Directory directory) {
    List<byte[]> values =
        Stream.of(MemberKind.MEMBER, MemberKind.UNIQUE_MEMBER)
            .flatMap(kind -> group.namedMembers(kind).stream())
            .filter(value -> Dn.parseOrNull(value) instanceof Dn dn && directory.get(dn) != null)
            .toList();
    return values.isEmpty() || givesRights(group, directory) ? values : List.of();
  }

  private static boolean givesRights(Entry group, Directory directory) {
    return LongStream.concat(LongStream.of(group.id()), LongStream.of(group.nestedGroups()))
        .anyMatch(id ->
            directory.get(id) instanceof Entry entry
                && entry.isWithin(EntryId.CONFIG)
                && (Rule.read(entry, directory) != null
                    || ReadRule.read(entry, directory) != null));
  }
}
