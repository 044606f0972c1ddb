package dev.ratchet.reconcile.follow;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** How many entries one run of {@code ratchet follow} may delete in any day. */
public final class DeleteLimit {
  private static final Duration DAY = Duration.ofDays(1);
  private static final int FEW = 20;
  private static final int MANY = 10_000;

  private final @Nullable Long given;
  private final LinkedHashMap<UUID, Long> admittedAtNanos = new LinkedHashMap<>();
  private long listed;

  /** With null, the limit follows the size of the old server. */
  public DeleteLimit(@Nullable Long given) {
    this.given = given;
  }

  void noteListing(long entries) {
    listed = entries;
  }

  boolean isGiven() {
    return given != null;
  }

  long most() {
    return given != null ? given : Math.clamp(listed / 4, FEW, MANY);
  }

  /** Admits all of them or none. An entry whose delete is tried again counts once. */
  boolean admit(Collection<UUID> entries) {
    long now = System.nanoTime();
    while (!admittedAtNanos.isEmpty()
        && now - admittedAtNanos.firstEntry().getValue() > DAY.toNanos()) {
      admittedAtNanos.pollFirstEntry();
    }
    long more = entries.stream().filter(uuid -> !hasAdmitted(uuid)).count();
    if (more > 0 && admittedAtNanos.size() + more > most()) {
      return false;
    }
    entries.forEach(uuid -> admittedAtNanos.putIfAbsent(uuid, now));
    return true;
  }

  /** For an entry that the cluster turned out not to have. */
  void giveBack(UUID entry) {
    admittedAtNanos.remove(entry);
  }

  boolean hasAdmitted(UUID entry) {
    return admittedAtNanos.containsKey(entry);
  }
}
