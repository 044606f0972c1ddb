package dev.ratchet.changelog;

/** What has happened cannot be told change by change, so the log must begin again. */
final class Unlistable extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Whether a cut of fewer events might do. */
  final boolean isOfSize;

  Unlistable(String reason) {
    this(reason, false);
  }

  Unlistable(String reason, boolean isOfSize) {
    super(reason, null, false, false);
    this.isOfSize = isOfSize;
  }
}
