package dev.ratchet.admin.copy;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Positions;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.AllAtOnce;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.status.ReplicaPositions;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.replication.port.ReplicaStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Has this server catch up with every site, so that its backup or export lacks no saved write. */
public record CopySource(Replicas replicas, AdminClient client) {
  /** The wait ends when this long has brought none of a backlog. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** The command gives up on an answer soon after this. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(3);

  /**
   * Returns the sites whose writes this server may lack. Of each other site it shows all that was
   * acknowledged there before the call.
   */
  public List<String> pullFromEverySite() throws IOException {
    Map<String, List<Member>> sites =
        replicas.status().servers().stream()
            .map(Replicas::member)
            .collect(Collectors.groupingBy(Member::site, TreeMap::new, Collectors.toList()));
    List<String> names = List.copyOf(sites.keySet());
    List<Optional<String>> positions = AllAtOnce.map(List.copyOf(sites.values()), this::positionOf);
    List<String> lacked = await(positions.stream().flatMap(Optional::stream).toList());
    List<String> lackingSites = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      if (positions.get(i).map(lacked::contains).orElse(true)) {
        lackingSites.add(names.get(i));
      }
    }
    return lackingSites;
  }

  /** Any server that is current with its site can speak for it. */
  private Optional<String> positionOf(List<Member> site) throws IOException {
    return AllAtOnce.first(site, this::ask);
  }

  private Optional<String> ask(Member server) {
    try {
      Positions answer =
          server.isCalled(replicas.self().address())
              ? new ReplicaPositions(replicas).positionOfSite()
              : client.ask(server.adminUrl(), "position?of=site", Positions.class);
      return Optional.of(answer.tokens().getFirst());
    } catch (IOException | HttpRefusal notCurrent) {
      return Optional.empty();
    }
  }

  /** Returns the positions that this server still does not show. */
  private List<String> await(List<String> positions) {
    long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
    Positions left = new Positions(positions);
    for (boolean advancing = true; advancing && !left.tokens().isEmpty(); ) {
      ReplicaStatus before = replicas.status();
      left = new ReplicaPositions(replicas).lacking(left, PATIENCE.toMillis());
      ReplicaStatus after = replicas.status();
      advancing =
          Replicas.lag(after) > 0
              && after.appliedUsn() > before.appliedUsn()
              && System.nanoTime() - deadline < 0;
    }
    return left.tokens();
  }
}
