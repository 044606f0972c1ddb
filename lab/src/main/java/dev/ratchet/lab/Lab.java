package dev.ratchet.lab;

import static dev.ratchet.lab.LabLaunch.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The lab's verbs. Only {@link #up} and {@link #awaitServing} wait for servers to serve. Threads
 * and processes may use one lab at once, on different servers. An unknown name is an {@link
 * IllegalArgumentException}, thrown before anything is done.
 */
public final class Lab {
  private static final Duration UP_LIMIT = Duration.ofMinutes(10);
  private static final Duration PARTITIONED_UP_LIMIT = Duration.ofMinutes(1);

  /** Servers look at their blocked-peers files every 20 ms. */
  private static final Duration PARTITION_TAKES_EFFECT = Duration.ofMillis(100);

  private static final Duration CLEAN_STOP_LIMIT = Duration.ofSeconds(30);
  private static final Duration EXIT_GRACE = Duration.ofSeconds(2);

  private final Path directory;
  private final String baseDn;

  private Lab(Path directory, String baseDn) {
    this.directory = directory;
    this.baseDn = baseDn;
  }

  public static boolean exists(Path directory) {
    return Inventory.exists(directory);
  }

  public static Lab open(Path directory) throws IOException {
    String baseDn = Inventory.read(directory).baseDn();
    return new Lab(directory.toRealPath(), baseDn);
  }

  /** Makes the lab unless it exists, starts its servers, and returns when they all serve. */
  public static Lab up(Path directory, LabSpec spec) throws IOException {
    boolean isNew = !exists(directory);
    if (isNew) {
      LabFounding.create(Files.createDirectories(directory).toRealPath(), spec);
    }
    Lab lab = open(directory);
    Inventory inventory = lab.inventory();
    List<LabServer> stopped = new ArrayList<>();
    for (LabServer server : inventory.servers()) {
      Optional<ServerProcess> process = ServerProcess.of(server);
      if (process.isPresent()) {
        process.get().resume();
      } else {
        server.ports().requireFree();
        stopped.add(server);
      }
    }
    try {
      boolean isCopy = !isNew && LabPlace.isNew(directory);
      launch(inventory, stopped);
      Readiness.awaitServing(
          inventory.servers(),
          inventory.partitioned() ? PARTITIONED_UP_LIMIT : UP_LIMIT,
          isCopy ? () -> LabPlace.reopen(directory, inventory.servers()) : () -> {});
      LabPlace.remember(directory);
      if (isNew) {
        Readiness.awaitSettled(inventory.servers());
      }
    } catch (IOException e) {
      if (inventory.partitioned()) {
        throw new IOException(e.getMessage() + "\nThe lab is running, but still partitioned.", e);
      }
      lab.kill(names(stopped));
      throw e;
    }
    return lab;
  }

  /** The {@code bin/ratchet} that this program was started by. */
  public static Path launcher() {
    String home = System.getProperty("ratchet.home");
    if (home == null) {
      throw new IllegalStateException("set -Dratchet.home to the directory that has bin/ratchet");
    }
    return Path.of(home, "bin", "ratchet").toAbsolutePath().normalize();
  }

  public Path directory() {
    return directory;
  }

  public String baseDn() {
    return baseDn;
  }

  public String adminDn() {
    return "cn=admin," + baseDn;
  }

  public String adminPassword() throws IOException {
    return Files.readString(directory.resolve("admin-password"));
  }

  /** The cluster's credentials; {@code ca.crt} in it verifies the servers' TLS certificate. */
  public Path credentials() {
    return directory.resolve("credentials");
  }

  /** In the order in which they were added. */
  public List<LabServer> servers() throws IOException {
    return inventory().servers();
  }

  public LabServer server(String name) throws IOException {
    return inventory().server(name);
  }

  public boolean running(String name) throws IOException {
    return ServerProcess.of(server(name)).isPresent();
  }

  /** Copies the server's disk as of one instant, replacing any snapshot of that name. */
  public void snapshot(String name, String snapshot) throws IOException {
    LabServer server = server(name);
    Path target = server.snapshot(Inventory.checkName(snapshot));
    Path partial = server.snapshot("." + snapshot);
    Disks.delete(partial);
    ServerProcess process = ServerProcess.of(server).orElse(null);
    boolean mustPause = process != null && !process.paused();
    try {
      if (process != null && mustPause) {
        process.pause();
      }
      Set<Path> growing = process == null ? Set.of() : process.filesBeingWritten();
      Disks.copy(server.data(), partial, file -> !growing.contains(file));
    } finally {
      if (process != null && mustPause) {
        process.resume();
      }
    }
    Disks.delete(target);
    Files.move(partial, target);
  }

  /** Kills the server, puts the snapshot back, changes the token unless told not to, and starts. */
  public void revert(String name, String snapshot, boolean keepToken) throws IOException {
    revert(name, snapshot, keepToken, HostLimits.NONE);
  }

  public void revert(String name, String snapshot, boolean keepToken, HostLimits limits)
      throws IOException {
    Inventory inventory = inventory();
    LabServer server = inventory.server(name);
    // The copy is made while the kernel takes the process apart, and the old disk is deleted last.
    Path next = server.directory().resolve(".data.next");
    Path old = server.directory().resolve(".data.old");
    Path image = existingSnapshot(server, snapshot);
    Disks.delete(next);
    Disks.delete(old);
    List<ServerProcess> dying = processes(List.of(server));
    dying.forEach(ServerProcess::sendKill);
    Disks.copy(image, next, _ -> true);
    for (ServerProcess process : dying) {
      process.awaitDeath();
    }
    if (Files.exists(server.data())) {
      Files.move(server.data(), old);
    }
    Files.move(next, server.data());
    if (!keepToken) {
      Inventory.newToken(server);
    }
    if (limits.coldCache()) {
      Disks.evict(server.data());
    }
    launch(inventory, List.of(server), limits.prefix());
    Disks.delete(old);
  }

  /** Makes new servers from one snapshot, and starts them together. */
  public List<LabServer> clone(String source, String snapshot, List<String> names)
      throws IOException {
    LabServer original = server(source);
    Path image = existingSnapshot(original, snapshot);
    Inventory inventory = Inventory.update(directory, lab -> lab.add(names, original));
    List<LabServer> clones = inventory.servers(names);
    for (LabServer clone : clones) {
      Disks.copy(image, clone.data(), _ -> true);
    }
    launch(inventory, clones);
    return clones;
  }

  /** Adds and starts servers with empty disks. */
  public List<LabServer> join(List<String> names) throws IOException {
    Inventory inventory = Inventory.update(directory, lab -> lab.add(names, null));
    List<LabServer> added = inventory.servers(names);
    launch(inventory, added);
    return added;
  }

  /** Enrols and starts read-only servers, which hold the passwords of these groups. */
  public List<LabServer> joinReadOnly(List<String> names, List<String> groups) throws IOException {
    Inventory inventory =
        Inventory.update(
            directory,
            lab -> LabEnrolment.enrol(this, lab.add(names, null, /* readOnly= */ true), groups));
    List<LabServer> added = inventory.servers(names);
    launch(inventory, added);
    return added;
  }

  /** Kills at once, as a crash does, and returns when the processes have gone. */
  public void kill(List<String> names) throws IOException {
    List<ServerProcess> processes = processes(inventory().servers(names));
    processes.forEach(ServerProcess::sendKill);
    for (ServerProcess process : processes) {
      process.awaitDeath();
    }
  }

  /** Stops cleanly, as a service manager does, and kills those that take too long. */
  public void stop(List<String> names) throws IOException {
    List<ServerProcess> processes = processes(inventory().servers(names));
    for (ServerProcess process : processes) {
      process.askToStop();
    }
    ServerProcess.await(() -> processes.stream().noneMatch(ServerProcess::alive), CLEAN_STOP_LIMIT);
    kill(names);
  }

  /** Starts those that are not running. One that a script has just signalled gets time to exit. */
  public void start(List<String> names) throws IOException {
    Inventory inventory = inventory();
    List<LabServer> servers = inventory.servers(names);
    List<ServerProcess> exiting = processes(servers);
    ServerProcess.await(() -> exiting.stream().noneMatch(ServerProcess::alive), EXIT_GRACE);
    List<LabServer> stopped = new ArrayList<>();
    for (LabServer server : servers) {
      if (ServerProcess.of(server).isEmpty()) {
        server.ports().requireFree();
        stopped.add(server);
      }
    }
    launch(inventory, stopped);
  }

  public void pause(List<String> names) throws IOException {
    for (ServerProcess process : requireRunning(names)) {
      process.pause();
    }
  }

  public void resume(List<String> names) throws IOException {
    for (ServerProcess process : requireRunning(names)) {
      process.resume();
    }
  }

  /**
   * Cuts the links between servers on different sides, replacing any earlier partition. A single
   * side is cut off from the rest; otherwise a server on no side reaches all.
   */
  public void partition(List<List<String>> sides) throws IOException {
    Inventory.update(
        directory,
        lab -> {
          lab.servers().forEach(server -> lab.setSide(server, sides.size() == 1 ? "rest" : ""));
          Set<LabServer> placed = new HashSet<>();
          for (int side = 0; side < sides.size(); side++) {
            for (LabServer server : lab.servers(sides.get(side))) {
              if (!placed.add(server)) {
                throw new IllegalArgumentException(server.name() + " is on two sides");
              }
              lab.setSide(server, Integer.toString(side));
            }
          }
        });
    ServerProcess.await(() -> false, PARTITION_TAKES_EFFECT);
  }

  public void heal() throws IOException {
    partition(List.of());
  }

  /** Stops every server and keeps the files. */
  public void down() throws IOException {
    stop(names(servers()));
  }

  /** Kills every server and deletes the lab's directory. */
  public void destroy() throws IOException {
    kill(names(servers()));
    Disks.delete(directory);
  }

  /** Waits until these servers' LDAP ports are open. Fails at once if one of them exits. */
  public void awaitServing(List<String> names, Duration limit) throws IOException {
    Readiness.awaitServing(inventory().servers(names), limit, () -> {});
  }

  private static Path existingSnapshot(LabServer server, String snapshot) {
    Path image = server.snapshot(Inventory.checkName(snapshot));
    if (!Files.isDirectory(image)) {
      throw new IllegalArgumentException(
          server.name() + " has no snapshot named '" + snapshot + "'");
    }
    return image;
  }

  private List<ServerProcess> requireRunning(List<String> names) throws IOException {
    List<ServerProcess> processes = new ArrayList<>();
    for (LabServer server : inventory().servers(names)) {
      processes.add(
          ServerProcess.of(server)
              .orElseThrow(() -> new IOException(server.name() + " is not running")));
    }
    return processes;
  }

  private static List<ServerProcess> processes(List<LabServer> servers) throws IOException {
    List<ServerProcess> processes = new ArrayList<>();
    for (LabServer server : servers) {
      ServerProcess.of(server).ifPresent(processes::add);
    }
    return processes;
  }

  private static List<String> names(List<LabServer> servers) {
    return servers.stream().map(LabServer::name).toList();
  }

  private Inventory inventory() throws IOException {
    return Inventory.read(directory);
  }
}
