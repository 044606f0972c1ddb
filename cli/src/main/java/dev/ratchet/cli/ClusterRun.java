package dev.ratchet.cli;

import dev.ratchet.cli.connect.ClusterOptions;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.ExecutionException;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParseResult;

/** Runs a command, and tells the options by which it reaches a cluster its name and its failure. */
final class ClusterRun {
  private ClusterRun() {}

  static int execute(ParseResult parsed) {
    CommandLine last = parsed.asCommandLineList().getLast();
    CommandSpec spec = last.getCommandSpec();
    if (!(optionsIn(spec).findAny().orElse(null) instanceof ClusterOptions options)) {
      return new CommandLine.RunLast().execute(parsed);
    }
    int code = 1;
    try {
      // A later parameter may be a setting's value, which does not belong in a log.
      String subject =
          spec.positionalParameters().stream()
              .limit(1)
              .flatMap(first -> first.originalStringValues().stream())
              .collect(Collectors.joining(" "));
      options.nameCommand(spec.qualifiedName().substring("ratchet ".length()), subject);
      code = new CommandLine.RunLast().execute(parsed);
      return code;
    } catch (IOException e) {
      throw new ExecutionException(last, "", e);
    } catch (ExecutionException e) {
      throw options
          .refusal()
          .map(why -> new ExecutionException(last, why, new IOException(why)))
          .orElse(e);
    } finally {
      if (code != 0) {
        options.reportFailure();
      }
    }
  }

  private static Stream<ClusterOptions> optionsIn(CommandSpec spec) {
    return spec.mixins().values().stream()
        .flatMap(mixin ->
            mixin.userObject() instanceof ClusterOptions options
                ? Stream.of(options)
                : optionsIn(mixin));
  }
}
