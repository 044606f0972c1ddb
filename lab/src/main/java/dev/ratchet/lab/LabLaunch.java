package dev.ratchet.lab;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;

/** Starts a lab's servers, each with its share of this machine. */
final class LabLaunch {
  private LabLaunch() {}

  static void launch(Inventory inventory, List<LabServer> servers) throws IOException {
    launch(inventory, servers, List.of());
  }

  static void launch(Inventory inventory, List<LabServer> servers, List<String> prefix)
      throws IOException {
    List<String> cpuSets = inventory.cpus();
    int size = inventory.servers().size();
    for (LabServer server : servers) {
      inventory.supplyCredentials(server);
      String cpus = cpuSets.isEmpty() ? "" : cpuSets.get(server.ports().index() % cpuSets.size());
      Sizing sizing = Sizing.onThisMachine(size, cpus, cpuSets.size());
      List<String> command = new ArrayList<>(prefix);
      if (!cpus.isEmpty()) {
        command.addAll(List.of("taskset", "-c", cpus));
      }
      command.addAll(
          List.of(Lab.launcher().toString(), "serve", "--config", server.config().toString()));
      if (!Files.readString(server.config()).contains("\ncache-size")) {
        command.addAll(List.of("--cache-size", sizing.cacheMib() + "M"));
      }
      ProcessBuilder builder = new ProcessBuilder(command);
      // The caller's flags go to the servers too, except one that records a start-up cache.
      String own = System.getenv().getOrDefault("RATCHET_JAVA_OPTS", "");
      List<String> flags = sizing.jvmFlags(own.contains("AOTCacheOutput") ? "" : own);
      builder.environment().put("RATCHET_JAVA_OPTS", String.join(" ", flags));
      builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
      ServerProcess.launch(server, builder);
    }
  }
}
