package dev.ratchet.admin.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.api.Messages.Session;
import dev.ratchet.admin.api.Messages.SignIn;
import dev.ratchet.admin.api.Messages.Voucher;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.peer.trust.SecretLabel;
import dev.ratchet.security.Security;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Tenure;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.server.Server;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Who is asking: a holder of the cluster secret, or someone with a role who signed in to the
 * console. A console session belongs to the run that checked its password, so a memory snapshot
 * cannot bring one back.
 */
public final class AdminSessions {
  private static final String NEEDS_SIGN_IN =
      "sign in, or use the credentials of this server's cluster";

  private static final Set<Role> ADMINISTRATOR = Set.of(Role.ADMINISTRATOR);

  private final Server server;
  private final Replicas replicas;
  private final Guarantors guarantors;
  private final SessionTable<Proof> open =
      new SessionTable<>(System::nanoTime, this::isOfEarlierRun);

  private sealed interface Proof {
    record Own(Caller caller, Set<Role> roles, Tenure tenure, Security run) implements Proof {}

    /** It was opened at the gate. It lets the user look, but change nothing. */
    record Borrowed(Guarantors.Guarantee guarantee) implements Proof {}
  }

  public AdminSessions(Server server, Replicas replicas, Guarantors guarantors) {
    this.server = server;
    this.replicas = replicas;
    this.guarantors = guarantors;
  }

  public Session signIn(AdminRequest request) {
    SignIn given = request.body(SignIn.class);
    Voucher voucher =
        server.serving()
            ? open(given, request.client().address(), List.of(ADMINISTRATOR, Role.OVER_ACCOUNTS))
            : borrow(given, request.client().address());
    if (!voucher.grants()) {
      throw new HttpRefusal(
          403, "That is not an administrator's name and password, nor the help desk's.");
    }
    return new Session(
        voucher.token(),
        voucher.dn(),
        replicas.self().name(),
        open.get(voucher.token()).filter(AdminSessions::administers).isPresent());
  }

  /** The name is a DN, or {@code admin} for the built-in administrator. */
  public Voucher open(SignIn given, String clientAddress) {
    return open(given, clientAddress, List.of(ADMINISTRATOR));
  }

  /** The session rests on the first kind of roles that the account has. */
  private Voucher open(SignIn given, String clientAddress, List<Set<Role>> kinds) {
    replicas.awaitCurrent();
    Security security = server.security().orElseThrow(HttpRefusal::notServing);
    String dn = given.name().equals("admin") ? security.operator().dn() : given.name();
    BindResult bind =
        Replicas.await(security.bind(dn, given.password().getBytes(UTF_8), clientAddress));
    security.audit().awaitLines();
    if (!isAccepted(bind) || bind.caller().mustChangePassword()) {
      return Voucher.REFUSED;
    }
    for (Set<Role> roles : kinds) {
      if (security.tenure(bind.caller(), roles) instanceof Tenure tenure) {
        return new Voucher(open.add(new Proof.Own(bind.caller(), roles, tenure, security)), dn);
      }
    }
    return Voucher.REFUSED;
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
    return new Voucher(open.add(new Proof.Borrowed(guarantee)), guarantee.voucher().dn());
  }

  /** Tells a server at the gate whether a session that it has borrowed still holds. */
  public Voucher check(Voucher voucher) {
    return proofOf(voucher.token()).isPresent() ? voucher : Voucher.REFUSED;
  }

  public void signOut(AdminRequest request) {
    open.remove(request.bearerToken());
  }

  /** A quick look that reads no entry, so the session may yet turn out to have ended. */
  public boolean knows(AdminRequest request) {
    return open.get(request.bearerToken()).isPresent() || holdsSecret(request);
  }

  /** For what must work at the gate, or hands out password hashes. */
  public void requireSecret(AdminRequest request) {
    if (!holdsSecret(request)) {
      throw refusal(request, "this needs the credentials of this server's cluster");
    }
  }

  public void requireAdministrator(AdminRequest request) {
    if (!holdsSecret(request)
        && proofOf(request.bearerToken()).filter(AdminSessions::administers).isEmpty()) {
      throw refusal(request, NEEDS_SIGN_IN);
    }
  }

  private static boolean administers(Proof proof) {
    return !(proof instanceof Proof.Own own) || own.roles().equals(ADMINISTRATOR);
  }

  /** For the help desk's page, whose answers go by the rights of the {@link #caller}. */
  public void requireSession(AdminRequest request) {
    if (!holdsSecret(request) && proofOf(request.bearerToken()).isEmpty()) {
      throw refusal(request, NEEDS_SIGN_IN);
    }
  }

  /** Whom to make writes as. */
  public Caller caller(AdminRequest request) {
    if (holdsSecret(request)) {
      return server.security().orElseThrow(HttpRefusal::notServing).operator();
    }
    return switch (proofOf(request.bearerToken())
        .orElseThrow(() -> refusal(request, NEEDS_SIGN_IN))) {
      case Proof.Own own -> own.caller();
      case Proof.Borrowed _ ->
          throw new HttpRefusal(
              409,
              "This session began while the server was at the gate, so it changes nothing. Sign in again.");
    };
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
    return proof instanceof Proof.Own own && !server.security().equals(Optional.of(own.run()));
  }

  private boolean holds(Proof proof) {
    return switch (proof) {
      case Proof.Own own -> own.run().holdsSince(own.caller(), own.roles(), own.tenure());
      case Proof.Borrowed borrowed -> guarantors.holds(borrowed.guarantee());
    };
  }

  private boolean holdsSecret(AdminRequest request) {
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
