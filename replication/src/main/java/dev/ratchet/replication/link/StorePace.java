package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.log.Applier;
import dev.ratchet.replication.port.Notice;
import java.util.function.BooleanSupplier;

/** As {@link DiskPace}, for a store that has stopped applying changes while its journal works. */
public final class StorePace {
  private final LocalRun self;
  private final AwakeClock clock;
  private long appliedUsn;
  private long movedAt;

  /** The store keeps up again once it has applied all that piled up while it stood still. */
  private long owedUsn;

  StorePace(LocalRun self, AwakeClock clock) {
    this.self = self;
    this.clock = clock;
  }

  /** {@code outrun} says whether a mate shows a change that this server does not. */
  public void measure(Applier applier, BooleanSupplier outrun) {
    boolean wasSlow = isSlow();
    if (applier.appliedUsn() > appliedUsn || !applier.awaitsStore()) {
      appliedUsn = applier.appliedUsn();
      movedAt = clock.awake();
    } else if (clock.awake() - movedAt > self.timing().stuck() && outrun.getAsBoolean()) {
      owedUsn = applier.confirmedUsn();
    }
    if (isSlow() && !wasSlow) {
      self.note(
          Notice.SITE_APART,
          "this server's store applies no changes, so the others go on without it");
    } else if (wasSlow && !isSlow()) {
      self.note(Notice.SITE_WHOLE, "this server's store keeps up again");
    }
  }

  boolean isSlow() {
    return appliedUsn < owedUsn;
  }
}
