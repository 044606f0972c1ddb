package dev.ratchet.ldif;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Entry;
import dev.ratchet.schema.Dn;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LiveImportTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "objectClass: pwdPolicy|pwdAttribute: userPassword",
        "objectClass: krbPwdPolicy|krbPwdMaxFailure: 0",
        "objectClass: accountPolicy|accountInactivityLimit: 60",
        "objectClass: nsNestedRoleDefinition|nsRoleDN: cn=other,o=h",
        "objectClass: cosTemplate|nsAccountLock: true"
      })
  void everyKindOfPolicyIsFoundBeforehand(String lines) throws Exception {
    Entry policy = new Entry(("dn: cn=p,o=h|cn: p|" + lines).split("\\|"));
    assertThat(LiveImport.POLICIES.matchesEntry(policy)).isTrue();
    assertThat(new LiveImport(Dn.of("o=h"), List.of(policy)).read(policy)).isNotEmpty();
  }

  @Test
  void aDisabledAccountIsNoPolicy() throws Exception {
    Entry account = new Entry("dn: uid=a,o=h", "nsAccountLock: true", "nsRoleDN: cn=r,o=h");
    assertThat(LiveImport.POLICIES.matchesEntry(account)).isFalse();
  }
}
