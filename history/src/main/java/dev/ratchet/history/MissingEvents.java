package dev.ratchet.history;

/** A keeper lacks some of the events that it was asked for. */
public final class MissingEvents extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** If not, another keeper may still supply them. */
  public final boolean haveExpired;

  MissingEvents(boolean haveExpired) {
    super(null, null, false, false);
    this.haveExpired = haveExpired;
  }
}
