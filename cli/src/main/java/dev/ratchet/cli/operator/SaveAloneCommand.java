package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ratchet save-alone}. */
@Command(
    name = "save-alone",
    description = {
      "Let a site that is cut off, or is sending its backlog after a partition, save writes on its own servers.",
      "Those writes are lost if the site is. The order ends when the backlog has crossed."
    })
public final class SaveAloneCommand implements Callable<Integer> {
  @Mixin ClusterOptions target = new ClusterOptions();

  @Parameters(paramLabel = "SITE", description = "The name of the site.")
  String site = "";

  @Override
  public Integer call() throws IOException {
    ClusterOptions.Connection connection = target.connect();
    List<ServerReport> servers =
        connection.survey().servers().stream()
            .filter(report -> report.server().site().equals(site))
            .toList();
    if (servers.stream().noneMatch(ServerReport::answered)) {
      throw new IllegalArgumentException("no server of a site named " + site + " answers");
    }
    if (servers.stream().noneMatch(report -> report.answered() && report.reach().cutOff())) {
      throw new IllegalArgumentException(
          "the site " + site + " is not cut off, and has no backlog from a partition");
    }
    for (ServerReport report : servers) {
      if (!report.answered()) {
        System.out.println(Wording.safe(report.server().name() + " did not answer."));
      } else if (report.reach().cutOff()) {
        new OneServer.Session(connection.client(), report.server()).command("save-alone");
      }
    }
    return 0;
  }
}
