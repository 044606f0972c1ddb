package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.EVERYONE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.CRAMMD5BindRequest;
import com.unboundid.ldap.sdk.DeleteRequest;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.PLAINBindRequest;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SimpleBindRequest;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import com.unboundid.ldap.sdk.controls.PermissiveModifyRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadResponseControl;
import com.unboundid.ldap.sdk.controls.PreReadRequestControl;
import com.unboundid.ldap.sdk.controls.PreReadResponseControl;
import com.unboundid.ldap.sdk.controls.SubtreeDeleteRequestControl;
import com.unboundid.ldap.sdk.experimental.DraftBeheraLDAPPasswordPolicy10ErrorType;
import com.unboundid.ldap.sdk.experimental.DraftBeheraLDAPPasswordPolicy10RequestControl;
import com.unboundid.ldap.sdk.experimental.DraftBeheraLDAPPasswordPolicy10ResponseControl;
import com.unboundid.ldap.sdk.extensions.PasswordModifyExtendedRequest;
import com.unboundid.ldap.sdk.extensions.PasswordModifyExtendedResult;
import com.unboundid.ldap.sdk.extensions.WhoAmIExtendedRequest;
import com.unboundid.ldap.sdk.extensions.WhoAmIExtendedResult;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UpdateTest extends OneClinic {

  @Test
  void addsRenamesAndDeletesATree() throws Exception {
    admin.add("dn: ou=ward," + BASE, "objectClass: organizationalUnit", "ou: ward");
    admin.add("dn: cn=pump,ou=ward," + BASE, "objectClass: device", "cn: pump");
    admin.modifyDN("ou=ward," + BASE, "ou=icu", true, PEOPLE);
    assertThat(admin.getEntry("cn=pump,ou=icu," + PEOPLE)).isNotNull();
    DeleteRequest delete = new DeleteRequest("ou=icu," + PEOPLE);
    refused(ResultCode.NOT_ALLOWED_ON_NONLEAF, () -> admin.delete(delete));
    delete.addControl(new SubtreeDeleteRequestControl(true));
    admin.delete(delete);
    assertThat(refused(ResultCode.NO_SUCH_OBJECT, () -> admin.delete(delete)).getMatchedDN())
        .isEqualTo(PEOPLE);
  }

  @Test
  void aPreReadHasTheMembersBeforeItsWrite() throws Exception {
    String group = "cn=before," + PEOPLE;
    admin.add("dn: " + group, "objectClass: groupOfNames", "cn: before", "member: " + user(1));
    ModifyRequest request =
        new ModifyRequest(group, new Modification(ModificationType.ADD, "member", user(2)));
    request.setControls(new PreReadRequestControl("member"));
    assertThat(PreReadResponseControl.get(admin.modify(request)).getEntry().getAttributes())
        .containsExactly(new Attribute("member", user(1)));
  }

  @Test
  void incrementsUnderAnAssertionAndReadsBothSides() throws Exception {
    ModifyRequest request =
        new ModifyRequest(user(1), new Modification(ModificationType.INCREMENT, "gidNumber", "5"));
    request.setControls(
        new AssertionRequestControl("(gidNumber=100)"),
        new PreReadRequestControl("gidNumber"),
        new PostReadRequestControl("gidNumber"));
    LDAPResult result = admin.modify(request);
    assertThat(PreReadResponseControl.get(result).getEntry().getAttributes())
        .containsExactly(new Attribute("gidNumber", "100"));
    assertThat(PostReadResponseControl.get(result).getEntry().getAttributes())
        .containsExactly(new Attribute("gidNumber", "105"));
    refused(ResultCode.ASSERTION_FAILED, () -> admin.modify(request));
  }

  @Test
  void permissiveModifyIgnoresAValueThatIsThere() throws Exception {
    ModifyRequest request =
        new ModifyRequest(EVERYONE, new Modification(ModificationType.ADD, "member", user(2)));
    refused(ResultCode.ATTRIBUTE_OR_VALUE_EXISTS, () -> admin.modify(request));
    request.addControl(new PermissiveModifyRequestControl(true));
    assertThat(admin.modify(request).getResultCode()).isEqualTo(ResultCode.SUCCESS);
  }

  @Test
  void storesAndReturnsALargePhoto() throws Exception {
    byte[] photo = new byte[3 << 20];
    new Random(1).nextBytes(photo);
    admin.modify(user(3), new Modification(ModificationType.REPLACE, "jpegPhoto", photo));
    assertThat(admin.getEntry(user(3)).getAttributeValueBytes("jpegPhoto")).isEqualTo(photo);
  }

  @Test
  void aFailedBindLeavesTheConnectionAnonymous() throws Exception {
    try (LDAPConnection client = clinic.as(4)) {
      assertThat(whoAmI(client)).isEqualTo("dn:" + user(4));
      refused(ResultCode.INVALID_CREDENTIALS, () -> client.bind(user(4), "wrong"));
      assertThat(whoAmI(client)).isEmpty();
      refused(ResultCode.UNWILLING_TO_PERFORM, () -> client.bind(user(4), ""));
      client.bind(user(4), "secret-4");
      refused(
          ResultCode.AUTH_METHOD_NOT_SUPPORTED,
          () -> client.bind(new CRAMMD5BindRequest("u:u4", "secret-4")));
      assertThat(whoAmI(client)).isEmpty();
      client.bind(user(4), "secret-4");
      refused(
          ResultCode.INVALID_CREDENTIALS, () -> client.bind(new PLAINBindRequest("u:u4", "wrong")));
      assertThat(whoAmI(client)).isEmpty();
    }
  }

  @Test
  void changesAndGeneratesPasswords() throws Exception {
    try (LDAPConnection client = clinic.as(5)) {
      var change = new PasswordModifyExtendedRequest("secret-5", "a better secret");
      assertThat(client.processExtendedOperation(change).getResultCode())
          .isEqualTo(ResultCode.SUCCESS);
      client.bind(user(5), "a better secret");
      var reset =
          (PasswordModifyExtendedResult)
              admin.processExtendedOperation(
                  new PasswordModifyExtendedRequest(user(5), (String) null, null));
      assertThat(client.bind(user(5), reset.getGeneratedPassword()).getResultCode())
          .isEqualTo(ResultCode.SUCCESS);
    }
  }

  @Test
  void thePolicyControlSaysThatAPasswordMustBeChanged() throws Exception {
    admin.modify(user(6), new Modification(ModificationType.REPLACE, "pwdReset", "TRUE"));
    try (LDAPConnection client = clinic.anonymous()) {
      var result =
          client.bind(
              new SimpleBindRequest(
                  user(6), "secret-6", new DraftBeheraLDAPPasswordPolicy10RequestControl()));
      assertThat(DraftBeheraLDAPPasswordPolicy10ResponseControl.get(result).getErrorType())
          .isEqualTo(DraftBeheraLDAPPasswordPolicy10ErrorType.CHANGE_AFTER_RESET);
      refused(ResultCode.INSUFFICIENT_ACCESS_RIGHTS, () -> client.getEntry(user(6)));
      client.processExtendedOperation(
          new PasswordModifyExtendedRequest("secret-6", "a better secret"));
      assertThat(client.getEntry(user(6))).isNotNull();
    }
  }

  @Test
  void anUnknownExtendedOperationIsAProtocolError() {
    refused(ResultCode.PROTOCOL_ERROR, () -> admin.processExtendedOperation("1.2.3"));
  }

  private static String whoAmI(LDAPConnection client) throws LDAPException {
    return ((WhoAmIExtendedResult) client.processExtendedOperation(new WhoAmIExtendedRequest()))
        .getAuthorizationID();
  }
}
