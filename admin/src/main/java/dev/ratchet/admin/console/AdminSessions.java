package dev.ratchet.admin.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.api.Messages.Session;
import dev.ratchet.admin.api.Messages.SignIn;
import dev.ratchet.admin.api.Messages.Voucher;
import dev.ratchet.admin.desk.DeskView;
import dev.ratchet.admin.desk.GroupView;
import dev.ratchet.admin.desk.PlainRefusal;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.HttpPort.Lane;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.directory.Directory;
import dev.ratchet.peer.trust.SecretLabel;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Domain;
import dev.ratchet.security.Security;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Standing;
import dev.ratchet.security.policy.Tenure;
import dev.ratchet.security.signin.AccountName;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.server.Server;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who is asking: a holder of the cluster secret, a person's command, or someone with a role or a
 * group who signed in to the console. A console session belongs to the run that checked its
 * password, so a memory snapshot cannot bring one back.
 */
public final class AdminSessions {
  private static final String NEEDS_SIGN_IN =
      "sign in, or use the credentials of this server's cluster";

  private static final Set<Role> ADMINISTRATOR = Set.of(Role.ADMINISTRATOR);

  private final Server server;
  private final Replicas replicas;
  private final Guarantors guarantors;
  private final CommandTickets tickets;
  private final SessionTable<Proof> open =
      new SessionTable<>(System::nanoTime, this::isOfEarlierRun);

  private sealed interface Proof {
    record Own(Caller caller, Set<Role> roles, Tenure tenure, Security run) implements Proof {}

    /** That of a group's owner or editor. Each request goes by her rights of that moment. */
    record OverGroups(Caller caller, Tenure tenure, Security run, Directory directory)
        implements Proof {}

    /** It was opened at the gate. It lets the user look, but change nothing. */
    record Borrowed(Guarantors.Guarantee guarantee) implements Proof {}
  }

  public AdminSessions(
      Server server, Replicas replicas, Guarantors guarantors, CommandTickets tickets) {
    this.tickets = tickets;
    this.server = server;
    this.replicas = replicas;
    this.guarantors = guarantors;
  }

  public Session signIn(AdminRequest request) {
    SignIn given = request.body(SignIn.class);
    if (!server.serving()) {
      Voucher voucher = borrow(given, request.client().address());
      return new Session(voucher.token(), voucher.dn(), replicas.self().name(), true, true, true);
    }
    try {
      replicas.awaitCurrent();
    } catch (HttpRefusal _) {
      throw PlainRefusal.unavailable();
    }
    return signInHere(given, request.client().address());
  }

  private Session signInHere(SignIn given, String clientAddress) {
    Security security = server.security().orElseThrow(HttpRefusal::notServing);
    Directory directory = server.directory().orElseThrow(HttpRefusal::notServing);
    if (bind(given, clientAddress, security, directory) instanceof Caller caller) {
      if (caller.mustChangePassword()) {
        throw new HttpRefusal(
            403, "Change your password first, and then sign in with the new one.");
      }
      boolean overGroups =
          new GroupView(new DeskView(directory, security, security.readAccess(caller))).editsAny();
      Proof proof = proofOfRole(caller, List.of(ADMINISTRATOR, Role.OVER_ACCOUNTS), security);
      boolean overAccounts = proof != null;
      if (proof == null && overGroups) {
        Tenure tenure = new Tenure(List.of(caller.id()), directory);
        proof = new Proof.OverGroups(caller, tenure, security, directory);
      }
      if (proof != null) {
        return new Session(
            open.add(caller.dn(), proof),
            caller.dn(),
            replicas.self().name(),
            administers(proof),
            overAccounts,
            overGroups);
      }
    }
    throw new HttpRefusal(
        403,
        "That is not an administrator's name and password, nor those of anyone who looks after people or groups.");
  }

  /** For a server at the gate, which lets only administrators in. */
  public Voucher open(SignIn given, String clientAddress) {
    replicas.awaitCurrent();
    Security security = server.security().orElseThrow(HttpRefusal::notServing);
    Directory directory = server.directory().orElseThrow(HttpRefusal::notServing);
    return bind(given, clientAddress, security, directory) instanceof Caller caller
            && !caller.mustChangePassword()
            && proofOfRole(caller, List.of(ADMINISTRATOR), security) instanceof Proof proof
        ? new Voucher(open.add(caller.dn(), proof), caller.dn())
        : Voucher.REFUSED;
  }

  static @Nullable Caller bind(
      SignIn given, String clientAddress, Security security, Directory directory) {
    String name = bindName(given.name(), directory);
    BindResult bind =
        Replicas.await(security.bind(name, given.password().getBytes(UTF_8), clientAddress));
    security.audit().awaitLines();
    return isAccepted(bind) && !bind.caller().isAnonymous() ? bind.caller() : null;
  }

  /**
   * The name as a simple bind takes it, or else as a uid, or else as a sAMAccountName. The name
   * admin stands for cn=admin, whoever else has it.
   */
  static String bindName(String typed, Directory directory) {
    if (Dn.parseOrNull(typed) != null) {
      return typed;
    }
    String name = typed.strip();
    if (name.equals("admin")) {
      return new Configuration(directory).rootDn().toString();
    }
    return Stream.of(
            name, AccountName.asBindName(name), Domain.shortName(directory.base()) + "\\" + name)
        .filter(each -> new BindName(each, directory).account() != null)
        .findFirst()
        .orElse(AccountName.asBindName(name));
  }

  /** The session rests on the first kind of roles that the account has. */
  private static @Nullable Proof proofOfRole(
      Caller caller, List<Set<Role>> kinds, Security security) {
    for (Set<Role> roles : kinds) {
      if (security.tenure(caller, roles) instanceof Tenure tenure) {
        return new Proof.Own(caller, roles, tenure, security);
      }
    }
    return null;
  }

  /** Throws if the password could not be judged, since it may well be right. */
  static boolean isAccepted(BindResult bind) {
    if (bind.code().equals(ResultCode.BUSY) || bind.code().equals(ResultCode.UNAVAILABLE)) {
      throw new HttpRefusal(503, "Your password could not be checked: " + bind.message());
    }
    return bind.code().equals(ResultCode.SUCCESS);
  }

  private Voucher borrow(SignIn given, String clientAddress) {
    Guarantors.Guarantee guarantee = guarantors.signIn(given, clientAddress);
    if (!guarantee.voucher().grants()) {
      throw new HttpRefusal(
          403,
          "This server is not serving yet, and that is not an administrator's name and password. The help desk can sign in on another server.");
    }
    String dn = guarantee.voucher().dn();
    return new Voucher(open.add(dn, new Proof.Borrowed(guarantee)), dn);
  }

  /** Tells a server at the gate whether a session that it has borrowed still holds. */
  public Voucher check(Voucher voucher) {
    return proofOf(voucher.token()).isPresent() ? voucher : Voucher.REFUSED;
  }

  public void signOut(AdminRequest request) {
    open.remove(request.bearerToken());
  }

  /** A quick look that reads no entry, so the session may yet turn out to have ended. */
  public Lane lane(AdminRequest request) {
    if (!request.ticket().isEmpty()) {
      return tickets.lane(request).orElse(Lane.PUBLIC);
    }
    return switch (open.get(request.bearerToken()).orElse(null)) {
      case null -> holdsSecret(request) ? Lane.ADMINISTRATOR : Lane.PUBLIC;
      case Proof.Own own when !administers(own) -> Lane.of(own.caller().dn());
      case Proof.OverGroups own -> Lane.of(own.caller().dn());
      default -> Lane.ADMINISTRATOR;
    };
  }

  /** A person's command has been held against her roles before it comes to any route. */
  private boolean isCommand(AdminRequest request) {
    return holdsSecret(request) || tickets.isShownBy(request);
  }

  /** For what must work at the gate, or hands out password hashes. */
  public void requireCommand(AdminRequest request) {
    if (!isCommand(request)) {
      throw refusal(request, "this needs the credentials of this server's cluster");
    }
  }

  public void requireAdministrator(AdminRequest request) {
    if (!isCommand(request)
        && proofOf(request.bearerToken()).filter(AdminSessions::administers).isEmpty()) {
      throw refusal(request, NEEDS_SIGN_IN);
    }
  }

  private static boolean administers(Proof proof) {
    return switch (proof) {
      case Proof.Own own -> own.roles().equals(ADMINISTRATOR);
      case Proof.OverGroups _ -> false;
      case Proof.Borrowed _ -> true;
    };
  }

  /** For the help desk's page, whose answers go by the rights of the {@link #caller}. */
  public void requireSession(AdminRequest request) {
    if (!isCommand(request) && proofOf(request.bearerToken()).isEmpty()) {
      throw refusal(request, NEEDS_SIGN_IN);
    }
  }

  /** Whom to make writes as. */
  public Caller caller(AdminRequest request) {
    if (holdsSecret(request)) {
      return server.security().orElseThrow(HttpRefusal::notServing).operator();
    } else if (!request.ticket().isEmpty()) {
      return tickets.caller(request);
    }
    return switch (proofOf(request.bearerToken())
        .orElseThrow(() -> refusal(request, NEEDS_SIGN_IN))) {
      case Proof.Own own -> own.caller();
      case Proof.OverGroups own -> own.caller();
      case Proof.Borrowed _ ->
          throw new HttpRefusal(
              409,
              "This session began while the server was at the gate, so it changes nothing. Sign in again.");
    };
  }

  /** Whom to name as the reader. It gives no right. */
  public Caller reader(AdminRequest request) {
    return open.get(request.bearerToken()).orElse(null) instanceof Proof.Borrowed borrowed
        ? Caller.named(borrowed.guarantee().voucher().dn())
        : caller(request);
  }

  private Optional<Proof> proofOf(String token) {
    Optional<Proof> proof = open.get(token).filter(this::holds);
    if (proof.isEmpty()) {
      // For good: giving the account its rights back must not revive a stolen session.
      open.remove(token);
    }
    return proof;
  }

  private boolean isOfEarlierRun(Proof proof) {
    return switch (proof) {
      case Proof.Own own -> !server.security().equals(Optional.of(own.run()));
      case Proof.OverGroups own -> !server.security().equals(Optional.of(own.run()));
      case Proof.Borrowed _ -> false;
    };
  }

  private boolean holds(Proof proof) {
    return switch (proof) {
      case Proof.Own own -> own.run().holdsSince(own.caller(), own.roles(), own.tenure());
      case Proof.OverGroups own ->
          own.run().readAccess(own.caller()).rights().standing() == Standing.GOOD
              && own.tenure().isUnbroken(own.directory());
      case Proof.Borrowed borrowed -> guarantors.holds(borrowed.guarantee());
    };
  }

  public boolean holdsSecret(AdminRequest request) {
    byte[] given = request.bearerToken().getBytes(UTF_8);
    return server.secret().current().secrets().stream()
        .anyMatch(
            secret -> MessageDigest.isEqual(given, ClusterAccess.token(secret).getBytes(UTF_8)));
  }

  private HttpRefusal refusal(AdminRequest request, String message) {
    String label = request.header(ClusterAccess.LABEL_HEADER);
    return new HttpRefusal(
        403,
        label.isEmpty()
            ? message
            : "this needs the credentials of this server's cluster: "
                + SecretLabel.parse(label)
                    .explainMismatch(server.secret().current().inUse().label()));
  }
}
