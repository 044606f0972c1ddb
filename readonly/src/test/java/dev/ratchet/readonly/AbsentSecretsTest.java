package dev.ratchet.readonly;

import static dev.ratchet.readonly.Hospital.dn;
import static dev.ratchet.readonly.Hospital.onceTaken;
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
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
