package dev.ratchet.bench.command;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.bench.backlog.Backlog;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.probe.FinalCheck;
import dev.ratchet.bench.probe.Scan;
import dev.ratchet.bench.result.Recording;
import dev.ratchet.bench.result.RecordingFile;
import dev.ratchet.bench.result.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that follow a run by many processes. */
final class Recordings {
  private Recordings() {}

  private static Recording merge(List<Path> files) throws IOException {
    Recording merged = new Recording();
    for (Path file : files) {
      RecordingFile.readInto(merged, file);
    }
    return merged;
  }

  static final class ScanOptions {
    @Option(
        names = "--by-unit",
        description =
            "Read several units at once, and memberships from memberOf. For millions of entries.")
    boolean byUnit;

    Scan.Kind kind() {
      return byUnit ? Scan.Kind.BY_UNIT : Scan.Kind.ONE_SEARCH;
    }
  }

  @Command(name = "report", description = "Merge recordings into one set of figures.")
  static final class ReportCommand implements Callable<Integer> {
    @Mixin final OutputOptions output = new OutputOptions();

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "What --out wrote.")
    List<Path> files = new ArrayList<>();

    @Option(names = "--timeline", description = "Also show each second.")
    boolean timeline;

    @Option(
        names = "--only",
        split = ",",
        paramLabel = "URL",
        description = "Give just the times of the sign-ins and writes that began on these servers.")
    List<String> only = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      Recording merged = only.isEmpty() ? merge(files) : merge(files).timingsOn(only);
      Report report = new Report();
      return output.print((timeline ? report.timeline(merged) : report).load(merged));
    }
  }

  @Command(
      name = "check",
      description = "Merge recordings, and check the five promises against the servers.")
  static final class CheckCommand implements Callable<Integer> {
    @Mixin final ServerOptions servers = new ServerOptions();
    @Mixin final OutputOptions output = new OutputOptions();

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "What --out wrote.")
    List<Path> files = new ArrayList<>();

    @Option(
        names = "--scan",
        paramLabel = "N",
        description =
            "Read the directory only N times (default: once for each server). Use `digest` or `ratchet verify` beside that.")
    int scans = Integer.MAX_VALUE;

    @Option(
        names = "--backlog",
        paramLabel = "FILE",
        description = "Also check what this backlog left. Give every recording made since.")
    @Nullable Path backlog;

    @Mixin final ScanOptions scan = new ScanOptions();

    @Override
    public Integer call() throws IOException, LDAPException {
      Recording merged = merge(files);
      Backlog generated = backlog == null ? null : Backlog.read(backlog);
      var verdicts =
          FinalCheck.run(servers.checkedTarget(), merged.history(), scans, generated, scan.kind());
      return output.print(new Report().load(merged).verdicts(verdicts));
    }
  }

  @Command(name = "digest", description = "Read each server whole, and print a digest of it.")
  static final class DigestCommand implements Callable<Integer> {
    @Mixin final ScanOptions scan = new ScanOptions();
    @Mixin final ServerOptions servers = new ServerOptions();
    @Mixin final OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException, LDAPException {
      LoadTarget target = servers.target();
      Report report = new Report();
      for (var url : target.servers().all()) {
        report.remark(url.toString(), Scan.digest(target, List.of(url), scan.kind(), _ -> {}));
      }
      return output.print(report);
    }
  }
}
