package dev.ratchet.cli.entries;

import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldif.LDIFDeleteChangeRecord;
import com.unboundid.ldif.LDIFModifyChangeRecord;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.EntryView;
import dev.ratchet.admin.api.ReadOnlyReport;
import dev.ratchet.admin.api.ReadOnlyReport.Enrolled;
import dev.ratchet.admin.api.ReadOnlyReport.Listing;
import dev.ratchet.admin.client.ReadOnlySurvey;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.platform.Cleanup;
import dev.ratchet.platform.PrivateFiles;
import dev.ratchet.platform.Wording;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.readonly.source.Enrolment;
import dev.ratchet.readonly.source.Removal;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet read-only}. */
@Command(
    name = "read-only",
    synopsisSubcommandLabel = "VERB",
    description = "Add and remove read-only servers, and say whose passwords they hold.")
public final class ReadOnlyCommand {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofMillis(500);
  private static final String GROUPS = "Each a group's cn, an account's uid, or a DN.";

  /** A read-only server, with its clones. */
  static final class Named {
    @Mixin OneServer server = new OneServer();

    @Parameters(index = "0", paramLabel = "NAME", description = "The read-only server's name.")
    String name = "";

    /** Two sites can each enrol one name during a cut, and both credentials then work. */
    List<String> enrolments(OneServer.Session session) throws IOException {
      return entries(session, this::means).stream().map(this::dnOf).toList();
    }

    List<String> removals(OneServer.Session session) throws IOException {
      return entries(session, this::isRemovedBy);
    }

    List<String> entries(OneServer.Session session, Predicate<String> wanted) throws IOException {
      return session.get("read-only", Listing.class).enrolled().stream()
          .map(Enrolled::name)
          .filter(wanted)
          .toList();
    }

    String dnOf(String entry) {
      return Enrolment.dnOf(name).parent().child(Rdn.of(Types.CN, entry)).toString();
    }

    boolean isRemovedBy(String entry) {
      return Removal.nameRemovedBy(entry).filter(this::means).isPresent();
    }

    boolean means(String enrolment) {
      return enrolment.split(Place.CONFLICT_MARK, 2)[0].equalsIgnoreCase(name);
    }

    OneServer.Session connect(boolean enrolled) throws IOException {
      var _ = Enrolment.dnOf(name);
      OneServer.Session session = server.connect();
      if (enrolments(session).isEmpty() == enrolled) {
        throw new IOException(
            "there is %s read-only server '%s'; see 'ratchet read-only list'"
                .formatted(enrolled ? "no" : "already a", name));
      }
      return session;
    }

    void edit(ModificationType type, List<String> groups) throws IOException {
      OneServer.Session session = connect(/* enrolled= */ true);
      List<String> enrolments = enrolments(session);
      if (enrolments.size() != 1) {
        throw new IOException(
            "'%s' was added in two places at once; remove it, and add it again".formatted(name));
      }
      String[] dns = dnsOf(groups, session).toArray(String[]::new);
      session.save(
          new LDIFModifyChangeRecord(enrolments.getFirst(), new Modification(type, "member", dns)));
    }
  }

  @Command(description = "Enrol a read-only server, and write its credential.")
  void add(
      @Mixin Named named,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "DIR",
              description = "Where to write read-only.pem, for the new server's credentials.")
          Path out,
      @Option(
              names = "--group",
              paramLabel = "GROUP",
              description = "Whose passwords it holds. " + GROUPS + " Default: nobody's.")
          @Nullable List<String> groups)
      throws IOException {
    OneServer.Session session = named.connect(/* enrolled= */ false);
    Enrolled wanted = new Enrolled(named.name, dnsOf(groups == null ? List.of() : groups, session));
    Path file = Files.createDirectories(out).resolve(Credential.FILE_NAME);
    PrivateFiles.create(file, "");
    try (Cleanup cleanup = new Cleanup(() -> Files.delete(file))) {
      String text = session.post("read-only", wanted, ReadOnlyReport.Issued.class).credential();
      cleanup.cancelAfter(() -> Files.writeString(file, text, StandardOpenOption.SYNC));
    }
    System.out.printf(
        "Added %s. Put %s into its credentials directory, and no cluster-secret.pem.%n",
        named.name, file);
  }

  @Command(description = "List the read-only servers, and whose passwords each holds.")
  void list(@Mixin OneServer server) throws IOException {
    for (Enrolled each : server.connect().get("read-only", Listing.class).enrolled()) {
      System.out.println(Wording.safe(each.name()));
      each.members().forEach(member -> System.out.println("  " + Wording.safe(member)));
    }
  }

  @Command(name = "add-group", description = "Let a read-only server hold these groups' passwords.")
  void addGroup(
      @Mixin Named named,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "GROUP", description = GROUPS)
          List<String> groups)
      throws IOException {
    named.edit(ModificationType.ADD, groups);
  }

  @Command(name = "remove-group", description = "Have it erase these groups' passwords.")
  void removeGroup(
      @Mixin Named named,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "GROUP", description = GROUPS)
          List<String> groups)
      throws IOException {
    named.edit(ModificationType.DELETE, groups);
  }

  @Command(description = "Shut a read-only server and its clones out. No other server is touched.")
  int remove(
      @Mixin Named named,
      @Option(
              names = "--gone",
              description =
                  "They will never run again, so nothing is to wait until they have heard.")
          boolean gone)
      throws IOException, InterruptedException {
    OneServer.Session session = named.server.connect();
    if (named.removals(session).isEmpty()) {
      session = named.connect(/* enrolled= */ true);
    } else if (gone) {
      endRemovals(named, session);
      return 0;
    }
    for (String enrolment : named.entries(session, named::means)) {
      session.save(new LDIFDeleteChangeRecord(named.dnOf(enrolment)));
    }
    if (gone) {
      deleteRemovals(named, session);
    }
    Map<Member, String> doubts = Everywhere.awaitFullServers(session);
    doubts.values().removeIf(String::isEmpty);
    List<ReadOnlyReport> cutOff = awaitErasure(named, session);
    System.out.printf(
        "Removed %s. If it may be in the wrong hands, reset the passwords of all who used it.%n",
        named.name);
    for (ReadOnlyReport each : cutOff) {
      System.out.printf(
          "  %s is out of reach. If it runs, it signs people in until its offline-limit.%n",
          Wording.safe(each.server().name()));
    }
    doubts.forEach((server, doubt) ->
        System.out.println(
            Wording.safe("  %s may still let it in: it %s.".formatted(server.name(), doubt))));
    return doubts.isEmpty() && cutOff.isEmpty() ? 0 : 1;
  }

  /** The name may have been added again since, and that server is not the one that is gone. */
  private static void endRemovals(Named named, OneServer.Session session) throws IOException {
    deleteRemovals(named, session);
    System.out.printf("Nothing waits any more for the %s that was removed earlier.%n", named.name);
    if (!named.enrolments(session).isEmpty()) {
      System.out.printf(
          "The %s that is enrolled now stays. To remove it too, run this again.%n", named.name);
    }
  }

  private static void deleteRemovals(Named named, OneServer.Session session) throws IOException {
    for (String removal : named.removals(session)) {
      session.save(new LDIFDeleteChangeRecord(named.dnOf(removal)));
    }
  }

  /** Returns those that have not confirmed it in time. */
  private static List<ReadOnlyReport> awaitErasure(Named named, OneServer.Session session)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      List<ReadOnlyReport> unheard = serversOf(session, it -> named.isRemovedBy(it.enrolment()));
      if (unheard.isEmpty() || System.nanoTime() - deadline > 0) {
        return unheard;
      }
      Thread.sleep(POLL);
    }
  }

  private static List<ReadOnlyReport> serversOf(
      OneServer.Session session, Predicate<ReadOnlyReport> wanted) throws IOException {
    return ReadOnlySurvey.askAll(session.client(), Everywhere.fullServers(session), _ -> {})
        .servers()
        .stream()
        .filter(wanted)
        .filter(it -> !it.server().address().isEmpty())
        .toList();
  }

  private static List<String> dnsOf(List<String> groups, OneServer.Session session)
      throws IOException {
    List<String> dns = new ArrayList<>();
    for (String group : groups) {
      EntryView entry = session.entry(session.dnOfAccount(group));
      if (entry.isA("posixGroup")
          && Stream.of("groupOfNames", "groupOfMembers", "groupOfUniqueNames")
              .noneMatch(entry::isA)) {
        throw new IOException(
            Wording.safe(entry.dn())
                + " lists its members by memberUid, which does not count here");
      }
      if (entry.attributes().stream().anyMatch(it -> it.name().equalsIgnoreCase("memberURL"))) {
        System.err.println(
            "Only the stored members of "
                + Wording.safe(entry.dn())
                + " count here, and not those that its memberURL computes.");
      }
      dns.add(entry.dn());
    }
    return dns;
  }
}
