package dev.ratchet.admin.client;

import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.api.SettingReport;
import dev.ratchet.server.config.SharedSetting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Finds the servers that differ from the cluster's setting, or without one, from most others. */
final class SettingDifferences {
  private SettingDifferences() {}

  /** Gives each such server with what to do about it. One that is at its gate is not judged yet. */
  static void find(List<ServerReport> servers, BiConsumer<ServerReport, String> found) {
    for (SharedSetting setting : SharedSetting.ALL) {
      List<Map.Entry<ServerReport, SettingReport>> standings = new ArrayList<>();
      Map<String, Integer> users = new TreeMap<>();
      for (ServerReport server : servers) {
        if ((server.serving() || server.drained())
            && server.settings() instanceof List<SettingReport> all) {
          SettingReport its = SettingReport.in(all, setting);
          standings.add(Map.entry(server, its));
          users.merge(its.inUse(), 1, Integer::sum);
        }
      }
      String usual =
          users.entrySet().stream()
              .max(
                  Map.Entry.<String, Integer>comparingByValue()
                      .thenComparing(each -> each.getKey().equals(setting.byDefault())))
              .map(Map.Entry::getKey)
              .orElse("");
      for (var each : standings) {
        advice(setting, each.getValue(), usual)
            .ifPresent(text -> found.accept(each.getKey(), text));
      }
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
    return value.isEmpty() ? "not set" : value;
  }
}
