package dev.ratchet.directory.published;

import dev.ratchet.state.change.MemberKind;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * For large groups with many removed texts, the members whose links those overrule. Finding them
 * takes a read for each member or each text, so a later listing looks only at what has changed.
 */
public final class OverruledLinks {
  private static final int MAX_GROUPS = 1024;

  /** The members, in order, as of an applied USN. */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  public record Known(long usn, long[] members) {}

  private final Map<Map.Entry<Long, MemberKind>, Known> groups = new ConcurrentHashMap<>();

  public @Nullable Known recall(long group, MemberKind kind) {
    return groups.get(Map.entry(group, kind));
  }

  public void keep(long group, MemberKind kind, Known known) {
    if (groups.size() > MAX_GROUPS) {
      groups.clear();
    }
    groups.put(Map.entry(group, kind), known);
  }
}
