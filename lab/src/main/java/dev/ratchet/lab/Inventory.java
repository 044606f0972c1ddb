package dev.ratchet.lab;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a lab remembers in {@code lab.properties}: its servers, and the sides of its partition. */
final class Inventory {
  private static final String FILE = "lab.properties";
  private static final int LISTED_PEERS = 8;

  private final Path directory;
  private final Properties values = new Properties();

  interface Edit {
    void apply(Inventory inventory) throws IOException;
  }

  private Inventory(Path directory) {
    this.directory = directory;
  }

  static boolean exists(Path directory) {
    return Files.exists(directory.resolve(FILE));
  }

  static Inventory read(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new IOException(directory + " is not a lab; make one with 'ratchet lab up'");
    }
    Inventory inventory = new Inventory(directory);
    try (var reader = Files.newBufferedReader(directory.resolve(FILE))) {
      inventory.values.load(reader);
    }
    return inventory;
  }

  /** A lab with no servers yet, which exists only once it is saved. */
  static Inventory create(Path directory, LabSpec spec, int basePort) {
    Inventory inventory = new Inventory(directory);
    inventory.values.setProperty("base-port", Integer.toString(basePort));
    inventory.values.setProperty("sites", Integer.toString(spec.sites()));
    inventory.values.setProperty("first-servers", Integer.toString(spec.servers()));
    inventory.values.setProperty("own-credentials", Boolean.toString(spec.ownCredentials()));
    inventory.values.setProperty("cpus", String.join(" ", spec.cpus()));
    inventory.values.setProperty(
        "settings",
        spec.settings().entrySet().stream()
            .map(setting -> setting.getKey() + " = " + setting.getValue() + "\n")
            .collect(Collectors.joining()));
    return inventory;
  }

  /** Reads, edits and saves, one thread of one process at a time. */
  static synchronized Inventory update(Path directory, Edit edit) throws IOException {
    try (var file =
            FileChannel.open(
                directory.resolve(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var _ = file.lock()) {
      Inventory inventory = read(directory);
      edit.apply(inventory);
      inventory.save();
      return inventory;
    }
  }

  void save() throws IOException {
    List<LabServer> servers = servers();
    for (LabServer server : servers) {
      StringBuilder blocked = new StringBuilder();
      for (LabServer other : servers) {
        if (!side(server).isEmpty()
            && !side(other).isEmpty()
            && !side(other).equals(side(server))) {
          blocked.append(other.peerAddress()).append('\n');
        }
      }
      if (!blocked.isEmpty() || Files.exists(server.blockedPeers())) {
        Disks.replace(server.blockedPeers(), blocked.toString());
      }
    }
    StringWriter text = new StringWriter();
    values.store(text, null);
    Disks.replace(directory.resolve(FILE), text.toString());
  }

  String baseDn() {
    return get("base");
  }

  void setBaseDn(String baseDn) {
    values.setProperty("base", baseDn);
  }

  List<String> cpus() {
    return words("cpus");
  }

  List<LabServer> servers() {
    List<LabServer> servers = new ArrayList<>();
    for (String name : words("servers")) {
      servers.add(
          new LabServer(
              name,
              directory.resolve(name),
              get("site." + name),
              ports(servers.size()),
              Boolean.parseBoolean(get("read-only." + name))));
    }
    return servers;
  }

  LabServer server(String name) {
    for (LabServer server : servers()) {
      if (server.name().equals(name)) {
        return server;
      }
    }
    throw new IllegalArgumentException(
        "the lab has no server named '" + name + "'; it has " + get("servers"));
  }

  List<LabServer> servers(List<String> names) {
    return names.stream().distinct().map(this::server).toList();
  }

  /** Puts a server on a side of the partition; on the empty side it reaches all. */
  void setSide(LabServer server, String side) {
    values.setProperty("side." + server.name(), side);
  }

  boolean partitioned() {
    return servers().stream().anyMatch(server -> !side(server).isEmpty());
  }

  private String side(LabServer server) {
    return get("side." + server.name());
  }

  /**
   * Adds servers with empty disks, or none if one of the names or ports is unusable. A clone stands
   * in its source's site and on its side of a partition.
   */
  List<LabServer> add(List<String> names, @Nullable LabServer source) throws IOException {
    return add(names, source, source != null && source.readOnly());
  }

  List<LabServer> add(List<String> names, @Nullable LabServer source, boolean readOnly)
      throws IOException {
    int first = words("servers").size();
    if (first + names.size() > ServerPorts.MAX_SERVERS) {
      throw new IllegalArgumentException(
          "a lab holds at most " + ServerPorts.MAX_SERVERS + " servers");
    }
    for (int i = 0; i < names.size(); i++) {
      String name = checkName(names.get(i));
      if (Files.exists(directory.resolve(name)) || names.indexOf(name) != i) {
        throw new IllegalArgumentException("the name '" + name + "' is taken");
      }
      ports(first + i).requireFree();
    }
    int sites = Integer.parseInt(get("sites"));
    for (int i = 0; i < names.size(); i++) {
      String name = names.get(i);
      int number = name.matches("s\\d{1,9}") ? Integer.parseInt(name.substring(1)) : first + i;
      values.setProperty("servers", (get("servers") + " " + name).strip());
      values.setProperty("site." + name, source != null ? source.site() : "site" + number % sites);
      values.setProperty("side." + name, source != null ? side(source) : "");
      if (readOnly) {
        values.setProperty("read-only." + name, "true");
      }
    }
    List<LabServer> added = servers().subList(first, first + names.size());
    for (LabServer server : added) {
      Files.createDirectory(server.directory());
      Files.writeString(server.config(), configuration(server));
      Files.createFile(server.log());
      newToken(server);
      if (readOnly && source != null) {
        Disks.copy(source.ownCredentials(), server.ownCredentials(), _ -> false);
      }
    }
    return added;
  }

  /** Gives a server that needs credentials of its own, and has none yet, a copy of the lab's. */
  void supplyCredentials(LabServer server) throws IOException {
    Path own = server.ownCredentials();
    if (hasOwnCredentials() && !server.readOnly() && !Files.exists(own)) {
      Disks.copy(directory.resolve("credentials"), own, _ -> false);
    }
  }

  private boolean hasOwnCredentials() {
    return Boolean.parseBoolean(get("own-credentials"));
  }

  static void newToken(LabServer server) throws IOException {
    Disks.replace(server.generation(), Files.readString(Path.of("/proc/sys/kernel/random/uuid")));
  }

  static String checkName(String name) {
    if (!name.matches("\\w[\\w.-]{0,63}")) {
      throw new IllegalArgumentException(
          "'" + name + "' is not a usable name: use up to 64 letters, digits, '_', '.' and '-'");
    }
    return name;
  }

  private String configuration(LabServer server) {
    List<String> peers = new ArrayList<>();
    for (int i = 0; i < Math.min(LISTED_PEERS, Integer.parseInt(get("first-servers"))); i++) {
      peers.add(LabServer.HOST + ":" + ports(i).peer());
    }
    ServerPorts ports = server.ports();
    String tls = server.readOnly() ? "credentials" : "../credentials";
    List<String> lines =
        new ArrayList<>(
            List.of(
                "name = " + server.name(),
                "data = data",
                "token = file:generation",
                "fast-hashes = keep",
                "credentials = "
                    + (hasOwnCredentials() || server.readOnly() ? "credentials" : "../credentials"),
                "site = " + server.site(),
                "address = " + server.peerAddress(),
                "peer-listen = " + server.peerAddress(),
                "peers = " + String.join(",", peers),
                "ldap-listen = " + LabServer.HOST + ":" + ports.ldap(),
                "admin-listen = " + LabServer.HOST + ":" + ports.admin(),
                "tls-certificate = " + tls + "/ldap.crt",
                "tls-key = " + tls + "/ldap.key",
                "blocked-peers = blocked-peers"));
    ports.ldaps().ifPresent(port -> lines.add("ldaps-listen = " + LabServer.HOST + ":" + port));
    String extra = get("settings");
    lines.removeIf(line -> ("\n" + extra).contains("\n" + line.split("=", 2)[0] + "="));
    return String.join("\n", lines) + "\n" + extra;
  }

  private ServerPorts ports(int index) {
    return new ServerPorts(Integer.parseInt(get("base-port")), index);
  }

  private String get(String key) {
    return values.getProperty(key, "");
  }

  private List<String> words(String key) {
    return get(key).isEmpty() ? List.of() : List.of(get(key).split(" ", -1));
  }
}
