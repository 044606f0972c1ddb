package dev.ratchet.readonly.link;

/** All that a read-only server's credential opens. The order is part of the wire format. */
public enum Call {
  /** {@link Messages.Hello}, answered by {@link Messages.Welcome}. It comes first. */
  HELLO,
  /** The follower's heads, answered by {@link Messages.Comparison}. */
  COMPARE,
  /** {@link Messages.Poll}, answered by {@link Messages.News}. */
  POLL,
  /** Answered by the {@link Messages.Layers} that follow what the link has brought. */
  LAYERS,
  /** {@link Messages.LayerPlace}, answered by the next bytes of that file. */
  LAYER_PAGE,
  /** {@link Messages.SeedWish}, answered by {@link Messages.SeedOffer}. */
  SEED,
  /** {@link Messages.SeedPlace}, answered by {@link Messages.SeedPage}. */
  SEED_PAGE,
  /** A session token, answered by {@link Messages.Covered}. */
  SESSION,
  /** {@link Messages.SignIn}, answered by {@link Messages.SignedIn}. */
  SIGN_IN,
  /** {@link Messages.Update}, answered by {@link Messages.Updated}. */
  UPDATE,
  /** The only one that a source makes: an operator's {@link Messages.Order}. */
  ORDER,
  /** The chain of a client that the follower has signed in. The answer is empty. */
  CERTIFICATE,
  /**
   * Asks for a {@link dev.ratchet.server.Permit} of so many milliseconds. It comes as a change, if
   * at all.
   */
  PERMIT,
  /** The number of an update whose client has left. The answer is empty. */
  WITHDRAW,
  /** The {@link Messages.Hello} of a removed server that has no data left. The answer is empty. */
  ERASED
}
