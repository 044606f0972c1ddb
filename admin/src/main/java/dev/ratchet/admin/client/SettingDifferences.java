package dev.ratchet.admin.client;

import dev.ratchet.admin.api.ClusterReport.Finding;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.platform.Wording;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.config.SettingReport;
import dev.ratchet.server.config.SharedSetting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Finds the servers that differ from the cluster's setting, or without one, from most others. */
final class SettingDifferences {
  private static final Set<Setting> OF_READ_ONLY_SERVERS =
      Set.of(
          Setting.MAX_CONNECTIONS,
          Setting.MAX_REQUEST_SIZE,
          Setting.SIZE_LIMIT,
          Setting.TIME_LIMIT,
          Setting.IDLE_TIME,
          Setting.AUDIT_SYSLOG,
          Setting.OFFLINE_LIMIT);

  private SettingDifferences() {}

  /** Gives each such server with what to do about it. */
  static void find(List<ServerReport> servers, BiConsumer<ServerReport, String> found) {
    for (SharedSetting setting : SharedSetting.ALL) {
      var standings = standings(servers, setting);
      judge(setting, standings, usual(setting, standings), found);
    }
  }

  /** Read-only servers are held to the full ones, but for the setting that only they use. */
  static List<Finding> ofReadOnly(List<ReadOnlyReport> servers, List<ServerReport> full) {
    Map<String, List<String>> names = new TreeMap<>();
    for (SharedSetting setting : SharedSetting.ALL) {
      if (OF_READ_ONLY_SERVERS.contains(setting.setting())) {
        var standings =
            servers.stream()
                .filter(ReadOnlyReport::serving)
                .map(it -> Map.entry(it.server().name(), SettingReport.in(it.settings(), setting)))
                .toList();
        String usual =
            setting.setting() == Setting.OFFLINE_LIMIT
                ? usual(setting, standings)
                : usual(setting, standings(full, setting));
        judge(
            setting,
            standings,
            usual,
            (name, text) -> names.computeIfAbsent(text, _ -> new ArrayList<>()).add(name));
      }
    }
    return names.entrySet().stream()
        .map(each -> new Finding("note", each.getValue(), each.getKey()))
        .toList();
  }

  /** A server that is at its gate is not judged yet. */
  private static List<Map.Entry<ServerReport, SettingReport>> standings(
      List<ServerReport> servers, SharedSetting setting) {
    List<Map.Entry<ServerReport, SettingReport>> standings = new ArrayList<>();
    for (ServerReport server : servers) {
      if ((server.serving() || server.drained())
          && server.settings() instanceof List<SettingReport> all) {
        standings.add(Map.entry(server, SettingReport.in(all, setting)));
      }
    }
    return standings;
  }

  private static <T> String usual(
      SharedSetting setting, List<Map.Entry<T, SettingReport>> standings) {
    Map<String, Integer> users = new TreeMap<>();
    standings.forEach(each -> users.merge(each.getValue().inUse(), 1, Integer::sum));
    return users.entrySet().stream()
        .max(
            Map.Entry.<String, Integer>comparingByValue()
                .thenComparing(each -> each.getKey().equals(setting.byDefault())))
        .map(Map.Entry::getKey)
        .orElse(setting.byDefault());
  }

  private static <T> void judge(
      SharedSetting setting,
      List<Map.Entry<T, SettingReport>> standings,
      String usual,
      BiConsumer<T, String> found) {
    for (var each : standings) {
      advice(setting, each.getValue(), usual).ifPresent(text -> found.accept(each.getKey(), text));
    }
  }

  private static Optional<String> advice(SharedSetting setting, SettingReport its, String usual) {
    String wanted = its.ofCluster().isEmpty() ? setting.byDefault() : its.ofCluster();
    String differs = "Its " + its.key() + " is " + shown(its.inUse());
    if (!its.inUse().equals(wanted) && !(its.own() && its.ofCluster().isEmpty())) {
      return Optional.of(
          differs
              + ", but the cluster's is "
              + shown(wanted)
              + (its.own()
                  ? ". Take that out of its own configuration, and restart it."
                  : ". Restart it, such as with: ratchet maintain"));
    }
    if (its.ofCluster().isEmpty() && !its.inUse().equals(usual)) {
      return Optional.of(
          differs
              + ", but other servers' is "
              + shown(usual)
              + ". To set it once for all: ratchet settings set "
              + its.key()
              + " VALUE");
    }
    return Optional.empty();
  }

  private static String shown(String value) {
    return value.isEmpty() ? "not set" : Wording.safe(value);
  }
}
