package dev.ratchet.server.config;

import dev.ratchet.platform.Wording;
import java.time.Duration;
import java.util.List;

/**
 * A setting that can be given once for the whole cluster. None names a file, a port or an amount of
 * memory, so no value of one keeps a server from starting, or from taking the write that corrects
 * it.
 *
 * @param live whether a running server takes it up
 * @param least the smallest value, or empty. A slip in the unit would reach every server at once.
 */
public record SharedSetting(Setting setting, boolean live, String least) {
  public static final List<SharedSetting> ALL =
      List.of(
          new SharedSetting(Setting.WHEN_CUT_OFF, false, ""),
          new SharedSetting(Setting.PASSWORD_CHECKS, false, ""),
          new SharedSetting(Setting.FAST_HASHES, false, ""),
          new SharedSetting(Setting.MAX_CONNECTIONS, true, "100"),
          new SharedSetting(Setting.MAX_REQUEST_SIZE, true, "256K"),
          new SharedSetting(Setting.SIZE_LIMIT, true, ""),
          new SharedSetting(Setting.TIME_LIMIT, true, ""),
          new SharedSetting(Setting.IDLE_TIME, true, ""),
          new SharedSetting(Setting.AUDIT_SYSLOG, true, ""),
          new SharedSetting(Setting.COMPARE_INTERVAL, true, ""),
          new SharedSetting(Setting.OFFLINE_LIMIT, true, "1m"),
          new SharedSetting(Setting.JOURNAL_RETENTION, false, "10m"),
          new SharedSetting(Setting.HISTORY_RETENTION, true, "1d"),
          new SharedSetting(Setting.HISTORY_SIZE, true, "512M"),
          new SharedSetting(Setting.TOMBSTONE_LIFETIME, false, "1d"));

  private static final int MAX_LENGTH = 300;

  /** Far below what overflows a count of nanoseconds. */
  private static final Duration LONGEST = Duration.ofDays(36_500);

  public static SharedSetting named(String key) {
    return ALL.stream()
        .filter(each -> each.key().equals(key))
        .findAny()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "'%s' is no setting of the whole cluster. Those are %s. Any other belongs in each server's file"
                    .formatted(
                        key, String.join(", ", ALL.stream().map(SharedSetting::key).toList()))));
  }

  public String key() {
    return setting.key();
  }

  /** Its usual spelling. Throws IllegalArgumentException if the cluster cannot have that value. */
  public String checked(String value) {
    try {
      if (value.isEmpty()
          || value.length() > MAX_LENGTH
          || value.chars().anyMatch(Character::isISOControl)) {
        throw new IllegalArgumentException("one line of the form " + setting.kind().label());
      }
      Values.check(setting.kind(), value);
      if (!least.isEmpty() && amount(value) < amount(least)) {
        throw new IllegalArgumentException("at least " + least);
      }
      if (setting.kind() == Setting.Kind.DURATION && amount(value) > LONGEST.toSeconds()) {
        throw new IllegalArgumentException("at most " + LONGEST.toDays() + "d");
      }
      return Values.usualSpelling(setting.kind(), value);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          key() + " is '" + Wording.safe(value) + "', but must be " + e.getMessage(), e);
    }
  }

  /** The value that a server uses, in its usual spelling. */
  public String in(Config config) {
    return Values.usualSpelling(setting.kind(), config.text(setting));
  }

  /** The default, in its usual spelling. */
  public String byDefault() {
    return Values.usualSpelling(setting.kind(), setting.defaultValue());
  }

  private long amount(String value) {
    return switch (setting.kind()) {
      case SIZE -> Values.size(value);
      case DURATION -> Values.duration(value).toSeconds();
      default -> Long.parseLong(value.strip());
    };
  }
}
