package dev.ratchet.cli;

import dev.ratchet.admin.AdminServer;
import dev.ratchet.admin.ReadOnlyAdmin;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.readonly.follower.ReadOnlyServer;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.source.Source;
import dev.ratchet.server.HeadStart;
import dev.ratchet.server.RunFailures;
import dev.ratchet.server.Server;
import dev.ratchet.server.ServerProcess;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.Setting;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** {@code ratchet serve}. Only its help goes through picocli, which would slow every start. */
final class ServeCommand {
  private ServeCommand() {}

  /** Returns the exit code once the server has stopped. */
  static int run(List<String> arguments) {
    try {
      Config config = Config.parse(arguments);
      HeadStart.begin();
      ServerLog.logToStandardError();
      ServerProcess server = start(config);
      Thread stop =
          new Thread(() -> {
            server.close();
            // Without this, a clean stop by SIGTERM would exit with 143.
            Runtime.getRuntime().halt(0);
          });
      Runtime.getRuntime().addShutdownHook(stop);
      try {
        server.awaitEnd();
      } catch (IOException | RuntimeException | Error e) {
        Runtime.getRuntime().removeShutdownHook(stop);
        throw e;
      }
      return 0;
    } catch (IOException | RuntimeException e) {
      System.err.println("ratchet serve: " + Failures.describe(e));
      if (!RunFailures.isExpected(e)) {
        e.printStackTrace(System.err);
      }
      return e instanceof ConfigException ? 2 : 1;
    }
  }

  private static ServerProcess start(Config config) throws IOException {
    Thread.Builder admin = Thread.ofPlatform().name("admin").daemon();
    if (Credential.isIn(config.credentials())) {
      ReadOnlyServer server = new ReadOnlyServer(config);
      admin.start(() -> ReadOnlyAdmin.run(server));
      return server;
    }
    Server server = Server.start(config);
    server.serveFollowersWith(Source::new);
    admin.start(() -> AdminServer.run(server));
    return server;
  }

  /** For the help text and shell completion. */
  static CommandSpec spec() {
    CommandSpec spec = CommandSpec.create().name("serve");
    spec.usageMessage()
        .sortOptions(false)
        .customSynopsis("ratchet serve [--config FILE] [--KEY VALUE]...")
        .description(
            "Run one server, logging to standard error.",
            "Each option is also a key of the config file, and overrides it.");
    spec.addOption(option("config", "FILE", "A file of key = value lines."));
    for (Setting setting : Setting.values()) {
      String more =
          setting.required()
              ? " Required."
              : setting.defaultValue().isEmpty() ? "" : " Default: " + setting.defaultValue() + ".";
      spec.addOption(option(setting.key(), setting.kind().label(), setting.description() + more));
    }
    return spec;
  }

  private static OptionSpec option(String key, String label, String description) {
    return OptionSpec.builder("--" + key)
        .type(String.class)
        .paramLabel(label)
        .description(description)
        .build();
  }
}
