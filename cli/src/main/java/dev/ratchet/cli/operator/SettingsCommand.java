package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.api.Messages.SettingValue;
import dev.ratchet.admin.api.Messages.SettingValues;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.platform.Json;
import dev.ratchet.platform.Wording;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.SharedSetting;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet settings}. */
@Command(
    name = "settings",
    synopsisSubcommandLabel = "VERB",
    description = "Show and change the settings that all servers share.")
public final class SettingsCommand {
  private static final String KEY = "One of those that 'settings show' lists.";

  @Command(
      description = "List the cluster's settings. 'ratchet status' names any server that differs.")
  void show(
      @Mixin OneServer server,
      @Option(
              names = "--json",
              description = "Print JSON, with an empty value for each that is not set.")
          boolean json)
      throws IOException {
    SettingValues all = server.connect().get("settings", SettingValues.class);
    if (json) {
      System.out.println(Json.pretty(all));
      return;
    }
    for (SettingValue each : all.settings()) {
      System.out.println(
          Wording.safe(
              each.key()
                  + " = "
                  + (each.value().isEmpty() ? byDefault(each.key()) : each.value())));
    }
  }

  @Command(description = "Set it for every server whose own configuration leaves it out.")
  void set(
      @Mixin OneServer server,
      @Parameters(paramLabel = "KEY", description = KEY) String key,
      @Parameters(paramLabel = "VALUE", description = "As in a configuration file.") String value)
      throws IOException {
    String checked;
    try {
      checked = SharedSetting.named(key).checked(value);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
    save(server, new SettingValue(key, checked));
  }

  @Command(description = "Go back to the default.")
  void unset(@Mixin OneServer server, @Parameters(paramLabel = "KEY", description = KEY) String key)
      throws IOException {
    save(server, new SettingValue(key, ""));
  }

  @Command(description = "Check a server's configuration file, as a start would.")
  void check(
      @Parameters(paramLabel = "FILE", description = "A file of key = value lines.") Path file) {
    var _ = Config.load(file);
  }

  private static void save(OneServer server, SettingValue setting) throws IOException {
    System.out.println(server.connect().post("settings", setting, Note.class).message());
  }

  /** A later release's server may list keys that this command lacks. */
  private static String byDefault(String key) {
    return SharedSetting.ALL.stream()
            .filter(each -> each.key().equals(key))
            .map(SharedSetting::byDefault)
            .findAny()
            .orElse("")
        + "  # the default";
  }
}
