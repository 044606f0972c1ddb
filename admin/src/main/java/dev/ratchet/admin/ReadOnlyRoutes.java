package dev.ratchet.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldif.LDIFAddChangeRecord;
import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.api.ClusterReport.Finding;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Change;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.ReadOnlyReport.Enrolled;
import dev.ratchet.admin.api.ReadOnlyReport.Listing;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.console.Edits;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.status.Digests;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.platform.Wording;
import dev.ratchet.readonly.link.Messages.Order;
import dev.ratchet.readonly.source.Enrolment;
import dev.ratchet.readonly.source.FollowerStatus;
import dev.ratchet.readonly.source.KnownFollowers;
import dev.ratchet.readonly.source.NewEnrolment;
import dev.ratchet.readonly.source.Removal;
import dev.ratchet.readonly.source.Source;
import dev.ratchet.schema.Types;
import dev.ratchet.server.Permit;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** What a full server's admin interface does about read-only servers. */
record ReadOnlyRoutes(ServedDirectory served) {
  /** A read-only server is told only the path, so the method is checked here. */
  private static final Set<String> PASSED_ON =
      Set.of(
          "POST /api/drain",
          "GET /api/position",
          "POST /api/lacking",
          "GET /api/slice",
          "POST /api/rows",
          "POST /api/hashes",
          "POST /api/names");

  Object list(UnaryOperator<String> names) throws IOException {
    return served.readAsItStands(directory -> {
      Map<Long, Enrolled> enrolled = new LinkedHashMap<>();
      for (Entry entry : Permit.enrolments(directory)) {
        String name = Enrolment.nameOf(entry);
        if (Removal.nameRemovedBy(name).isPresent() && Removal.isOver(entry, nowMillis())) {
          continue;
        }
        Stream<byte[]> members = entry.values(Types.MEMBER.attr()).stream();
        enrolled.put(
            entry.id(),
            new Enrolled(name, members.map(dn -> names.apply(new String(dn, UTF_8))).toList()));
      }
      List<ReadOnlyReport> servers = new ArrayList<>();
      for (FollowerStatus each : KnownFollowers.of(served.server(), directory)) {
        if (enrolled.get(each.enrolment()) instanceof Enrolled its) {
          servers.add(report(each, its.name(), names));
        }
      }
      return new Listing(List.copyOf(enrolled.values()), servers);
    });
  }

  /** One that has no name of its own goes by its enrolment's. */
  private static ReadOnlyReport report(
      FollowerStatus status, String enrolment, UnaryOperator<String> names) {
    String address = status.hello().address();
    Member said = described(status);
    return new ReadOnlyReport(
        new Member(
            said.name().equals(address)
                ? Removal.nameRemovedBy(enrolment).orElse(enrolment)
                : said.name(),
            address,
            said.site(),
            said.ldapUrl(),
            "#" + status.enrolment() + "-" + AdminClient.encode(address)),
        enrolment,
        status.linked() ? status.state() : ServerReport.UNREACHABLE,
        "",
        status.lagChanges(),
        status.passwords(),
        Math.floorDiv(status.silentMillis(), 1000),
        status.settings(),
        Stream.concat(
                status.troubles().alarms().stream()
                    .map(text -> new Finding("alarm", List.of(), "ALARM. " + Wording.safe(text))),
                status.troubles().warnings().stream()
                    .map(text ->
                        text.startsWith(ReadOnlyAdmin.LARGEST_USER)
                            ? ReadOnlyAdmin.LARGEST_USER
                                + names.apply(text.substring(ReadOnlyAdmin.LARGEST_USER.length()))
                            : text)
                    .map(text -> new Finding("note", List.of(), "WARNING. " + Wording.safe(text))))
            .toList());
  }

  private long nowMillis() {
    return served.server().handle().orElseThrow(HttpRefusal::notServing).timeMillis();
  }

  private void save(LDIFAddChangeRecord add, Directory directory, AdminRequest request)
      throws IOException {
    var _ =
        new Edits(directory, served.writes(request))
            .change(new Change(add.toLDIFString()), /* firstUse= */ false);
  }

  private static Member described(FollowerStatus status) {
    var hello = status.hello();
    try {
      return Member.of(hello.address(), hello.site(), hello.details());
    } catch (IllegalArgumentException malformed) {
      return Member.of(hello.address(), hello.site(), "");
    }
  }

  /** The new server's key is in the answer alone. */
  Object enrol(AdminRequest request) throws IOException {
    Enrolled wanted = request.body(Enrolled.class);
    NewEnrolment made = new NewEnrolment(wanted.name(), served.server().secret().clusterId());
    return served.read(directory -> {
      save(made.entry(wanted.members()), directory, request);
      return new ReadOnlyReport.Issued(made.credential(directory).text());
    });
  }

  /** Empty if the request is this server's own to answer. */
  Optional<byte[]> passOn(AdminRequest request, Digests redacted) throws IOException {
    String[] target = request.header(ClusterAccess.READ_ONLY_HEADER).split("-", 2);
    String uri = request.head().uri();
    if (target[0].isEmpty()) {
      return Optional.empty();
    }
    served.sessions().requireCommand(request);
    if (target.length == 1) {
      Directory directory = served.server().directory().orElseThrow(HttpRefusal::notServing);
      return redacted.answer(directory, uri, request.content());
    } else if (!PASSED_ON.contains(request.route())) {
      throw new HttpRefusal(404, "a read-only server has no " + request.route());
    }
    return Optional.of(
        Source.of(served.server())
            .orElseThrow(HttpRefusal::notServing)
            .order(
                Long.parseLong(target[0]),
                URLDecoder.decode(target[1], UTF_8),
                new Order(uri, request.content())));
  }
}
