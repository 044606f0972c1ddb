package dev.ratchet.replication.port;

/**
 * One moment of a transfer of files to this server.
 *
 * @param bytes how much has arrived
 * @param awaitsSource it waits for the network, and not for this server's disk or processor
 */
public record Intake(long bytes, boolean awaitsSource) {
  public static final Intake NONE = new Intake(0, false);
}
