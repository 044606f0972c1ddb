package dev.ratchet.bench.command;

import dev.ratchet.bench.result.Report;
import picocli.CommandLine.Option;

/** Chooses the form of a report. */
final class OutputOptions {
  @Option(names = "--json", description = "Print the results as JSON.")
  boolean json;

  /** Returns the exit code. */
  int print(Report report) {
    System.out.println(json ? report.json() : report.text());
    return report.passed() ? 0 : 1;
  }
}
