package dev.ratchet.directory.write;

import dev.ratchet.directory.change.MemberKind;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * For recently edited groups, a value that was present. Each removal has to show that a member is
 * left, and checking one value is far cheaper than a listing, which passes over removed ones.
 */
final class MemberHints {
  private static final int MAX_GROUPS = 10_000;

  private final Map<Long, MemberValue> byGroup = new ConcurrentHashMap<>();

  @Nullable MemberValue get(long group, MemberKind kind) {
    MemberValue value = byGroup.get(group);
    return value != null && value.kind() == kind ? value : null;
  }

  void put(long group, MemberValue value) {
    if (byGroup.size() >= MAX_GROUPS) {
      byGroup.clear();
    }
    byGroup.put(group, value);
  }
}
