package dev.ratchet.replication.link;

import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.wire.Message.Hello;
import dev.ratchet.replication.wire.Message.Rejection;
import org.jspecify.annotations.Nullable;

/** Which older servers may still link: those that read the cluster's format. */
final class FormatFence {
  private FormatFence() {}

  static @Nullable Rejection refusalOf(Hello hello, LocalRun self, Ledger ledger) {
    // Safety rule: format-by-all.
    if (hello.format() < ledger.format()) {
      return new Rejection(
          "the cluster uses format " + ledger.format() + ": upgrade " + hello.address());
    }
    return null;
  }
}
