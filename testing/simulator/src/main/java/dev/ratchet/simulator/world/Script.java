package dev.ratchet.simulator.world;

import dev.ratchet.model.Change;
import dev.ratchet.model.Write;
import dev.ratchet.model.WriteNotice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a request that a directory would decide, for requests that have {@link SimValues}.
 */
public interface Script {
  /** For a write that goes to the owner, at the server that sends it there. */
  List<WriteNotice> notices(Machine machine, long clockMillis);

  /** {@code held} has every change with values that the server's journal has. */
  Write.Verdict check(Machine machine, Write.Draft draft, List<Change> held);

  /** A read has found these changes. */
  void read(List<Change> shown);

  /** The outcome is null for a read, and for a write that never came to its check. */
  void answered(Machine machine, boolean success, Write.@Nullable Outcome outcome);

  /** See {@link dev.ratchet.model.Write#leadMillis}. */
  long leadMillis();
}
