package dev.ratchet.server.config;

import dev.ratchet.directory.Directory;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.security.access.SettingEntries;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.UnaryOperator;

/**
 * Keeps a server's {@link Config} up with the settings that the directory holds. Some are needed
 * before the store opens, so a copy lies in the data directory. That copy is only a hint, which the
 * directory corrects before the server serves. Any thread.
 */
public final class ClusterSettings {
  private static final String COPY = "cluster-settings";

  private final System.Logger log = System.getLogger(ServerLog.EVENTS);
  private final Config config;
  private Map<Setting, String> latest = Map.of();
  private Map<Setting, String> atStartOfRun = Map.of();
  private List<String> faults = List.of();
  private long configVersion = -1;

  public ClusterSettings(Config config) {
    this.config = config;
    Properties copy = new Properties();
    try (InputStream in = Files.newInputStream(config.data().resolve(COPY))) {
      copy.load(in);
      read(key -> copy.getProperty(key, ""));
    } catch (IOException | IllegalArgumentException noHint) {
      // The defaults hold until the directory has been read.
    }
  }

  /** For a data directory whose settings were changed while no server used it. */
  public static void forgetCopy(Path data) throws IOException {
    Files.deleteIfExists(data.resolve(COPY));
  }

  /** Puts every setting to use. */
  public synchronized void beginRun() {
    atStartOfRun = latest;
    configVersion = -1;
    config.share(latest);
  }

  /** Puts the live settings to use, if the directory has new ones. */
  public synchronized void follow(Directory directory) {
    long version = directory.configVersion();
    if (version == configVersion) {
      return;
    }
    Map<Setting, String> before = latest;
    read(key -> SettingEntries.value(key, directory));
    configVersion = version;
    if (latest.equals(before)) {
      return;
    }
    Map<Setting, String> used = new EnumMap<>(Setting.class);
    Properties copy = new Properties();
    for (SharedSetting each : SharedSetting.ALL) {
      if ((each.live() ? latest : atStartOfRun).get(each.setting()) instanceof String value) {
        used.put(each.setting(), value);
      }
    }
    config.share(used);
    latest.forEach((setting, value) -> copy.setProperty(setting.key(), value));
    log.log(Level.INFO, "the cluster's settings are now " + copy);
    try (OutputStream out = Files.newOutputStream(config.data().resolve(COPY))) {
      copy.store(out, "A copy. Change these with: ratchet settings set");
    } catch (IOException e) {
      log.log(
          Level.WARNING, "cannot keep a copy of the cluster's settings: " + Failures.describe(e));
    }
  }

  /** Whether a new run would use other values. */
  public synchronized boolean awaitsRestart() {
    for (SharedSetting each : SharedSetting.ALL) {
      if (!config.isOwn(each.setting())
          && !each.in(config).equals(latest.getOrDefault(each.setting(), each.byDefault()))) {
        return true;
      }
    }
    return false;
  }

  /** The cluster's value, or empty if it has none. */
  public synchronized String value(Setting setting) {
    return latest.getOrDefault(setting, "");
  }

  /** A sentence for each value that is ignored. */
  public synchronized List<String> faults() {
    return faults;
  }

  private void read(UnaryOperator<String> source) {
    Map<Setting, String> good = new EnumMap<>(Setting.class);
    List<String> bad = new ArrayList<>();
    for (SharedSetting each : SharedSetting.ALL) {
      String value = source.apply(each.key());
      try {
        if (!value.isEmpty()) {
          good.put(each.setting(), each.checked(value));
        }
      } catch (IllegalArgumentException e) {
        bad.add(
            "The cluster's "
                + e.getMessage()
                + ". It is ignored until you run: ratchet settings set "
                + each.key()
                + " VALUE");
      }
    }
    latest = good;
    faults = List.copyOf(bad);
  }
}
