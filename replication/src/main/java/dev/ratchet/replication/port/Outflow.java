package dev.ratchet.replication.port;

/**
 * One moment of all transfers of layers from this server.
 *
 * @param bytes how much this run has sent
 * @param awaitsDisk one of them waits for this server's disk, and not for a line or another server
 */
public record Outflow(long bytes, boolean awaitsDisk) {
  public static final Outflow NONE = new Outflow(0, false);
}
