package dev.ratchet.ldap.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.protocol.ModifyDNRequestProtocolOp;
import com.unboundid.ldap.protocol.ModifyRequestProtocolOp;
import com.unboundid.ldap.protocol.ProtocolOp;
import com.unboundid.ldap.sdk.ModifyDNRequest;
import com.unboundid.ldap.sdk.ModifyRequest;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.schema.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FootprintTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          true;  cn=g; add: member|member: uid=a;       uid=a; replace: userPassword|userPassword: x
          true;  cn=g; replace: member|member: cn=other; uid=a; replace: userPassword|userPassword: x
          true;  uid=a; replace: userPassword|userPassword: x; cn=g; add: member|member: uid=a
          true;  uid=a; replace: unicodePwd|unicodePwd: x; uid=a; delete: unicodePwd|unicodePwd: x
          false; cn=g; add: member|member: uid=a;       cn=g;  add: member|member: uid=b
          false; cn=g; add: member|member: uid=a;       uid=a; replace: title|title: x
          """)
  void anUpdateWaitsUntilWhatItLooksUpIsShown(
      boolean waits, String firstDn, String firstChange, String secondDn, String secondChange)
      throws Exception {
    Footprint first = modify(firstDn, firstChange);
    Footprint second = modify(secondDn, secondChange);

    assertThat(first.overlaps(second) && !second.mayFollowStampOf(first)).isEqualTo(waits);
  }

  @Test
  void aUrlStaysInOrderWithTheRenameOfItsBase() throws Exception {
    var request = new ModifyDNRequest("ou=ward", "ou=closed", true);
    Footprint rename = read(new ModifyDNRequestProtocolOp(request));
    Footprint url = modify("cn=g", "add: memberURL|memberURL: ldap:///ou=ward??sub?(sn=*)");

    assertThat(rename.overlaps(url) && !url.mayFollowStampOf(rename)).isTrue();
    assertThat(url.overlaps(rename)).isTrue();
  }

  private static Footprint modify(String dn, String change) throws Exception {
    var request =
        new ModifyRequest(("dn: " + dn + "|changetype: modify|" + change).split("\\|", -1));
    return read(new ModifyRequestProtocolOp(request));
  }

  private static Footprint read(ProtocolOp update) throws Exception {
    byte[] bytes = update.encodeProtocolOp().encode();
    return Footprint.read(
        new LdapRequest(1, new BerReader(bytes), 0, 0, 1 << 20), Schema.initial());
  }
}
