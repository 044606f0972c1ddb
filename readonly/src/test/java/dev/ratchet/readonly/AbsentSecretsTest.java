package dev.ratchet.readonly;

import static dev.ratchet.readonly.Hospital.dn;
import static dev.ratchet.readonly.Hospital.onceTaken;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.PostReadRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadResponseControl;
import com.unboundid.ldap.sdk.controls.PreReadRequestControl;
import com.unboundid.ldap.sdk.controls.PreReadResponseControl;
import com.unboundid.ldap.sdk.controls.ProxiedAuthorizationV2RequestControl;
import dev.ratchet.readonly.Hospital.Machine;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.Account;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No answer brings a read-only server a secret, and the lack of one lets nobody in. */
final class AbsentSecretsTest {
  @TempDir static Path folder;
  @AutoClose static Hospital hospital;
  static Machine clinic;

  @BeforeAll
  static void found() throws Exception {
    hospital = new Hospital(folder, "hub", "hub");
    hospital.addPeople("ann", "bob");
    clinic = hospital.addClinic("clinic", List.of());
  }

  @Test
  void theReadControlsOfAWriteShowNoSecretEvenToAnAdministrator() throws Exception {
    var write =
        new ModifyRequest(dn("ann"), new Modification(ModificationType.REPLACE, "sn", "Lee"));
    write.setControls(
        new PreReadRequestControl("*"), new PostReadRequestControl("sn", "userPassword"));
    List<LDAPResult> answers = new ArrayList<>();
    try (LDAPConnection admin = clinic.connectAs("admin")) {
      onceTaken(() -> {
        answers.add(admin.modify(write));
        return answers.getLast();
      });
    }
    assertThat(
            List.of(
                PreReadResponseControl.get(answers.getLast()).getEntry(),
                PostReadResponseControl.get(answers.getLast()).getEntry()))
        .allMatch(entry -> entry.hasAttribute("sn") && !entry.hasAttribute("userPassword"));
  }

  @Test
  void nobodyActsForAnAccountWhoseSecondFactorShowsOnlyInASecret() throws Exception {
    String seed = "ds-auth-totp-shared-secret";
    hospital.modify(
        "cn=schema", "add", "attributeTypes", "( 1.2.3.4 NAME '" + seed + "' SUP description )");
    hospital.modify(dn("bob"), "add", seed, "JBSWY3DP");
    clinic.catchUp();
    assertThat(searchFor("ann")).isEqualTo(ResultCode.SUCCESS);
    assertThat(searchFor("bob")).isEqualTo(ResultCode.AUTHORIZATION_DENIED);
    assertThat(clinic.read("admin", "bob").hasAttribute(seed)).isFalse();

    hospital.modify(dn("bob"), "delete", seed, "JBSWY3DP");
    clinic.catchUp();
    assertThat(searchFor("bob")).isEqualTo(ResultCode.SUCCESS);
  }

  @ParameterizedTest
  @CsvSource({"replace,false", "add,false", "delete,false", "replace,true", "delete,true"})
  void nobodyActsForAnAccountWhosePasswordIsLockedOrDeleted(String verb, boolean seeded)
      throws Exception {
    String name = verb + "-" + seeded;
    String hash = "{SHA256}" + Hospital.hash(name);
    hospital.addPeople(name);
    if (!verb.equals("replace")) {
      hospital.modify(dn(name), "delete", "userPassword", hash);
    }
    if (!verb.equals("delete")) {
      hospital.modify(dn(name), verb, "userPassword", "!" + hash);
    }
    if (seeded) {
      clinic.stop();
      clinic.restore(Files.createDirectory(folder.resolve(name)));
      clinic.start();
      clinic.awaitState(FollowerState.SERVING);
    }
    clinic.catchUp();
    assertThat(searchFor(name)).isEqualTo(ResultCode.AUTHORIZATION_DENIED);
    assertThat(clinic.read("admin", name).hasAttribute("userPassword")).isFalse();
    assertThat(clinic.everything()).doesNotContain(Hospital.hash(name));
    clinic.cutOff();
    byte[] mark = Account.passwords(clinic.directory().get(Dn.of(dn(name)))).getFirst();
    assertThat(clinic.bindOnce(name, new String(mark, UTF_8)))
        .isEqualTo(ResultCode.INVALID_CREDENTIALS);
    clinic.block(List.of());
    clinic.awaitState(FollowerState.SERVING);

    hospital.modify(dn(name), "replace", "userPassword", hash);
    clinic.catchUp();
    assertThat(searchFor(name)).isEqualTo(ResultCode.SUCCESS);
  }

  private static ResultCode searchFor(String name) throws Exception {
    var search = new SearchRequest(Hospital.BASE, SearchScope.BASE, "(objectClass=*)");
    search.addControl(new ProxiedAuthorizationV2RequestControl("dn:" + dn(name)));
    try (LDAPConnection admin = clinic.connectAs("admin")) {
      return onceTaken(() -> admin.search(search));
    }
  }

  @Test
  void aSearchForAccountsWithoutAPasswordFindsNobodyWhoHasOne() throws Exception {
    try (LDAPConnection admin = clinic.connectAs("admin")) {
      assertThat(admin.searchForEntry(dn("ann"), SearchScope.BASE, "(!(userPassword=*))")).isNull();
    }
  }
}
