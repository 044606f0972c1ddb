package dev.ratchet.simulator.world;

import dev.ratchet.model.SessionToken;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A client that carries the session control from server to server. */
public final class SimSession {
  @Nullable SessionToken token;

  /** The changes that the token stands for. It is replaced, never modified. */
  BitSet seen = new BitSet();

  /** The server that gave the token. */
  @Nullable Machine issuer;

  public @Nullable Machine issuer() {
    return issuer;
  }

  public SimSession copy() {
    SimSession copy = new SimSession();
    copy.token = token;
    copy.seen = seen;
    copy.issuer = issuer;
    return copy;
  }

  /** Starts afresh, as a client must when both copies of something that it saw are gone. */
  public void forget() {
    token = null;
    issuer = null;
    seen = new BitSet();
  }
}
