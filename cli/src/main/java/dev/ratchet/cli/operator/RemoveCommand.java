package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.RosterReport.Removed;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.cli.connect.OneServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ratchet remove}. */
@Command(
    name = "remove",
    description = {
      "Remove dead servers from the cluster, so that no other waits for them, and replace the cluster secret that they know.",
      "Writes that only they hold are given up. A waiting server that is cut off from the others"
          + " must be told itself (--server).",
      "A removed server stays out until you run readmit.",
      "If the secret cannot be replaced, the removal stands and the exit code is 1."
    })
public final class RemoveCommand implements Callable<Integer> {
  @Mixin OneServer via = new OneServer();

  @Parameters(arity = "1..*", paramLabel = "SERVER", description = "Names or addresses.")
  List<String> names = List.of();

  @Override
  public Integer call() throws IOException {
    ClusterReport cluster = via.target.connect().survey();
    List<String> dead =
        stillToRemove(cluster).stream().map(name -> cluster.deadServer(name).address()).toList();
    Set<String> addresses = Set.copyOf(dead);
    int known = SecretCommand.newestKnownTo(via.target, addresses);
    OneServer.Session session = via.connect();
    for (String address : dead) {
      session.command("gone?secret=" + known + "&address=" + AdminClient.encode(address));
    }
    SecretCommand.replaceAfterRemoving(via.target, addresses);
    return 0;
  }

  /** Leaves out those that an earlier command removed. It may not have finished its rotation. */
  private List<String> stillToRemove(ClusterReport cluster) throws IOException {
    List<Member> listed = cluster.servers().stream().map(ServerReport::server).toList();
    if (names.stream().allMatch(name -> listed.stream().anyMatch(it -> it.isCalled(name)))) {
      return names;
    }
    List<Member> known = new ArrayList<>(listed);
    known.addAll(via.connect().get("removed", Removed.class).members());
    return names.stream()
        .filter(name -> {
          boolean exact = listed.stream().anyMatch(it -> it.isCalled(name));
          List<Member> called = Member.allCalled(name, known, member -> member);
          boolean anyListed = called.stream().anyMatch(listed::contains);
          if (!exact && anyListed && !listed.containsAll(called)) {
            throw new IllegalArgumentException(
                "several servers are on %s, and some of them have been removed; give an address"
                    .formatted(name));
          }
          return called.isEmpty() || anyListed;
        })
        .toList();
  }
}
