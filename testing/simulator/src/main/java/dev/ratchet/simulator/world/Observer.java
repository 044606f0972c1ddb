package dev.ratchet.simulator.world;

import dev.ratchet.model.Write;
import dev.ratchet.replication.port.Notice;
import dev.ratchet.replication.wire.Message;
import java.util.BitSet;
import java.util.List;

/** What a checker can see. Sets of changes are sets of {@link Fact#index}. */
public interface Observer {
  /** A change reached a journal for the first time anywhere. */
  default void created(Machine machine, Fact fact) {}

  /** A journal that held {@code before} got a change. */
  default void journaled(Machine machine, Fact fact, BitSet before) {}

  default void durable(Machine machine, Fact fact) {}

  /** Clients of that machine can now read the change. */
  default void shown(Machine machine, Fact fact) {}

  /** The machine passed its gate. */
  default void serving(Machine machine) {}

  default void answered(Machine machine, SimRequest request, Write.Outcome outcome) {}

  /** A request has passed the read leases. It may yet wait for its session's token. */
  default void admitted(Machine machine, SimRequest request) {}

  /** A request is answered, or checked, from the machine's entries. */
  default void read(Machine machine, SimRequest request) {}

  /** A client has the answer to a read that depended on all of these entries. */
  default void readAll(Machine machine, BitSet entries) {}

  default void noted(Machine machine, Notice notice, String text) {}

  /** The machine has told a peer how it stands. */
  default void pulsed(Machine machine, Message.Pulse pulse) {}

  /** Its disk has filled up, or has room again. */
  default void roomChanged(Machine machine) {}

  default void tokenChanged(Machine machine) {}

  /** The machine's state was replaced, in a way that its server can detect or else cannot. */
  default void lost(Machine machine, boolean detectable) {}

  default void died(Machine machine) {}

  /** The whole directory goes back to a backup, which holds these changes. */
  default void restoredWhole(BitSet backup) {}

  /** The machines that are not dead have healed and all hold the same changes. */
  default void settled(List<Machine> machines) {}
}
