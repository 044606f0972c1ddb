package dev.ratchet.replication.ledger;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;

/** It changes whenever an operator gives up writes, by a whole restore or a reopen. */
public record Timeline(long epoch, long reopenings) {
  public static Timeline of(Ledger ledger) {
    return new Timeline(ledger.epoch(), ledger.roster().marks().reopenings().lastRound());
  }

  /** Whether that ledger has gone on from this one. */
  public boolean isBefore(Ledger ledger) {
    return epoch == ledger.epoch()
        ? reopenings < of(ledger).reopenings
        : ledger.epochs().supersedes(epoch);
  }

  public static Timeline read(ByteReader in) {
    return new Timeline(in.varLong(), in.varLong());
  }

  public void write(ByteWriter out) {
    out.varLong(epoch).varLong(reopenings);
  }
}
