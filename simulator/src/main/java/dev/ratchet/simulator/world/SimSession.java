package dev.ratchet.simulator.world;

import dev.ratchet.model.SessionToken;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A client that carries the session control from server to server. */
public final class SimSession {
  @Nullable SessionToken token;

  /** The changes that the token stands for. It is replaced, never modified. */
  BitSet seen = new BitSet();

  public SimSession copy() {
    SimSession copy = new SimSession();
    copy.token = token;
    copy.seen = seen;
    return copy;
  }

  /** Starts afresh, as a client must when both copies of something that it saw are gone. */
  public void forget() {
    token = null;
    seen = new BitSet();
  }
}
