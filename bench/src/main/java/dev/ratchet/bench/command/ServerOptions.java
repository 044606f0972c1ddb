package dev.ratchet.bench.command;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.load.LoadTarget;
import dev.ratchet.bench.trial.Trial;
import dev.ratchet.client.Dialer;
import dev.ratchet.client.Servers;
import dev.ratchet.client.SessionClient;
import dev.ratchet.lab.Lab;
import dev.ratchet.platform.PasswordLine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Names the servers to measure, the way to reach them, and the hospital that they hold. */
final class ServerOptions {
  @Mixin final HospitalOptions hospital = new HospitalOptions();

  @Option(names = "--url", split = ",", paramLabel = "URL", description = "Preferred servers.")
  List<String> urls = new ArrayList<>();

  @Option(
      names = "--fallback",
      split = ",",
      paramLabel = "URL",
      description = "Servers for when no preferred one answers.")
  List<String> fallback = new ArrayList<>();

  @Option(
      names = "--lab",
      paramLabel = "DIR",
      description = "Take the servers, password and CA from a lab, unless given.")
  @Nullable Path lab;

  @Option(names = "--bind-dn", paramLabel = "DN", description = "Default: ${DEFAULT-VALUE}.")
  String bindDn = "cn=admin," + Hospital.BASE;

  @Option(names = "--password-file", paramLabel = "FILE", description = "Holds its password.")
  @Nullable Path passwordFile;

  @Option(names = "--starttls", description = "Switch ldap:// connections to TLS.")
  boolean startTls;

  @Option(names = "--ca", paramLabel = "FILE", description = "PEM certificates to trust.")
  @Nullable Path ca;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Fail over after this long without an answer (default: ${DEFAULT-VALUE}).")
  double timeout = 5;

  @Option(names = "--threads", paramLabel = "N", description = "Default: half the cores, up to 4.")
  int threads = LoadTarget.defaultThreads();

  LoadTarget target() throws IOException {
    List<LDAPURL> preferred = parse(urls);
    Path password = passwordFile;
    Path trusted = ca;
    if (lab != null) {
      Lab open = Lab.open(lab);
      var full = open.servers().stream().filter(server -> !server.readOnly()).toList();
      preferred = preferred.isEmpty() ? Trial.urls(full) : preferred;
      password = password == null ? lab.resolve("admin-password") : password;
      trusted = trusted == null ? open.credentials().resolve("ca.crt") : trusted;
    }
    if (preferred.isEmpty() || password == null) {
      throw new IllegalArgumentException("give --url and --password-file, or --lab");
    }
    String secret = PasswordLine.of(password);
    Duration wait = Duration.ofMillis((long) (timeout * 1_000));
    return new LoadTarget(
        hospital.hospital(),
        new Servers(preferred, parse(fallback)),
        new Dialer(bindDn, secret, trusted, startTls, wait),
        threads,
        0,
        1);
  }

  /** As {@link #target}, once a server has shown that it holds this very hospital. */
  LoadTarget checkedTarget() throws IOException, LDAPException {
    return checked(target());
  }

  static LoadTarget checked(LoadTarget target) throws LDAPException {
    Hospital hospital = target.hospital();
    Entries entries = new Entries(hospital);
    Dialer dialer = target.dialer();
    try (SessionClient client = new SessionClient(target.servers(), dialer, dialer.timeout())) {
      if (client.read(entries.userDn(hospital.users() - 1).toString(), "1.1") == null
          || client.read(entries.userDn(hospital.users()).toString(), "1.1") != null) {
        throw new IllegalArgumentException(
            "the servers do not hold the hospital of --entries %d --seed %d"
                .formatted(hospital.entries(), hospital.seed()));
      }
    } catch (LDAPException e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new LDAPException(
          e.getResultCode(),
          "cannot read from %s as %s: %s"
              .formatted(target.servers().all(), dialer.bindDn(), cause.getMessage()),
          e);
    }
    return target;
  }

  static List<LDAPURL> parse(List<String> texts) {
    return texts.stream().map(Servers::url).toList();
  }
}
