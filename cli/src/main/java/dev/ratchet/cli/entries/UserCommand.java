package dev.ratchet.cli.entries;

import static com.unboundid.ldap.sdk.ModificationType.REPLACE;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.RDN;
import com.unboundid.ldif.LDIFDeleteChangeRecord;
import com.unboundid.ldif.LDIFModifyChangeRecord;
import dev.ratchet.admin.api.Desk;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.cli.connect.OneServer;
import dev.ratchet.platform.PasswordLine;
import dev.ratchet.platform.Wording;
import java.io.Console;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet user}. */
@Command(
    name = "user",
    synopsisSubcommandLabel = "VERB",
    description = "Add, disable and delete users, and set their passwords.")
public final class UserCommand {
  /** The group "users" on most Linux systems. */
  private static final String DEFAULT_GID = "100";

  /** An existing user. */
  static final class User {
    @Mixin OneServer server = new OneServer();

    @Parameters(paramLabel = "USER", description = "A uid, cn or DN.")
    String name = "";

    /** Once it has been modified. */
    String dn = "";

    OneServer.Session modify(Modification... changes) throws IOException {
      OneServer.Session session = server.connect();
      dn = session.dnOfAccount(name);
      if (account(session).isEmpty() && !isMachine(session)) {
        throw new IOException(
            Wording.safe(dn) + " is not an account; give the account's uid or DN");
      }
      session.save(new LDIFModifyChangeRecord(dn, changes));
      return session;
    }

    Optional<Desk.Found> account(OneServer.Session session) throws IOException {
      return session
          .get("desk/accounts?text=" + AdminClient.encode(dn), Desk.Results.class)
          .entries()
          .stream()
          .findAny();
    }

    /** One that signs in by a certificate shows no sign of that, so its DN is needed. */
    private boolean isMachine(OneServer.Session session) throws IOException {
      return dn.equals(name)
          && session.entry(dn).attributes().stream()
              .filter(attribute -> attribute.name().equalsIgnoreCase("objectClass"))
              .flatMap(attribute -> attribute.values().stream())
              .anyMatch(kind -> kind.matches("(?i)device|applicationProcess"));
    }
  }

  @Command(description = "Add a user who can sign in to Linux, with a new uidNumber.")
  void add(
      @Mixin OneServer server,
      @Mixin NewEntry options,
      @Parameters(paramLabel = "UID", description = "The sign-in name.") String uid,
      @Option(names = "--name", paramLabel = "NAME", description = "The full name.")
          @Nullable String name,
      @Option(names = "--password", description = "Ask for a password, or read standard input.")
          boolean withPassword)
      throws IOException {
    if (uid.contains("/") || uid.matches("\\.{0,2}")) {
      throw new IllegalArgumentException(
          "'" + Wording.safe(uid) + "' cannot name a home directory");
    }
    OneServer.Session session = server.connect();
    List<String> namesakes = session.find(Filter.createEqualityFilter("uid", uid));
    if (!namesakes.isEmpty()) {
      throw new IOException("that uid is taken by " + Wording.safe(namesakes.getFirst()));
    }
    String fullName = name == null ? uid : name.strip();
    Entry user = new Entry("");
    user.addAttribute(
        "objectClass", "top", "person", "organizationalPerson", "inetOrgPerson", "posixAccount");
    user.addAttribute("cn", fullName);
    user.addAttribute("sn", fullName.substring(fullName.lastIndexOf(' ') + 1));
    user.addAttribute("gidNumber", DEFAULT_GID);
    user.addAttribute("homeDirectory", "/home/" + uid);
    user.addAttribute("loginShell", "/bin/bash");
    if (withPassword) {
      user.addAttribute("userPassword", readPassword());
    }
    options.add(session, new RDN("uid", uid), "people", user);
  }

  @Command(description = "Set a password, which also unlocks. It asks, or reads standard input.")
  void password(
      @Mixin User user,
      @Option(names = "--must-change", description = "Make the user choose another at sign-in.")
          boolean mustChange)
      throws IOException {
    List<Modification> changes = new ArrayList<>();
    changes.add(new Modification(REPLACE, "userPassword", readPassword()));
    if (mustChange) {
      changes.add(new Modification(REPLACE, "pwdReset", "TRUE"));
    }
    user.modify(changes.toArray(Modification[]::new));
  }

  @Command(description = "Stop a user from signing in.")
  int disable(
      @Mixin User user,
      @Option(
              names = "--wait",
              description =
                  "Return once every server bars the user. Name those that may not, and then exit 1.")
          boolean wait)
      throws IOException {
    OneServer.Session session = user.modify(new Modification(REPLACE, "nsAccountLock", "TRUE"));
    if (!wait) {
      return 0;
    }
    Map<Member, String> doubts = Everywhere.await(session);
    long sure = doubts.values().stream().filter(String::isEmpty).count();
    System.out.printf(
        "%s %s is barred on %d of %d servers.%n",
        Wording.time(Instant.now()), Wording.safe(user.name), sure, doubts.size());
    doubts.forEach((server, doubt) -> {
      if (!doubt.isEmpty()) {
        System.out.println(
            Wording.safe("  %s, in %s, %s.".formatted(server.name(), server.site(), doubt)));
      }
    });
    return sure == doubts.size() ? 0 : 1;
  }

  @Command(description = "Let a disabled or locked-out user sign in again.")
  void enable(@Mixin User user) throws IOException {
    OneServer.Session session =
        user.modify(
            new Modification(REPLACE, "nsAccountLock"),
            new Modification(REPLACE, "pwdAccountLockedTime"));
    if (user.account(session).orElse(null) instanceof Desk.Found account) {
      Desk.Person person = session.get("desk/person?id=" + account.id(), Desk.Person.class);
      if (person.staysBarred()) {
        throw new IOException(
            Wording.safe(user.name)
                + " is not disabled now, but still cannot sign in. "
                + String.join(" ", person.obstacles()));
      }
      person.obstacles().forEach(System.err::println);
    }
  }

  @Command(description = "Delete a user, who then leaves every group.")
  void delete(@Mixin User user) throws IOException {
    OneServer.Session session = user.server.connect();
    session.save(new LDIFDeleteChangeRecord(session.dnOf(user.name, "uid")));
  }

  /** Never an argument, which other users of the machine could see. */
  @SuppressWarnings("SystemConsoleNull") // Since Java 25 it is null again without a terminal.
  private static String readPassword() throws IOException {
    Console terminal = System.console();
    String password;
    if (terminal == null) {
      password = PasswordLine.of(System.in);
    } else {
      char[] first = terminal.readPassword("New password: ");
      if (!Arrays.equals(first, terminal.readPassword("Once more: "))) {
        throw new IOException("the two passwords differ");
      }
      password = first == null ? null : new String(first);
    }
    if (password == null || password.isEmpty()) {
      throw new IOException("no password was given");
    }
    return password;
  }
}
