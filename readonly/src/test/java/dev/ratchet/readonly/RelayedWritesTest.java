package dev.ratchet.readonly;

import static dev.ratchet.readonly.Hospital.dn;
import static dev.ratchet.readonly.Hospital.onceTaken;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadResponseControl;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.model.SessionToken;
import dev.ratchet.readonly.Hospital.Machine;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that a read-only server passes on keeps its date, and the meaning of its assertion. */
final class RelayedWritesTest {
  @TempDir static Path folder;
  @AutoClose static Hospital hospital;
  static Machine clinic;

  @BeforeAll
  static void found() throws Exception {
    hospital = new Hospital(folder, "hub", "hub");
    hospital.addPeople("ann", "bob");
    hospital.addGroup("staff", "ann");
    clinic = hospital.addClinic("clinic", List.of("staff"));
  }

  @ParameterizedTest
  @CsvSource({"ann,uSNChanged", "staff,modifyTimestamp"})
  void anAssertionOnThisServersValueHoldsUntilTheEntryChanges(String name, String attribute)
      throws Exception {
    hospital.modify(dn(name), "replace", "description", "before");
    clinic.catchUp();
    try (LDAPConnection client = clinic.connectAs("admin")) {
      String read = client.getEntry(dn(name), attribute).getAttributeValue(attribute);
      ModifyRequest write = describe(name, "after");
      write.addControl(new AssertionRequestControl("(" + attribute + "=" + read + ")"));

      assertThat(onceTaken(() -> client.modify(write))).isEqualTo(ResultCode.SUCCESS);
      assertThat(onceTaken(() -> client.modify(write))).isEqualTo(ResultCode.ASSERTION_FAILED);
    }
  }

  /** Only one of the sources is the owner. */
  @ParameterizedTest
  @ValueSource(strings = {"ann", "staff"})
  void postReadGivesThisServersNumberWhicheverServerIsTheSource(String name) throws Exception {
    for (Machine other : hospital.full) {
      clinic.block(List.of(other));
      Hospital.eventually(() -> assertThat(clinic.source()).isNotEqualTo(other));
      clinic.catchUp();
      try (LDAPConnection client = clinic.connectAs("admin")) {
        ModifyRequest write = describe(name, "numbered");
        write.setControls(
            new AssertionRequestControl("(objectClass=*)"),
            new PostReadRequestControl("uSNChanged"));
        LDAPResult[] result = new LDAPResult[1];
        assertThat(onceTaken(() -> result[0] = client.modify(write))).isEqualTo(ResultCode.SUCCESS);

        assertThat(PostReadResponseControl.get(result[0]).getEntry().getAttribute("uSNChanged"))
            .isEqualTo(client.getEntry(dn(name), "uSNChanged").getAttribute("uSNChanged"));
      }
    }
    clinic.block(List.of());
  }

  @Test
  void postReadGivesThisServersDateOfAGroup() throws Exception {
    for (Machine other : hospital.full) {
      clinic.block(List.of(other));
      Hospital.eventually(() -> assertThat(clinic.source()).isNotEqualTo(other));
      clinic.catchUp();
      try (LDAPConnection client = clinic.connectAs("admin")) {
        String[] dates = {"modifyTimestamp", "whenChanged"};
        ModifyRequest write = describe("staff", "dated");
        write.setControls(
            new AssertionRequestControl("(objectClass=*)"), new PostReadRequestControl(dates));
        LDAPResult[] result = new LDAPResult[1];
        assertThat(onceTaken(() -> result[0] = client.modify(write))).isEqualTo(ResultCode.SUCCESS);

        assertThat(PostReadResponseControl.get(result[0]).getEntry().getAttributes())
            .containsExactlyInAnyOrderElementsOf(
                client.getEntry(dn("staff"), dates).getAttributes());
      }
    }
    clinic.block(List.of());
  }

  /** Another server's value would pass it. Only one of the sources is the owner. */
  @Test
  void aFalseOneFailsWhicheverServerIsTheSource() throws Exception {

    for (Machine other : hospital.full) {
      clinic.block(List.of(other));
      Hospital.eventually(() -> assertThat(clinic.source()).isNotEqualTo(other));
      hospital.modify(dn("staff"), "replace", "description", "before");
      clinic.catchUp();
      try (LDAPConnection client = clinic.connectAs("admin")) {
        var read = client.getEntry(dn("staff"), "modifyTimestamp", "uSNChanged");
        ModifyRequest write = describe("staff", "never");
        write.addControl(
            new AssertionRequestControl(
                "(!(&(modifyTimestamp=%s)(uSNChanged=%s)))"
                    .formatted(
                        read.getAttributeValue("modifyTimestamp"),
                        read.getAttributeValue("uSNChanged"))));
        assertThat(onceTaken(() -> client.modify(write))).isEqualTo(ResultCode.ASSERTION_FAILED);
      }
    }
    clinic.block(List.of());
  }

  @Test
  void aWriteThatWaitsHereUndoesNoNewerOne() throws Exception {
    clinic.catchUp();
    try (LDAPConnection client = clinic.connectAs("admin")) {
      SearchRequest read = new SearchRequest(dn("bob"), SearchScope.BASE, "(&)");
      read.addControl(new Control(RequestControl.SESSION.oid));
      SessionToken now =
          SessionToken.decode(
              client
                  .search(read)
                  .getResponseControl(RequestControl.SESSION.oid)
                  .getValue()
                  .getValue());
      byte[] next = new SessionToken(now.run(), now.usn() + 8, now.serverHash()).encode();
      ModifyRequest older = describe("bob", "older");
      older.addControl(new Control(RequestControl.SESSION.oid, true, new ASN1OctetString(next)));

      var answer = client.asyncModify(older, null);
      Thread.sleep(500);
      hospital.modify(dn("bob"), "replace", "description", "newer");
      for (int i = 0; i < 8; i++) {
        hospital.modify(dn("bob"), "replace", "title", "" + i);
      }
      var _ = answer.get();
    }
    assertThat(hospital.hub().read("admin", "bob").getAttributeValue("description"))
        .isEqualTo("newer");
  }

  private static ModifyRequest describe(String name, String text) {
    return new ModifyRequest(
        dn(name), new Modification(ModificationType.REPLACE, "description", text));
  }
}
