package dev.ratchet.cli.operator;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.cli.connect.ClusterOptions;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ratchet dns}. */
@Command(
    name = "dns",
    description = {
      "Print SRV records for the full servers that are ready, as lines of a zone file.",
      "They are for _ldap._tcp.ZONE and _ldap._tcp.SITE._sites.ZONE. It fails if no server is ready."
    })
public final class DnsCommand implements Callable<Integer> {
  @Mixin ClusterOptions target = new ClusterOptions();

  @Option(
      names = "--zone",
      required = true,
      paramLabel = "ZONE",
      converter = ZoneRecords.Domain.class,
      description = "The zone that gets the records, such as ldap.example.org.")
  String zone = "";

  @Option(
      names = "--domain",
      paramLabel = "DOMAIN",
      converter = ZoneRecords.Domain.class,
      description = "What completes a server's host name if it has no dot. Default: the zone.")
  @Nullable String domain;

  @Override
  public Integer call() throws IOException {
    List<Member> ready =
        target.connect().survey().servers().stream()
            .filter(ServerReport::passesReady)
            .map(ServerReport::server)
            .toList();
    if (ready.isEmpty()) {
      throw new IOException("no server is ready, so keep the last records; see 'ratchet status'");
    }
    new ZoneRecords(zone, domain == null ? zone : domain).of(ready).forEach(System.out::println);
    return 0;
  }
}
