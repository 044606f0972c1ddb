package dev.ratchet.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.ratchet.state.change.MemberKind;
import org.jspecify.annotations.Nullable;

/**
 * For recently edited groups, a value that was present. Each removal has to show that a member is
 * left, and checking one value is far cheaper than a listing, which passes over removed ones.
 */
final class MemberHints {
  private static final int MAX_GROUPS = 10_000;

  private @Nullable Cache<Long, MemberValue> byGroup;

  @Nullable MemberValue get(long group, MemberKind kind) {
    MemberValue value = byGroup().getIfPresent(group);
    return value != null && value.kind() == kind ? value : null;
  }

  void put(long group, MemberValue value) {
    byGroup().put(group, value);
  }

  /** Made on first use, which keeps its library out of a start. */
  private synchronized Cache<Long, MemberValue> byGroup() {
    if (byGroup == null) {
      byGroup = Caffeine.newBuilder().maximumSize(MAX_GROUPS).executor(Runnable::run).build();
    }
    return byGroup;
  }
}
