package dev.ratchet.reconcile.follow;

import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.schema.Attr;
import dev.ratchet.state.change.MemberKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Turns an entry of the followed server into copies that each fit a request. */
final class FollowedCopies {
  private static final int PART_BYTES = 4 << 20;

  private FollowedCopies() {}

  /** One copy, unless it is a group so large that its members go in parts. */
  static List<EntryCopy> of(
      UUID uuid, String dn, String parentUuid, Map<Attr, List<byte[]>> attributes) {
    long memberBytes = 0;
    for (var attribute : attributes.entrySet()) {
      if (isMembers(attribute.getKey())) {
        memberBytes += attribute.getValue().stream().mapToLong(value -> value.length).sum();
      }
    }
    int parts = Math.toIntExact(1 + memberBytes / PART_BYTES);
    List<List<CopiedValues>> copied = new ArrayList<>();
    while (copied.size() < parts) {
      copied.add(new ArrayList<>());
    }
    attributes.forEach((attr, values) -> {
      if (parts > 1 && isMembers(attr)) {
        List<CopiedValues> split = CopiedValues.inParts(attr, values, parts);
        split.forEach(part -> copied.get(part.part()).add(part));
      } else {
        CopiedValues whole = CopiedValues.of(attr.name(), values);
        copied.forEach(part -> part.add(whole));
      }
    });
    return copied.stream()
        .map(part -> new EntryCopy(uuid.toString(), dn, parentUuid, part))
        .toList();
  }

  static EntryCopy deletion(UUID uuid) {
    return new EntryCopy(uuid.toString(), "", "", List.of());
  }

  private static boolean isMembers(Attr attr) {
    return MemberKind.of(attr.name()) != null;
  }
}
