package dev.ratchet.admin.console;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.admin.api.Messages.CommandSignIn;
import dev.ratchet.admin.api.Messages.Person;
import dev.ratchet.admin.api.Messages.SignIn;
import dev.ratchet.admin.api.Messages.Ticket;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.HttpPort.Lane;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.security.Security;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Rule;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.security.signin.Seal;
import dev.ratchet.server.Server;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * How a person's command proves itself. It signs in once, and shows every server the sign-in,
 * sealed under the cluster secret. No server remembers anything: each request is judged as one on
 * an open LDAP connection is. A server whose entries may be old has a peer judge.
 */
public record CommandTickets(
    Server server, Replicas replicas, Guarantors guarantors, CommandAudit audit) {
  private static final Duration LIFE = Duration.ofHours(12);

  /** Well within a command's patience, so that this server is not taken for dead. */
  private static final Duration CATCH_UP = Duration.ofSeconds(1);

  private record Opened(long endMillis, Caller caller, boolean ofAdministrator) {}

  public Ticket signIn(CommandSignIn given, String client) {
    return isCurrent()
        ? signInHere(given, client)
        : guarantors.ask(
            "voucher/command?client=" + AdminClient.encode(client), given, Ticket.class);
  }

  /** Also for a peer whose entries may be old. */
  public Ticket signInHere(CommandSignIn given, String client) {
    Security security = currentSecurity();
    Directory directory = server.directory().orElseThrow(HttpRefusal::notServing);
    String words = given.command().words();
    Caller caller =
        AdminSessions.bind(new SignIn(given.name(), given.password()), client, security, directory);
    if (caller == null || caller.mustChangePassword()) {
      Entry named =
          new BindName(AdminSessions.bindName(given.name(), directory), directory).account();
      String dn = named == null ? "" : named.dn().toString();
      audit.command(client, dn, ResultCode.INVALID_CREDENTIALS, words, "the sign-in was refused");
      return new Ticket(
          "",
          caller == null
              ? "the name or the password is wrong, or the account cannot sign in"
              : "change your password first");
    }
    List<Role> needed = CommandRights.ofCommand(given.command().name());
    List<Role> roles = rolesOf(caller, security);
    if (Collections.disjoint(needed, roles)) {
      String refusal = "it needs one of the roles " + needed;
      audit.command(client, caller.dn(), ResultCode.INSUFFICIENT_ACCESS_RIGHTS, words, refusal);
      return new Ticket("", caller.dn() + " may not run this command: " + refusal);
    }
    ByteWriter note = new ByteWriter().varLong(security.timeMillis() + LIFE.toMillis());
    caller.write(note);
    note.flag(roles.contains(Role.ADMINISTRATOR));
    byte[] sealed = sealOf(server.secret().current().inUse()).close(note);
    return new Ticket(Base64.getEncoder().encodeToString(sealed), "");
  }

  /** Whether it has a ticket of this cluster, which may yet turn out to give no right. */
  public boolean isShownBy(AdminRequest request) {
    return !request.ticket().isEmpty() && open(request.ticket()).isPresent();
  }

  /** It goes by the roles of the sign-in, since the port's thread reads no entry. */
  Optional<Lane> lane(AdminRequest request) {
    return open(request.ticket())
        .map(opened -> opened.ofAdministrator ? Lane.ADMINISTRATOR : Lane.of(opened.caller.dn()));
  }

  public Person judge(AdminRequest request) {
    Ticket ticket = new Ticket(request.ticket(), "");
    var _ = caller(request);
    Person person =
        isCurrent() ? judgeHere(ticket) : guarantors.ask("voucher/ticket", ticket, Person.class);
    if (person.dn().isEmpty()) {
      throw outOfDate();
    }
    return person;
  }

  /** Also for a peer whose entries may be old. A ticket that is out of date names nobody. */
  public Person judgeHere(Ticket ticket) {
    Security security = currentSecurity();
    Person person =
        open(ticket.text())
            .filter(opened -> security.timeMillis() < opened.endMillis)
            .map(opened -> new Person(opened.caller.dn(), rolesOf(opened.caller, security)))
            .orElse(new Person("", List.of()));
    if (!server.handle().map(ReplicaHandle::tokenUnchanged).orElse(false)
        || !server.security().equals(Optional.of(security))) {
      throw HttpRefusal.notServing();
    }
    return person;
  }

  public Caller caller(AdminRequest request) {
    return open(request.ticket()).orElseThrow(CommandTickets::outOfDate).caller;
  }

  /** For a request that is under way. A server that has stopped serving knows of none. */
  public List<Role> rolesHere(Caller caller) {
    return server.security().map(security -> rolesOf(caller, security)).orElse(List.of());
  }

  private static List<Role> rolesOf(Caller caller, Security security) {
    return security.readAccess(caller).rights().grants().rules().stream().map(Rule::role).toList();
  }

  private boolean isCurrent() {
    if (!(server.handle().orElse(null) instanceof ReplicaHandle run) || run.isOpenedForReads()) {
      return false;
    } else if (run.isCurrent()) {
      return true;
    }
    CompletableFuture<Boolean> current = new CompletableFuture<>();
    run.awaitCurrent(current::complete);
    return current.completeOnTimeout(false, CATCH_UP.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  private Security currentSecurity() {
    Security security = server.security().orElseThrow(HttpRefusal::notServing);
    if (!isCurrent()) {
      throw HttpRefusal.notServing();
    }
    return security;
  }

  private Optional<Opened> open(String ticket) {
    byte[] sealed;
    try {
      sealed = Base64.getDecoder().decode(ticket);
    } catch (IllegalArgumentException malformed) {
      return Optional.empty();
    }
    return server.secret().current().secrets().stream()
        .flatMap(secret -> sealOf(secret).open(sealed).stream())
        .findFirst()
        // A server of 0.8.0 writes no flag.
        .map(note -> new Opened(note.varLong(), Caller.read(note), !note.hasMore() || note.flag()));
  }

  private static Seal sealOf(ClusterSecret secret) {
    return new Seal(secret.sign("ratchet-command-ticket/1"));
  }

  private static HttpRefusal outOfDate() {
    return new HttpRefusal(
        HttpURLConnection.HTTP_UNAUTHORIZED,
        "the sign-in is out of date, or this server has another cluster secret than the one that checked it");
  }
}
