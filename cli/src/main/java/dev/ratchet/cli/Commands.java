package dev.ratchet.cli;

import dev.ratchet.bench.command.BenchCommand;
import dev.ratchet.bench.command.DemoCommand;
import dev.ratchet.lab.LabCommand;
import dev.ratchet.simulator.SimulateCommand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The subcommands. A switch keeps every class but the chosen one unloaded. */
final class Commands {
  /** In the order of the help text. A name that {@link #create} does not know is left out. */
  static final List<String> NAMES =
      List.of(
          "demo",
          "init",
          "serve",
          "status",
          "verify",
          "export",
          "lab",
          "bench",
          "generate",
          "simulate");

  private Commands() {}

  static @Nullable Object create(String name) {
    return switch (name) {
      case "init" -> new InitCommand();
      case "serve" -> ServeCommand.spec();
      case "lab" -> new LabCommand();
      case "generate" -> new GenerateCommand();
      case "bench" -> new BenchCommand();
      case "demo" -> new DemoCommand();
      case "simulate" -> new SimulateCommand();
      default -> null;
    };
  }
}
