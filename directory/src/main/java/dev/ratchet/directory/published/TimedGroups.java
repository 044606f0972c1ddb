package dev.ratchet.directory.published;

import dev.ratchet.state.GroupEnds;
import java.util.Set;

/** The groups whose memberships have ends, and the time that those go by. Safe for any thread. */
public interface TimedGroups {
  /** Empty in most directories. */
  Set<Long> ids();

  GroupEnds endsOf(long group);

  long nowMillis();

  /** Differs once an earlier answer about a membership may have ceased to hold. */
  long version();
}
