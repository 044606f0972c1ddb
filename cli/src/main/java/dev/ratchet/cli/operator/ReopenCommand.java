package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet reopen}. */
@Command(
    name = "reopen",
    description = {
      "Open servers that wait for your decision: after every server was reverted, when they wait for the archive, or after a whole restore that was a mistake.",
      "After a revert of all, they serve what their disks hold, and later writes are given up. Their ID numbers are not used again. A reverted disk that has some stays closed.",
      "After a mistaken restore, stop the restored servers first. Each closed server forgets what others told it of a restore, a removal or a new secret, and closes again if it is told again. It skips the numbers that its host has noted as used.",
      "If two restores have met and both closed, name a server of the one to keep."
    })
public final class ReopenCommand implements Callable<Integer> {
  @Mixin ClusterOptions target = new ClusterOptions();

  @Option(
      names = "--server",
      paramLabel = "SERVER",
      description = "Only this server. Of two restores that have met, its own is kept.")
  @Nullable String name;

  @Override
  public Integer call() throws IOException {
    ClusterOptions.Connection connection = target.connect();
    if (name != null) {
      new OneServer.Session(connection.client(), connection.server(name))
          .command("reopen?chosen=yes");
      return 0;
    }
    for (ServerReport report : connection.survey().servers()) {
      if (!report.answered()) {
        System.out.println(Wording.safe(report.server().name() + " did not answer."));
      } else {
        new OneServer.Session(connection.client(), report.server()).command("reopen");
      }
    }
    return 0;
  }
}
