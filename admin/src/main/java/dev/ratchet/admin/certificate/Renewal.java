package dev.ratchet.admin.certificate;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.AllAtOnce;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.status.CertificateWatch;
import dev.ratchet.admin.status.ClientCertificateFiles;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.peer.trust.CertificateNames;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.Periodic;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.platform.ShellCommand;
import dev.ratchet.server.Server;
import dev.ratchet.server.ServerProcess;
import dev.ratchet.server.config.Setting;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Replaces a certificate that was made for other servers, as a clone's is, or that ends soon. */
public record Renewal(Server server, Replicas replicas, AdminClient client) {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int LONGEST_PAUSE_TICKS = 600;
  private static final Duration COMMAND_LIMIT = Duration.ofMinutes(5);

  /** Longer than the alert's notice, so that a renewal that works wakes nobody. */
  private static final Duration NOTICE = Duration.ofDays(31);

  public void start() {
    new CertificateWatch(server).signerAlarm().ifPresent(alarm -> LOG.log(Level.WARNING, alarm));
    repeat(this::renewIfDue);
  }

  /** A read-only server's word on its own name is worth nothing to the cluster's authority. */
  public static void startByCommandAlone(ServerProcess server) {
    if (!server.config().has(Setting.CERTIFICATE_COMMAND)) {
      return;
    }
    CertificateWatch watch = new CertificateWatch(server);
    AtomicReference<String> askedFor = new AtomicReference<>("");
    repeat(() -> {
      String host = server.config().host();
      boolean forOthers =
          !host.equals(askedFor.get())
              && watch
                  .certificate()
                  .filter(shown -> !CertificateNames.of(shown).cover(host))
                  .isPresent();
      if (!forOthers && !watch.endsWithin(NOTICE)) {
        return false;
      }
      try {
        runCommand(server);
        askedFor.set(host);
      } catch (IOException e) {
        logFailure(e);
      }
      return true;
    });
  }

  private static void logFailure(Exception e) {
    LOG.log(Level.WARNING, "cannot get a new certificate: " + Failures.describe(e));
  }

  private static void repeat(BooleanSupplier renewIfDue) {
    Thread.ofPlatform().name("admin-certificate").daemon().start(() -> run(renewIfDue));
  }

  private static void run(BooleanSupplier renewIfDue) {
    AtomicInteger ticks = new AtomicInteger(1);
    Periodic renewal =
        new Periodic(
            "certificate-renewal",
            () -> false,
            () ->
                ticks.set(
                    renewIfDue.getAsBoolean()
                        ? Math.min(2 * ticks.get(), LONGEST_PAUSE_TICKS)
                        : 1));
    while (true) {
      renewal.attempt();
      LockSupport.parkNanos(TICK.multipliedBy(ticks.get()).toNanos());
    }
  }

  /** Returns whether it was due. */
  private boolean renewIfDue() {
    CertificateWatch watch = new CertificateWatch(server);
    try {
      List<Member> members = replicas.members();
      Optional<X509Certificate> due =
          watch
              .certificate()
              .filter(_ ->
                  watch.isForOthers(replicas.possibleCertificateOwners())
                      || watch.endsWithin(NOTICE));
      if (due.isEmpty()) {
        return false;
      } else if (server.config().has(Setting.CERTIFICATE_COMMAND)) {
        runCommand(server);
      } else {
        askCluster(due.get(), members);
      }
    } catch (HttpRefusal betweenRuns) {
      return false;
    } catch (IOException | IllegalArgumentException e) {
      logFailure(e);
    }
    return true;
  }

  private static void runCommand(ServerProcess server) throws IOException {
    ClientCertificateFiles files = ClientCertificateFiles.of(server.config());
    try {
      files.pair().beginChange();
    } catch (IOException e) {
      // The command may have rights that the server lacks.
      LOG.log(
          Level.WARNING,
          "cannot save the present certificate before its renewal: " + Failures.describe(e));
    }
    new ShellCommand(server.config().text(Setting.CERTIFICATE_COMMAND), COMMAND_LIMIT)
        .run(
            Map.of(
                "RATCHET_HOST", server.config().host(),
                "RATCHET_CERTIFICATE", files.certificate().toString(),
                "RATCHET_KEY", files.key().toString()));
  }

  private void askCluster(X509Certificate present, List<Member> members) throws IOException {
    var request = new Issuer.Request(server.config().host(), ServerCertificate.pem(present));
    var refusal =
        new AtomicReference<>(
            "no server that answers has certificate-authority, and this one has no certificate-command");
    Optional<String> pem =
        AllAtOnce.first(
            members,
            member -> {
              try {
                return Optional.of(
                        client
                            .ask(member.adminUrl(), "certificate", request, Issuer.Issued.class)
                            .pem())
                    .filter(text -> !text.isEmpty());
              } catch (IOException e) {
                refusal.set(member.name() + ": " + Failures.describe(e));
                return Optional.empty();
              }
            });
    ClientCertificateFiles files = ClientCertificateFiles.of(server.config());
    ServerCertificate.parse(pem.orElseThrow(() -> new IOException(refusal.get())))
        .write(files.certificate(), files.key());
  }
}
