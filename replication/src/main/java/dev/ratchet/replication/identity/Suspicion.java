package dev.ratchet.replication.identity;

import dev.ratchet.replication.port.Disk;
import dev.ratchet.replication.port.Host;
import dev.ratchet.replication.port.Remains;
import dev.ratchet.replication.port.Settings;
import dev.ratchet.replication.port.Ticket;
import dev.ratchet.replication.record.Identity;
import dev.ratchet.replication.record.Trust;
import org.jspecify.annotations.Nullable;

/** Why a disk's identity cannot be trusted, and how far the disk still can be. */
public record Suspicion(Trust trust, String reason) {
  // Journals hold these reasons as text, and the timeline tells them from a revert by that text.
  public static final String EMPTY_DISK = "its disk is empty";
  public static final String DAMAGED_DATA = "its data was damaged";
  public static final String NO_TOKEN = "it has no generation token to rule out a revert";
  public static final String REOPENED = "an operator gave up the writes that only the archive has";
  static final String SET_UP_IMAGE = "its disk may be a snapshot from before the first start";
  public static final String NEW_TOKEN = "the generation token does not match the stored one";

  /** Null if a server with this disk is not newly suspect. */
  static @Nullable Suspicion atStart(Disk disk, Settings settings, Host host, byte[] token) {
    // Safety rule: suspect-until-gate.
    if (!(disk.identity().orElse(null) instanceof Identity stored)) {
      return replaced(disk.remains().isPresent() ? DAMAGED_DATA : EMPTY_DISK);
    }
    Suspicion found = of(stored, disk.isCopy(), settings, host, token);
    if (stored.founder() && (found == null || found.trust.mayBeWhole())) {
      // Safety rule: found-once.
      return switch (host.takeTicket()) {
        case NEW -> found;
        case KEPT -> null;
        case VOID -> stored.address().isEmpty() ? reverted(SET_UP_IMAGE) : found;
      };
    }
    // The operator knew a backup's date when restoring it, but not at a revert to that moment.
    return found != null
            && disk.isRestored()
            && !found.reason.equals(NEW_TOKEN)
            && host.takeTicket() != Ticket.VOID
        ? replaced(found.reason)
        : found;
  }

  /**
   * The trust of a copy that replaces a damaged disk. It is no better than a start from that disk
   * would have found, and it is always a suspect.
   *
   * @param keptAll whether the copy is known to hold every change that the disk ever made durable
   */
  public static Trust afterRepair(LocalRun self, Remains remains, boolean keptAll) {
    // Safety rule: someone-was-not-reverted.
    if (!(remains.identity().orElse(null) instanceof Identity stored)) {
      return Trust.REPLACED;
    }
    Suspicion found = of(stored, remains.isCopy(), self.settings(), self.host(), self.token());
    Trust before = found == null ? stored.trust() : found.trust().atBest(stored.trust());
    return before.atBest(keptAll ? Trust.UNPROVEN : Trust.REPLACED);
  }

  private static @Nullable Suspicion of(
      Identity stored, boolean isCopy, Settings settings, Host host, byte[] token) {
    // Safety rule: someone-was-not-reverted. A move leaves the same bytes as an old copy does.
    boolean placed = !stored.address().isEmpty();
    if (placed && !stored.address().equals(settings.address())) {
      return reverted("it is a clone of " + stored.address());
    }
    if (placed && token.length > 0 && !host.sameGeneration(stored.token(), token)) {
      return reverted(NEW_TOKEN);
    }
    if (isCopy) {
      return reverted("its files are a copy");
    }
    return placed && !settings.hasTokenSource() ? new Suspicion(Trust.UNPROVEN, NO_TOKEN) : null;
  }

  private static Suspicion reverted(String reason) {
    return new Suspicion(Trust.REVERTED, reason);
  }

  static Suspicion replaced(String reason) {
    return new Suspicion(Trust.REPLACED, reason);
  }
}
