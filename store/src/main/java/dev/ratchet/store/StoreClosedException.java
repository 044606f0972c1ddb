package dev.ratchet.store;

/** The directory was closed before or during a call. The run that it served is over. */
public final class StoreClosedException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  public StoreClosedException() {
    super("the entry store is closed");
  }
}
