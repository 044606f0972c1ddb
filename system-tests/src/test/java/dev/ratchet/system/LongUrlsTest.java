package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongUrlsTest {
  @Test
  void storedUrlsThatNoHeapCouldCompileStopNoServer(@TempDir Path folder) throws Exception {
    Path ldif = folder.resolve("groups.ldif");
    String url = "ldap:///" + BASE + "??sub?(|" + "(name=a)".repeat(1_000_000) + ")";
    try (Writer out = Files.newBufferedWriter(ldif)) {
      out.write("dn: " + BASE + "\nobjectClass: domain\ndc: fernwood\n\n");
      for (int i = 0; i < 4; i++) {
        out.write(
            "dn: cn=g%d,%s\nobjectClass: groupOfURLs\ncn: g%1$d\nmemberURL: %s\n\n"
                .formatted(i, BASE, url));
      }
    }
    try (Cluster cluster = Cluster.up("--servers", 2, "--ldif", ldif)) {
      assertThat(cluster.values("s0", "(objectClass=groupOfURLs)", "cn")).hasSize(4);
      for (int i = 0; i < 4; i++) {
        cluster.modify("s0", "dn: cn=g%d,%s\nchangetype: delete\n".formatted(i, BASE)).ok();
      }
      assertThat(cluster.values("s1", "(objectClass=*)", "memberOf")).isEmpty();
    }
  }
}
