package dev.ratchet.peer.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class CertificateNamesTest {
  @Test
  void namesMatchAsAClientMatchesThem() {
    List<String> issued = List.of("ldap1", "*.ldap.example.org", "::1", "*.0.0.7");
    CertificateNames names =
        CertificateNames.of(ClientAuthority.generate().issue(issued).certificate());

    assertThat(List.of("LDAP1", "east.ldap.example.org", "0::1")).allMatch(names::cover);
    assertThat(List.of("ldap10", "ldap.example.org", "a.b.ldap.example.org", "127.0.0.7"))
        .noneMatch(names::cover);
  }
}
