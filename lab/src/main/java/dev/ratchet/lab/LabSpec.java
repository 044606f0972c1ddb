package dev.ratchet.lab;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a new lab looks like.
 *
 * @param basePort the lowest port, or 0 to pick a free range
 * @param cpus CPU lists such as {@code 0-3}, given to the servers in turn; empty for no pinning
 * @param settings extra lines for every server's configuration file
 * @param ownCredentials whether each server gets a copy of the credentials, as on separate hosts
 */
public record LabSpec(
    int servers,
    int sites,
    @Nullable Path ldif,
    List<Path> schemas,
    int basePort,
    List<String> cpus,
    Map<String, String> settings,
    boolean ownCredentials) {

  public LabSpec {
    if (servers < 2 || servers > ServerPorts.MAX_SERVERS) {
      throw new IllegalArgumentException(
          "--servers must be from 2 (a write is saved on two) to " + ServerPorts.MAX_SERVERS);
    }
    if (sites < 1 || sites > servers) {
      throw new IllegalArgumentException("--sites must be from 1 to the number of servers");
    }
    if (basePort < 0 || basePort > 65_536 - ServerPorts.RANGE) {
      throw new IllegalArgumentException(
          "--base-port must be from 1 to " + (65_536 - ServerPorts.RANGE));
    }
    cpus.forEach(Sizing::countCpus);
  }

  /** One site, an empty directory, free ports and no pinning. */
  public static LabSpec of(int servers) {
    return new LabSpec(servers, 1, null, List.of(), 0, List.of(), Map.of(), false);
  }
}
