package dev.ratchet.directory.entry;

/**
 * Other work on an entry, or the lack of the time, keeps a request from being answered for now.
 * Nothing has been written.
 */
public final class BusyEntryException extends RuntimeException {
  public static final String BEING_DELETED =
      "a tree delete has yet to give up that name; try again";

  static final String NO_TIME =
      "the answer depends on the end of a membership, and this server does not know the cluster's time yet";
  static final String UNSTEADY =
      "the entry is too large to read while it changes this often; try again";

  private static final long serialVersionUID = 1;

  private final String reason;

  public BusyEntryException(String reason) {
    super(reason);
    this.reason = reason;
  }

  public String reason() {
    return reason;
  }
}
