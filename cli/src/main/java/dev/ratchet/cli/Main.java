package dev.ratchet.cli;

import dev.ratchet.lab.LabCommand;
import dev.ratchet.platform.Failures;
import dev.ratchet.server.config.ConfigException;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Parses the command line and turns failures into one-line messages and exit codes. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    List<String> words = List.of(args);
    if (words.indexOf("serve") == 0 && !words.contains("--help") && !words.contains("-h")) {
      System.exit(ServeCommand.run(words.subList(1, words.size())));
    }
    try {
      if (words.indexOf("lab") == 0 && LabCommand.runIfUrgent(words.subList(1, words.size()))) {
        System.exit(0);
      }
    } catch (IOException | RuntimeException e) {
      System.exit(reportFailure(e, "ratchet lab " + words.get(1)));
    }
    System.exit(commandLine(args.length == 0 ? "" : args[0]).execute(args));
  }

  /** The command tree: only the subcommand {@code chosen} if there is one, else all of them. */
  static CommandLine commandLine(String chosen) {
    CommandSpec spec = CommandSpec.create().name("ratchet");
    spec.usageMessage()
        .description("A multi-master LDAP directory that stays correct through reverts and clones.")
        .footer("%nIn a checkout, also: ./ratchet test, ./ratchet simulate, ./ratchet package DIR")
        .synopsisSubcommandLabel("COMMAND");
    spec.versionProvider(
        () -> new String[] {"ratchet " + Main.class.getPackage().getImplementationVersion()});
    spec.addOption(
        OptionSpec.builder("--version").versionHelp(true).description("Show the version.").build());
    CommandLine root = new CommandLine(spec);
    for (String name : Commands.NAMES) {
      if (name.equals(chosen) || !Commands.NAMES.contains(chosen)) {
        root.addSubcommand(name, Commands.create(name));
      }
    }
    addHelp(root);
    return root.setExpandAtFiles(false)
        .setExecutionStrategy(ClusterRun::execute)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler((e, _) -> reportUsage(e))
        .setExecutionExceptionHandler(
            (e, command, _) -> reportFailure(e, command.getCommandSpec().qualifiedName()));
  }

  private static void addHelp(CommandLine command) {
    CommandSpec spec = command.getCommandSpec();
    if (spec.findOption("--help") == null) {
      spec.addOption(
          OptionSpec.builder("-h", "--help")
              .usageHelp(true)
              .description("Show this help.")
              .build());
    }
    command.getSubcommands().values().forEach(Main::addHelp);
  }

  private static int reportUsage(ParameterException e) {
    CommandLine command = e.getCommandLine();
    String name = command.getCommandSpec().qualifiedName();
    command.getErr().println(name + ": " + e.getMessage());
    if (!UnmatchedArgumentException.printSuggestions(e, command.getErr())
        && !command.getSubcommands().isEmpty()) {
      command.usage(command.getErr());
    } else {
      command.getErr().println("Try '" + name + " --help'.");
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int reportFailure(Exception e, String command) {
    System.err.println(command + ": " + Failures.describe(e));
    if (e.getMessage() == null
        || e instanceof NullPointerException
        || System.getenv("RATCHET_DEBUG") != null) {
      e.printStackTrace(System.err);
    }
    return e instanceof ConfigException
        ? CommandLine.ExitCode.USAGE
        : CommandLine.ExitCode.SOFTWARE;
  }
}
