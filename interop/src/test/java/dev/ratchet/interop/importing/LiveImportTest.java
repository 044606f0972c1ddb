package dev.ratchet.interop.importing;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.util.StaticUtils;
import dev.ratchet.schema.Attr;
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
    assertThat(new LiveImport(Dn.of("o=h"), List.of(policy), List.of()).read(policy)).isNotEmpty();
  }

  @Test
  void anAccountSaysWhenItsPasswordExpires() throws Exception {
    Entry policy = new Entry("dn: cn=p,o=h", "pwdAttribute: userPassword", "pwdMaxAge: 3600");
    LiveImport rules = new LiveImport(Dn.of("o=h"), List.of(policy), List.of());
    String changed =
        "pwdChangedTime: " + StaticUtils.encodeGeneralizedTime(System.currentTimeMillis());
    rules.read(new Entry("dn: uid=a,o=h", "objectClass: account", "userPassword: x", changed));
    assertThat(rules.timeToExpiry().toMinutes()).isBetween(50L, 60L);

    rules.read(new Entry("dn: ou=b,o=h", "objectClass: organizationalUnit"));
    assertThat(rules.timeToExpiry().toDays()).isGreaterThan(365);
  }

  @Test
  void aDisabledAccountIsNoPolicy() throws Exception {
    Entry account = new Entry("dn: uid=a,o=h", "nsAccountLock: true", "nsRoleDN: cn=r,o=h");
    assertThat(LiveImport.POLICIES.matchesEntry(account)).isFalse();
  }

  @Test
  void bookkeepingIsKeptWhereTheClusterHasAnOrdinaryAttributeOfItsName() throws Exception {
    Entry entry = new Entry("dn: cn=a,o=h", "cn: a", "isMemberOf: icu", "etag: 7");
    assertThat(new LiveImport(Dn.of("o=h"), List.of(), List.of("isMemberOf")).read(entry).keySet())
        .map(Attr::name)
        .containsExactly("cn", "isMemberOf");
  }
}
