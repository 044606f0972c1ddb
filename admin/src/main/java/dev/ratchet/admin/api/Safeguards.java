package dev.ratchet.admin.api;

/**
 * What the cluster could fall back on. Each time is by the cluster's clock, or 0 for none.
 *
 * @param lastBackupMillis when {@code ratchet backup} last finished one that lacked no site
 * @param revertsNeedSecretBeforeMillis a snapshot from before then needs the secret copied to it
 * @param clonesNeedSecretBeforeMillis the same for a clone of a snapshot
 * @param restoredMillis the last whole restore or fork, by the clock of its host
 */
public record Safeguards(
    long lastBackupMillis,
    long revertsNeedSecretBeforeMillis,
    long clonesNeedSecretBeforeMillis,
    long restoredMillis) {
  public static final Safeguards NONE = new Safeguards(0, 0, 0, 0);
}
