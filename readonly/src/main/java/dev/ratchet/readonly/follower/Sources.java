package dev.ratchet.readonly.follower;

import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.readonly.link.Messages;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The full servers that a read-only one may follow: those of its own site, and of the sites of its
 * configured peers. The configuration fixes these sites, so that a reverted server knows whom it
 * may have followed. Any thread.
 */
final class Sources {
  private final Path file;
  private final String home;
  private final List<String> peers;
  private boolean unsaved;
  private volatile List<Messages.Listed> servers;

  Sources(Path file, String home, List<String> peers) throws IOException {
    this.file = file;
    this.home = home;
    this.peers = peers;
    servers =
        ReadOnlyDirectory.load(file).map(in -> in.list(Messages.Listed::read)).orElse(List.of());
  }

  /** A configured peer that has left still names its site, which this server may have followed. */
  synchronized void learn(List<Messages.Listed> present) {
    Stream<Messages.Listed> left =
        servers.stream()
            .filter(old ->
                peers.contains(old.address())
                    && present.stream().noneMatch(it -> it.address().equals(old.address()))
                    && present.stream().anyMatch(it -> it.site().equals(old.site())));
    List<Messages.Listed> listed = Stream.concat(present.stream(), left).toList();
    if (unsaved || !listed.equals(servers)) {
      servers = listed;
      unsaved =
          !ReadOnlyDirectory.trySave(file, new ByteWriter().list(listed, Messages.Listed::write));
    }
  }

  /** Its own comes first. */
  List<String> sites() {
    return servers.stream()
        .filter(server -> server.site().equals(home) || peers.contains(server.address()))
        .map(Messages.Listed::site)
        .distinct()
        .sorted(Comparator.comparing(site -> !site.equals(home)))
        .toList();
  }

  /** In a random order, which spreads a site's followers over its servers. */
  List<String> of(String site) {
    List<String> addresses = new ArrayList<>();
    servers.stream()
        .filter(server -> server.site().equals(site))
        .forEach(server -> addresses.add(server.address()));
    Collections.shuffle(addresses);
    return addresses;
  }

  /** The best one that has not been tried. */
  Optional<String> next(Set<String> tried) {
    return Stream.concat(sites().stream().flatMap(site -> of(site).stream()), peers.stream())
        .filter(address -> !tried.contains(address))
        .findFirst();
  }

  /** Whether no server has said yet which others there are. */
  boolean areUnknown() {
    return servers.isEmpty();
  }
}
