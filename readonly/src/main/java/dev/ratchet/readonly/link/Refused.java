package dev.ratchet.readonly.link;

import java.io.IOException;

/** The other end has not carried a call out, and never will. */
public final class Refused extends IOException {
  private static final long serialVersionUID = 1L;

  /** The order is part of the wire format. */
  public enum Reason {
    NOT_NOW,
    /** The read-only server's enrolment is deleted. */
    REMOVED,
    /** The source's journal lacks changes that the follower needs. */
    NEEDS_LAYERS,
    /** So do its layers. */
    NEEDS_SEED,
    /** It is removed, and the cluster waits for its {@link Call#ERASED}. */
    REMOVED_UNCONFIRMED
  }

  public final Reason reason;

  public Refused(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public static Refused notNow(String message) {
    return new Refused(Reason.NOT_NOW, message);
  }
}
