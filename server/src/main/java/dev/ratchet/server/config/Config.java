package dev.ratchet.server.config;

import dev.ratchet.ldap.settings.Balancers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One server's checked settings. The file has a {@code key = value} on each line and {@code #}
 * before comments; options override it, and it overrides the values that the cluster shares. Every
 * fault is a {@link ConfigException}.
 */
public final class Config {
  private static final String FILE_SOURCE = "file:";

  /** A line up to the end of the quotes that its value begins with. No comment begins there. */
  private static final Pattern QUOTED_START = Pattern.compile("[^=#]*= *([\"']).*?\\1");

  /** A value, and the directory that its relative paths start from. */
  private record Value(String text, Path base) {}

  private final Map<Setting, Value> values = new EnumMap<>(Setting.class);

  private volatile Map<Setting, String> shared = Map.of();

  private Config() {}

  /** Reads {@code [--config FILE] [--key VALUE | --key=VALUE]...}. */
  public static Config parse(List<String> arguments) {
    Config config = new Config();
    Config options = new Config();
    for (int i = 0; i < arguments.size(); i++) {
      String argument = arguments.get(i);
      if (!argument.startsWith("--")) {
        throw new ConfigException("'" + argument + "' is not an option; see ratchet serve --help");
      }
      int equals = argument.indexOf('=');
      if (equals < 0 && i + 1 == arguments.size()) {
        throw new ConfigException("option " + argument + " needs a value");
      }
      String key = argument.substring(2, equals < 0 ? argument.length() : equals);
      String value = equals < 0 ? arguments.get(++i) : argument.substring(equals + 1);
      if (key.equals("config")) {
        config.readFile(Path.of(value));
      } else {
        options.put("option --" + key, key, value, Path.of(""));
      }
    }
    config.values.putAll(options.values);
    config.checkWhole();
    return config;
  }

  public static Config load(Path file) {
    return parse(List.of("--config", file.toString()));
  }

  public boolean has(Setting setting) {
    return !text(setting).isEmpty();
  }

  public String text(Setting setting) {
    Value value = values.get(setting);
    return value == null ? shared.getOrDefault(setting, setting.defaultValue()) : value.text();
  }

  /** Whether the file or an option gives it. */
  public boolean isOwn(Setting setting) {
    return values.containsKey(setting);
  }

  void share(Map<Setting, String> checked) {
    shared = Map.copyOf(checked);
  }

  public Optional<Path> path(Setting setting) {
    return has(setting) ? Optional.of(resolve(setting, text(setting))) : Optional.empty();
  }

  /** Unresolved. */
  public Optional<InetSocketAddress> endpoint(Setting setting) {
    return Optional.of(text(setting)).filter(text -> !text.isEmpty()).map(Values::endpoint);
  }

  /** A resolved address to listen at; no host means all of this machine's. */
  public Optional<InetSocketAddress> listenAddress(Setting setting) {
    if (!has(setting)) {
      return Optional.empty();
    }
    InetSocketAddress given = Values.endpoint(text(setting));
    if (given.getHostString().isEmpty()) {
      return Optional.of(new InetSocketAddress(given.getPort()));
    }
    InetSocketAddress resolved = new InetSocketAddress(given.getHostString(), given.getPort());
    if (resolved.isUnresolved()) {
      throw new ConfigException(
          setting.key()
              + ": host "
              + given.getHostString()
              + " is unknown; use one of this machine's addresses");
    }
    return Optional.of(resolved);
  }

  public long bytes(Setting setting) {
    return Values.size(text(setting));
  }

  public int count(Setting setting) {
    return Integer.parseInt(text(setting));
  }

  public Duration duration(Setting setting) {
    return Values.duration(text(setting));
  }

  public Path data() {
    return resolve(Setting.DATA, text(Setting.DATA));
  }

  public Path credentials() {
    return resolve(Setting.CREDENTIALS, text(Setting.CREDENTIALS));
  }

  /** The advertised {@code host:port}. */
  public String address() {
    String address = text(Setting.ADDRESS);
    return address.lastIndexOf(':') == 0 ? Values.hostName() + address : address;
  }

  /** The address's host name or IP address. */
  public String host() {
    return hostOf(address());
  }

  public static String hostOf(String address) {
    return address
        .substring(0, Math.max(0, address.lastIndexOf(':')))
        .replace("[", "")
        .replace("]", "");
  }

  public List<String> peers() {
    return Values.list(text(Setting.PEERS));
  }

  /** Each is a source's name, or {@code file:} and an absolute path; none is empty. */
  public Balancers balancers() {
    return Values.balancers(text(Setting.BALANCERS));
  }

  public List<String> tokenSources() {
    List<String> sources = new ArrayList<>();
    for (String source : Values.tokenSources(text(Setting.TOKEN))) {
      sources.add(
          source.startsWith(FILE_SOURCE)
              ? FILE_SOURCE + resolve(Setting.TOKEN, source.substring(FILE_SOURCE.length()))
              : source);
    }
    return sources;
  }

  private Path resolve(Setting setting, String path) {
    Value value = values.get(setting);
    return (value == null ? Path.of(path) : value.base().resolve(path))
        .toAbsolutePath()
        .normalize();
  }

  private void readFile(Path file) {
    List<String> lines;
    try {
      lines = Files.readAllLines(file);
    } catch (CharacterCodingException e) {
      throw new ConfigException(file + " is not UTF-8 text; save it as UTF-8");
    } catch (NoSuchFileException e) {
      throw new ConfigException("the config file " + file + " does not exist");
    } catch (IOException e) {
      throw new ConfigException("cannot read the config file " + file + ": " + e);
    }
    Path base = file.toAbsolutePath().resolveSibling("");
    for (int i = 0; i < lines.size(); i++) {
      String text = lines.get(i).replace("\uFEFF", "").replace('\t', ' ').replace('\u00A0', ' ');
      Matcher quoted = QUOTED_START.matcher(text);
      int comment = (" " + text).indexOf(" #", quoted.lookingAt() ? quoted.end() : 0);
      String line = (comment < 0 ? text : text.substring(0, comment)).strip();
      if (line.isEmpty()) {
        continue;
      }
      String place = file + " line " + (i + 1);
      int equals = line.indexOf('=');
      if (equals < 0) {
        throw new ConfigException(place + ": expected key = value, but found '" + line + "'");
      }
      String value = line.substring(equals + 1).strip();
      put(place, line.substring(0, equals).strip(), Values.unquoted(value), base);
    }
  }

  private void put(String place, String key, String value, Path base) {
    Setting setting = setting(place, key);
    if (values.containsKey(setting)) {
      throw new ConfigException(place + ": " + key + " is set twice; keep one");
    }
    if (value.isEmpty() && !setting.defaultValue().isEmpty()) {
      throw new ConfigException(
          place + ": " + key + " is empty; leave it out for " + setting.defaultValue());
    }
    try {
      if (!value.isEmpty()) {
        Values.check(setting.kind(), value);
      }
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          place + ": " + key + " is '" + value + "', but must be " + e.getMessage());
    }
    values.put(setting, new Value(value, base));
  }

  private static Setting setting(String place, String key) {
    List<String> keys = new ArrayList<>();
    for (Setting setting : Setting.values()) {
      if (setting.key().equals(key)) {
        return setting;
      }
      keys.add(setting.key());
    }
    throw new ConfigException(
        place + ": unknown key '" + key + "'; the keys are " + String.join(", ", keys));
  }

  private void checkWhole() {
    for (Setting setting : Setting.values()) {
      if (setting.required() && !has(setting)) {
        throw new ConfigException(
            "%s is not set; give --%s %s, or set it in the config file. %s"
                .formatted(
                    setting.key(), setting.key(), setting.kind().label(), setting.description()));
      }
    }
    if (has(Setting.TLS_CERTIFICATE) != has(Setting.TLS_KEY)) {
      throw new ConfigException("tls-certificate and tls-key go together; set both or neither");
    }
    if (has(Setting.LDAPS_LISTEN) && !has(Setting.TLS_KEY)) {
      throw new ConfigException("ldaps-listen needs tls-certificate and tls-key; set them too");
    }
    String address = text(Setting.ADDRESS);
    if (address.startsWith("0.0.0.0:") || address.startsWith("[::]:")) {
      throw new ConfigException(
          "address is '"
              + address
              + "', which no peer can reach; put that in peer-listen, and"
              + " this machine's own name or IP address in address");
    }
    List<Path> fromHost = new ArrayList<>(List.of(credentials()));
    for (String source : tokenSources()) {
      if (source.startsWith(FILE_SOURCE)) {
        fromHost.add(Path.of(source.substring(FILE_SOURCE.length())));
      }
    }
    for (Path path : fromHost) {
      if (path.startsWith(data())) {
        throw new ConfigException(
            path + " is inside the data directory, so every copy would carry it; move it outside");
      }
    }
  }
}
