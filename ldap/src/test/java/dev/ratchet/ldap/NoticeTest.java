package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.user;
import static dev.ratchet.ldap.Expect.eventually;
import static dev.ratchet.ldap.RawClient.replace;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.protocol.ExtendedRequestProtocolOp;
import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.util.ByteStringBuffer;
import dev.ratchet.ldap.message.Extensions;
import dev.ratchet.schema.Dn;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A notice of disconnection never says that nothing was written while an update is under way. */
class NoticeTest {
  @AutoClose Clinic clinic;
  @AutoClose RawClient client;

  @BeforeEach
  void holdAnUpdate(@TempDir Path home) throws Exception {
    clinic = new Clinic(home);
    client = clinic.rawAdmin();
    clinic.replica.writeGate.acquire();
    client.pipeline(List.of(replace(user(1), "title", "saved")));
    eventually(() -> clinic.replica.submitted.get() == 1);
  }

  @Test
  void aRequestOverTheLimitEndsTheConnectionAfterTheUpdatesAnswer() throws Exception {
    try {
      ByteStringBuffer bytes = new ByteStringBuffer();
      bytes.append(
          new LDAPMessage(3, new ExtendedRequestProtocolOp(Extensions.WHO_AM_I, null))
              .encode()
              .encode());
      client.send(bytes.append(HexFormat.of().parseHex("308410000000")).toByteArray());
      // Its answer shows that the server has read what it was sent with.
      assertThat(client.read().getMessageID()).isEqualTo(3);
    } finally {
      clinic.replica.writeGate.release();
    }

    assertThat(client.resultCodes(1)).containsExactly(0);
    client.expectNotice(ResultCode.ADMIN_LIMIT_EXCEEDED, "over the limit");
  }

  @Test
  void aNoticeThatCannotWaitLeavesTheOutcomeOpen() throws Exception {
    try {
      client.send("GET / HTTP/1.1\r\n".getBytes(UTF_8));
      client.expectNotice(ResultCode.TIME_LIMIT_EXCEEDED, "not an LDAP message");
    } finally {
      clinic.replica.writeGate.release();
    }
  }

  @Test
  void soItDoesWhileASuccessIsHeldBehindARefusal() throws Exception {
    clinic.replica.writeGate.release();
    assertThat(client.resultCodes(1)).containsExactly(0);
    clinic.replica.commonUsn = 0;
    clinic.replica.holdsCommon = true;
    client.pipeline(List.of(replace("uid=nobody," + Clinic.PEOPLE, "title", "refused")));
    eventually(() -> !clinic.replica.waiters.isEmpty());
    clinic.replica.commonUsn = Long.MAX_VALUE;
    client.pipeline(List.of(replace(user(2), "title", "saved")));
    eventually(() -> clinic.directory.get(Dn.of(user(2))).version("title") > 0);
    clinic.letEveryThreadRead();

    client.send("GET / HTTP/1.1\r\n".getBytes(UTF_8));
    client.expectNotice(ResultCode.TIME_LIMIT_EXCEEDED, "not an LDAP message");
  }
}
