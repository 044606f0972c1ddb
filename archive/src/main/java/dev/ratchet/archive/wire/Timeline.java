package dev.ratchet.archive.wire;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.ledger.Ledger;

/** It changes whenever an operator gives up writes, by a whole restore or a reopen. */
public record Timeline(long epoch, long reopenings) {
  public static Timeline of(Ledger ledger) {
    return new Timeline(ledger.epoch(), ledger.roster().marks().reopenings().lastRound());
  }

  public static Timeline read(ByteReader in) {
    return new Timeline(in.varLong(), in.varLong());
  }

  public void write(ByteWriter out) {
    out.varLong(epoch).varLong(reopenings);
  }
}
