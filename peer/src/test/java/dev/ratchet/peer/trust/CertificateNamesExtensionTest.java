package dev.ratchet.peer.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CertificateNamesExtensionTest {
  @Test
  void aCloneGetsEachFormOfItsOriginalsName() {
    var names =
        new CertificateNames(List.of("ldap2", "LDAP2.example.org", "ldap.example.net", "10.0.0.2"));
    assertThat(names.extendedTo("ldap7", List.of("ldap", "ldap2", "10.0.0.2", "ldap7")))
        .containsExactly(
            "ldap7",
            "ldap2",
            "LDAP2.example.org",
            "ldap.example.net",
            "10.0.0.2",
            "ldap7.example.org");
    assertThat(names.extendedTo("payroll.example.com", List.of("ldap2"))).hasSize(5);
    assertThat(names.extendedTo("10.0.0.7", List.of("ldap2"))).hasSize(5);
  }
}
