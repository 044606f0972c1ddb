package dev.ratchet.server.config;

import java.util.List;
import java.util.stream.Stream;

/**
 * How a server stands on a setting that should be alike on all.
 *
 * @param ofCluster the cluster's value as this server knows it, or empty
 * @param own whether its file or an option gives the value in use
 */
public record SettingReport(String key, String inUse, String ofCluster, boolean own) {
  /** Leaves out those that nobody has set. */
  public static List<SettingReport> of(Config config, ClusterSettings cluster) {
    return SharedSetting.ALL.stream()
        .flatMap(each ->
            Stream.of(
                    new SettingReport(
                        each.key(),
                        each.in(config),
                        cluster.value(each.setting()),
                        config.isOwn(each.setting())))
                .filter(report -> !report.equals(unset(each))))
        .toList();
  }

  public static SettingReport in(List<SettingReport> reports, SharedSetting setting) {
    return reports.stream()
        .filter(each -> each.key.equals(setting.key()))
        .findAny()
        .orElse(unset(setting));
  }

  private static SettingReport unset(SharedSetting setting) {
    return new SettingReport(setting.key(), setting.byDefault(), "", false);
  }
}
