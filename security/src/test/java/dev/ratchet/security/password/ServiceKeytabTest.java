package dev.ratchet.security.password;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ServiceKeytabTest {
  @Test
  void holesAreSkippedAndSha2KeysAreKept() throws IOException {
    byte[] hole = ByteBuffer.allocate(14).putInt(-10).array();
    byte[] file =
        file(hole, key("ldap", "a", 20), hole, key("ldap", "a", 18), key("ldap", "a", 23));
    assertThat(ServiceKeytab.keysIn(file))
        .map(key -> key.getPrincipal() + " " + key.getKeyType() + " " + key.getVersionNumber())
        .containsExactly("ldap/a@R 20 300", "ldap/a@R 18 300");
    assertThat(ServiceKeytab.keysIn(Arrays.copyOf(file, file.length - 5))).isEmpty();
  }

  @Test
  void aStashNeedsAMasterKeyOfAnOlderAesType() throws IOException {
    assertThat(KerberosRealm.ofStash(file(key("K", "M", 20)))).isNull();
    assertThat(KerberosRealm.ofStash(file(key("K", "M", 18))).has("ann@R")).isTrue();
  }

  private static byte[] file(byte[]... records) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes(new byte[] {5, 2});
    Arrays.stream(records).forEach(file::writeBytes);
    return file.toByteArray();
  }

  private static byte[] key(String service, String host, int type) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeInt(0);
    out.writeShort(2);
    out.writeUTF("R");
    out.writeUTF(service);
    out.writeUTF(host);
    out.writeLong(0);
    out.writeByte(300);
    out.writeShort(type);
    out.writeUTF("k".repeat(32));
    out.writeInt(300);
    return ByteBuffer.wrap(bytes.toByteArray()).putInt(bytes.size() - Integer.BYTES).array();
  }
}
