package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.unboundidds.OneTimePassword;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** What only one client may have, on two sites: a unique value, and a one-time code. */
class UniqueValuesTest {
  @Test
  void oneOfRacingAddsSucceedsUnlessTheRuleAllowsAClashInACut() throws Exception {
    try (Cluster cluster = Cluster.up("--servers", 4, "--sites", 2);
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      List<String> servers = List.of("s0", "s1", "s2", "s3");
      cluster
          .modify(
              "s0",
              "dn: cn=mail,cn=config\nobjectClass: ratchetUniqueRule\nratchetAttribute: mail\n")
          .ok();
      awaitOwner(cluster, servers);
      for (int round = 0; round < 10; round++) {
        String mail = round + "@fernwood.example";
        List<Future<Integer>> codes =
            clients.invokeAll(
                servers.stream()
                    .<Callable<Integer>>map(server -> () -> add(cluster, server, mail))
                    .toList());
        assertThat(codes).map(Future::resultNow).containsExactlyInAnyOrder(0, 19, 19, 19);
      }

      assertACodeWorksOnce(cluster, servers, clients);

      cluster.lab("partition", "s0,s2", "s1,s3").ok();
      for (String server : List.of("s0", "s1")) {
        cluster.awaitMetric(server, "ratchet_site_cut_off 1");
      }
      assertThat(List.of("s0", "s1"))
          .map(server -> cluster.modify(server, person(server, "one@fernwood.example")).exitCode())
          .contains(52);
      for (String server : List.of("s0", "s1")) {
        cluster
            .modify(
                server,
                "dn: cn=mail,cn=config\nchangetype: modify\nreplace: ratchetCheckAlone\nratchetCheckAlone: TRUE\n")
            .ok();
        Cluster.eventually(
            () -> assertThat(add(cluster, server, "cut@fernwood.example")).isIn(0, 68));
      }
      cluster.lab("heal").ok();
      Cluster.eventually(() ->
          assertThat(cluster.ratchet("conflicts", "list").out())
              .contains("Its mail cut@fernwood.example is also"));
    }
  }

  private static int add(Cluster cluster, String server, String mail) {
    return Cluster.onceTaken(() -> cluster.modify(server, person(server, mail))).exitCode();
  }

  private static String person(String server, String mail) {
    return "dn: cn=%s %s,%s\nobjectClass: inetOrgPerson\nsn: Lee\nmail: %2$s\n"
        .formatted(server, mail, BASE);
  }

  private static void assertACodeWorksOnce(
      Cluster cluster, List<String> servers, ExecutorService clients) throws Exception {
    String ann = "uid=ann," + BASE;
    cluster
        .modify(
            "s0",
            "dn: "
                + ann
                + "\nobjectClass: inetOrgPerson\ncn: Ann\nsn: Lee\nuserPassword: pw\noathSecret: secret\n\n"
                + "dn: cn=codes,cn=config\nobjectClass: ratchetPolicy\nratchetNeedsCode: TRUE\nmember: "
                + ann)
        .ok();
    awaitOwner(cluster, servers);
    cluster.lab("snapshot", "s3", "unspent").ok();
    String typed =
        "pw"
            + OneTimePassword.hotp(
                "secret".getBytes(UTF_8), System.currentTimeMillis() / 30_000 + 1);
    Function<String, Callable<Integer>> bind =
        server ->
            () ->
                Cluster.onceTaken(() -> cluster.ldapAs(ann, typed, "ldapwhoami", server, ""))
                    .exitCode();
    assertThat(clients.invokeAll(servers.stream().map(bind).toList()))
        .map(Future::resultNow)
        .containsExactlyInAnyOrder(0, 49, 49, 49);
    cluster.lab("revert", "s3", "unspent").ok();
    cluster.awaitServing("s3");
    Cluster.eventually(
        () -> assertThat(cluster.values("s3", "(uid=ann)", "ratchetCodeUse")).isNotEmpty());
    assertThat(bind.apply("s3").call()).isEqualTo(49);
  }

  /**
   * A conditional write succeeds once its server reaches the owner, and shows all that that did.
   */
  private static void awaitOwner(Cluster cluster, List<String> servers) {
    for (String server : servers) {
      Cluster.eventually(() ->
          cluster
              .ldap(
                  "ldapmodify",
                  server,
                  "dn: cn=mail,cn=config\nreplace: description\n",
                  "-e",
                  "assert=(cn=*)")
              .ok());
    }
  }
}
