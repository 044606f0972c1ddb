package dev.ratchet.ldap;

import static com.unboundid.ldap.sdk.ModificationType.REPLACE;
import static dev.ratchet.ldap.Clinic.ANY_PORT;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.asn1.ASN1StreamReader;
import com.unboundid.ldap.protocol.AddRequestProtocolOp;
import com.unboundid.ldap.protocol.BindRequestProtocolOp;
import com.unboundid.ldap.protocol.CompareRequestProtocolOp;
import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.protocol.ModifyDNRequestProtocolOp;
import com.unboundid.ldap.protocol.ModifyRequestProtocolOp;
import com.unboundid.ldap.protocol.ProtocolOp;
import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.settings.Balancers;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ProxyProtocolTest {
  private static final String BALANCER = "127.0.9.2";
  private static final String VERSION_2 = "0d0a0d0a000d0a515549540a";
  private static final String FROM_AFAR = "c0000207" + "7f000001" + "c3500185";

  @AutoClose private Clinic clinic;

  @BeforeAll
  void start(@TempDir Path home) throws Exception {
    Balancers balancers = new Balancers(List.of("::1", "127.0.9.0/24"));
    clinic =
        new Clinic(home, new LdapSettings(ANY_PORT, null, null, 2, Limits.DEFAULTS, balancers));
  }

  @Test
  void aPasswordInTheClearIsJudgedByWhereTheClientIs() throws Exception {
    assertThat(signIn(BALANCER, text("127.0.0.1"))).contains(ResultCode.SUCCESS);
    assertThat(signIn(BALANCER, text("192.0.2.7"))).contains(ResultCode.CONFIDENTIALITY_REQUIRED);
    assertThat(signIn(BALANCER, binary("2111000c" + FROM_AFAR)))
        .contains(ResultCode.CONFIDENTIALITY_REQUIRED);
  }

  @Test
  void noRequestMayCarryASecretWhereABindMayNot() throws Exception {
    String user = Clinic.user(1);
    for (String type : List.of("userPassword", "unicodePwd", "oathSecret;x-old", "description")) {
      for (ProtocolOp request :
          List.of(
              new AddRequestProtocolOp("cn=new," + user, List.of(new Attribute(type, "value"))),
              new ModifyRequestProtocolOp(
                  user,
                  List.of(
                      new Modification(REPLACE, "sn", "Lee"),
                      new Modification(REPLACE, type, "value"))),
              new ModifyDNRequestProtocolOp(
                  user, Attribute.getBaseName(type) + "=value", false, null),
              new CompareRequestProtocolOp(user, type, new ASN1OctetString("value")))) {
        assertThat(fromAfar(request).equals(ResultCode.CONFIDENTIALITY_REQUIRED))
            .as("%s", request)
            .isEqualTo(!type.equals("description"));
      }
    }
    assertThat(
            fromAfar(
                new ModifyRequestProtocolOp(
                    user, List.of(new Modification(REPLACE, "userPassword")))))
        .isEqualTo(ResultCode.STRONG_AUTH_REQUIRED);
  }

  private ResultCode fromAfar(ProtocolOp request) throws Exception {
    return answer(BALANCER, text("192.0.2.7"), request).orElseThrow();
  }

  @Test
  void aBalancerOnThisHostMayEndTls() throws Exception {
    assertThat(signIn(BALANCER, binary("21110014" + FROM_AFAR + "2000050100000000")))
        .contains(ResultCode.SUCCESS);
  }

  @Test
  void aHealthCheckNamesNoClient() throws Exception {
    assertThat(signIn(BALANCER, binary("20000000"))).contains(ResultCode.SUCCESS);
  }

  @Test
  void aBalancerMustSendAValidHeader() throws Exception {
    assertThat(signIn(BALANCER, new byte[0])).isEmpty();
    assertThat(signIn(BALANCER, text("ldap.example"))).isEmpty();
  }

  @Test
  void nobodyElseMaySendOne() throws Exception {
    assertThat(signIn("127.0.0.1", new byte[0])).contains(ResultCode.SUCCESS);
    assertThat(signIn("127.0.0.1", text("127.0.0.1"))).isEmpty();
  }

  private static byte[] text(String client) {
    return ("PROXY TCP4 " + client + " 127.0.0.1 50000 389\r\n").getBytes(US_ASCII);
  }

  private static byte[] binary(String rest) {
    return HexFormat.of().parseHex(VERSION_2 + rest);
  }

  private Optional<ResultCode> signIn(String from, byte[] header) throws Exception {
    return answer(from, header, new BindRequestProtocolOp(Clinic.ADMIN, Clinic.ADMIN_PASSWORD));
  }

  /** Sends the header and a request together. Empty if the server ends the connection instead. */
  private Optional<ResultCode> answer(String from, byte[] header, ProtocolOp op) throws Exception {
    var request = new ByteArrayOutputStream();
    request.write(header);
    new LDAPMessage(1, op).encode().writeTo(request);
    try (Socket socket =
        new Socket(ANY_PORT.getAddress(), clinic.port(), InetAddress.ofLiteral(from), 0)) {
      socket.setSoTimeout(60_000);
      request.writeTo(socket.getOutputStream());
      return Optional.ofNullable(
              LDAPMessage.readLDAPResponseFrom(
                  new ASN1StreamReader(socket.getInputStream()), false))
          .filter(answer -> answer.getMessageID() == 1)
          .map(answer -> ((LDAPResult) answer).getResultCode());
    }
  }
}
