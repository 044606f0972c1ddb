package dev.ratchet.cli.operator;

import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.cli.connect.OneServer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet readmit}. */
@Command(
    name = "readmit",
    description = {
      "Let removed servers back, or let new servers take their addresses.",
      "One that returns with its old disk brings the writes that only it holds."
    })
public final class ReadmitCommand implements Callable<Integer> {
  @Mixin OneServer via = new OneServer();

  @Parameters(arity = "1..*", paramLabel = "SERVER", description = "Names or addresses.")
  List<String> names = List.of();

  @Option(
      names = "--accept-loss",
      description =
          "Go on even if an attribute has lost too many values to take an old disk's edits.")
  boolean acceptLoss;

  @Override
  public Integer call() throws IOException {
    OneServer.Session session = via.connect();
    for (String name : names) {
      session.command(
          "readmit?server=" + AdminClient.encode(name) + (acceptLoss ? "&accept-loss=yes" : ""));
    }
    return 0;
  }
}
