package dev.ratchet.admin.status;

import dev.ratchet.admin.api.Member;
import dev.ratchet.ldap.tls.ChainFlaws;
import dev.ratchet.ldap.tls.LdapCertificate;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.peer.trust.CertificateNames;
import dev.ratchet.peer.trust.ClientAuthority;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.Wording;
import dev.ratchet.server.Server;
import dev.ratchet.server.ServerProcess;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Whether clients that use TLS will go on accepting this server's certificate. */
public record CertificateWatch(ServerProcess server) {
  private static final Duration NOTICE = Duration.ofDays(14);

  /** Nothing if there is no certificate, or while its file is being replaced. */
  public Optional<X509Certificate> certificate() {
    Config config = server.config();
    if (config.has(Setting.TLS_CERTIFICATE)) {
      return server.ldap().certificate();
    }
    boolean plainConsole =
        config.listenAddress(Setting.ADMIN_LISTEN).orElseThrow().getAddress().isLoopbackAddress();
    if (plainConsole) {
      return Optional.empty();
    }
    Path file = ClientCertificateFiles.of(config).certificate();
    try (InputStream in = Files.newInputStream(file)) {
      var first = (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
      return Optional.of(first);
    } catch (IOException | CertificateException loggedByTheListener) {
      return Optional.empty();
    }
  }

  private Optional<List<X509Certificate>> chain() {
    return server.ldap().tls().map(tls -> tls.shown().chain());
  }

  /** Why clients refuse what the LDAP ports show, as a clause. */
  private Optional<String> flaw() {
    return chain().flatMap(chain -> ChainFlaws.find(chain, now()));
  }

  /** Clients go by their own clocks, which the cluster's time is likelier to match. */
  private Instant now() {
    return server instanceof Server full && full.handle().orElse(null) instanceof ReplicaHandle run
        ? Instant.ofEpochMilli(run.timeMillis())
        : Instant.now();
  }

  private Optional<Instant> expiry() {
    return certificate().map(shown -> shown.getNotAfter().toInstant());
  }

  /** A short-lived certificate counts only in the last third of its life. */
  public boolean endsWithin(Duration notice) {
    return certificate()
        .filter(shown -> {
          Instant end = shown.getNotAfter().toInstant();
          Duration left = Instant.now().until(end);
          Duration life = shown.getNotBefore().toInstant().until(end);
          return left.compareTo(notice) < 0 && left.compareTo(life.dividedBy(3)) < 0;
        })
        .isPresent();
  }

  /** Why its certificate keeps the server from being ready, or the empty string. */
  public String obstacle(List<Member> members) {
    return isForOthers(members)
        ? "its certificate is for other servers"
        : flaw().map(flaw -> "clients refuse its certificate").orElse("");
  }

  /**
   * Whether it names another server and not this one, as a clone's does. One that names no server
   * at all is for a balancer's name, and is right for each.
   *
   * @param members see {@link Replicas#possibleCertificateOwners}
   */
  public boolean isForOthers(List<Member> members) {
    Config config = server.config();
    return config.has(Setting.TLS_CERTIFICATE)
        && certificate()
            .map(CertificateNames::of)
            .filter(names ->
                !names.cover(config.host())
                    && members.stream().map(Member::host).anyMatch(names::cover))
            .isPresent();
  }

  public List<String> alarms(List<Member> members) {
    List<String> alarms = new ArrayList<>();
    if (isForOthers(members)) {
      alarms.add(
          "The tls-certificate names other servers, and not %s. Issue one with ratchet certificate, or see docs/secrets.md for how clones get their own."
              .formatted(server.config().host()));
    }
    expiry()
        .filter(_ -> endsWithin(NOTICE))
        .ifPresent(end ->
            alarms.add(
                "The tls-certificate ends at %s. Replace it, or renew it with ratchet certificate."
                    .formatted(Wording.time(end))));
    flaw().ifPresent(flaw -> alarms.add("Clients refuse its tls-certificate: " + flaw + "."));
    chain()
        .flatMap(ChainFlaws::intermediate)
        .map(issuer -> issuer.getNotAfter().toInstant())
        .filter(Instant.now().plus(NOTICE)::isAfter)
        .ifPresent(end ->
            alarms.add(
                "The issuer's certificate in tls-certificate ends at %s. Get a new chain from your authority."
                    .formatted(Wording.time(end))));
    server
        .ldap()
        .tls()
        .map(LdapCertificate::fault)
        .filter(fault -> !fault.isEmpty())
        .ifPresent(fault ->
            alarms.add(
                "It shows its last good certificate, because %s. Mend those files before it restarts."
                    .formatted(fault)));
    signerAlarm().ifPresent(alarms::add);
    return alarms;
  }

  /** Why a server with {@code certificate-authority} would fail a clone or a renewal. */
  public Optional<String> signerAlarm() {
    Path directory = server.config().path(Setting.CERTIFICATE_AUTHORITY).orElse(null);
    if (directory == null) {
      return Optional.empty();
    }
    try {
      ClientAuthority authority =
          Credentials.loadAuthority(directory)
              .orElseThrow(() -> new IOException("it can read no signing key in " + directory));
      return certificate()
          .filter(own -> ClientAuthority.anySigned(own) && !authority.signed(own))
          .map(_ ->
              "Its certificate-authority is not the one that signed its own certificate, so it renews none from that one. See \"Changing the authority\" in docs/secrets.md.");
    } catch (IOException e) {
      return Optional.of(
          "It cannot sign with its certificate-authority: %s. See docs/secrets.md for where that directory belongs."
              .formatted(Failures.describe(e)));
    }
  }
}
