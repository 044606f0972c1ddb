package dev.ratchet.system;

import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnindexedSearchTest {
  @Test
  void theLogHasEachShapeOnceWithItsIndexAndNoValue(@TempDir Path scratch) throws IOException {
    Path ldif = scratch.resolve("hospital.ldif");
    Programs.ratchet("bench", "generate", "--entries", 3000, "--out", ldif).ok();
    try (Cluster cluster = Cluster.up("--servers", 2, "--ldif", ldif)) {
      search(cluster, "(&(objectClass=person)(title=*private1*))");
      search(cluster, "(&(objectClass=person)(title=*private2*))");
      search(cluster, "(&(uid=private)(carLicense=private))");
      search(cluster, "(|(carLicense=private)(!(objectClass=top)))");
      search(cluster, "(|(uid=private)(description;lang-private=private*)(private=private))");

      eventually(() ->
          assertThat(
                  cluster
                      .log("s0")
                      .lines()
                      .filter(line -> line.contains("unindexed search from 127.0.0.1: ")))
              .satisfiesExactly(
                  line ->
                      assertThat(line)
                          .contains("(&(objectClass=?)(title=*?*)) read ")
                          .endsWith("ratchetIndex 'title sub'"),
                  line ->
                      assertThat(line)
                          .contains("(description=?*)")
                          .endsWith("ratchetIndex 'description eq'")));

      Cluster.onceTaken(() ->
              cluster.modify(
                  "s0",
                  "dn: cn=indexes,cn=config\nchangetype: modify\nadd: ratchetIndex\nratchetIndex: title sub\n"))
          .ok();
      cluster.awaitLog("s0", "Built the index of");
      search(cluster, "(|(title=*private*)(roomNumber=private))");
      cluster.awaitLog("s0", "the ratchetIndex 'roomNumber eq'");
      assertThat(cluster.log("s0")).doesNotContain("private");
    }
  }

  private static void search(Cluster cluster, String filter) {
    Cluster.onceTaken(
            () -> cluster.ldap("ldapsearch", "s0", "", "-b", cluster.lab().baseDn(), filter))
        .ok();
  }
}
