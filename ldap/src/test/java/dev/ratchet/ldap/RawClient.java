package dev.ratchet.ldap;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1StreamReader;
import com.unboundid.ldap.protocol.BindRequestProtocolOp;
import com.unboundid.ldap.protocol.ExtendedResponseProtocolOp;
import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.protocol.ProtocolOp;
import com.unboundid.ldap.protocol.SearchRequestProtocolOp;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;

/** A client that sends exactly the bytes it is given, and reads only when told to. */
final class RawClient implements AutoCloseable {
  final Socket socket = new Socket();
  private final ASN1StreamReader in;

  RawClient(int port) throws IOException {
    socket.setReceiveBufferSize(32 << 10);
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    in = new ASN1StreamReader(socket.getInputStream());
  }

  static ProtocolOp search(String base, String filter, String... attributes) throws LDAPException {
    return new SearchRequestProtocolOp(
        new SearchRequest(base, SearchScope.SUB, filter, attributes));
  }

  RawClient bind(String dn, String password) throws Exception {
    send(new LDAPMessage(1, new BindRequestProtocolOp(dn, password)));
    assertThat(read().getBindResponseProtocolOp().getResultCode()).isZero();
    return this;
  }

  /** Sends them in one write. */
  void send(LDAPMessage... messages) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (LDAPMessage message : messages) {
      bytes.writeBytes(message.encode().encode());
    }
    send(bytes.toByteArray());
  }

  void send(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Null once the server has closed the connection. */
  LDAPMessage read() throws LDAPException {
    return LDAPMessage.readFrom(in, false);
  }

  void expectNotice(ResultCode code, String reason) throws LDAPException {
    LDAPMessage message = read();
    assertThat(message.getMessageID()).isZero();
    ExtendedResponseProtocolOp notice = message.getExtendedResponseProtocolOp();
    assertThat(notice.getResponseOID()).isEqualTo("1.3.6.1.4.1.1466.20036");
    assertThat(notice.getResultCode()).isEqualTo(code.intValue());
    assertThat(notice.getDiagnosticMessage()).contains(reason);
    assertThat(read()).isNull();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
