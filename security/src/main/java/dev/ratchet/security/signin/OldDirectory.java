package dev.ratchet.security.signin;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.ExtendedResult;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import com.unboundid.util.ssl.SSLUtil;
import dev.ratchet.schema.BinaryIds;
import dev.ratchet.security.policy.CertificateRule;
import dev.ratchet.state.change.EntryId;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * A server of the directory that this one replaces.
 *
 * @param authority the certificates that vouch for it, or null for Java's own
 */
public record OldDirectory(String url, byte @Nullable [] authority) {
  /** See {@link EntryId#isFromElsewhere}. */
  public static boolean gave(dev.ratchet.directory.entry.Entry entry) {
    return EntryId.isFromElsewhere(entry.id(), entry.uuid());
  }

  /** The entryUUID that the old server's entry has here, or null if it does not say. */
  public static @Nullable UUID uuidOf(Entry old) {
    return Stream.of("entryUUID", "objectGUID", "nsUniqueId")
        .flatMap(name -> Stream.ofNullable(old.getAttributeValueBytes(name)))
        .findFirst()
        .map(BinaryIds::anyUuid)
        .orElse(null);
  }

  /** An ldap:// URL is used with StartTLS, unless it names this machine. */
  public LDAPConnection connect(Duration answerLimit) throws IOException, LDAPException {
    LDAPURL parsed = new LDAPURL(url);
    LDAPConnectionOptions options = new LDAPConnectionOptions();
    options.setSSLSocketVerifier(new HostNameSSLSocketVerifier(true));
    options.setResponseTimeoutMillis(answerLimit.toMillis());
    options.setConnectTimeoutMillis(
        (int) Math.min(answerLimit.toMillis(), options.getConnectTimeoutMillis()));
    options.setMaxMessageSize(0);
    boolean ldaps = parsed.getScheme().equals("ldaps");
    LDAPConnection connection =
        new LDAPConnection(ldaps ? tls() : null, options, parsed.getHost(), parsed.getPort());
    try {
      if (!ldaps && !connection.getConnectedInetAddress().isLoopbackAddress()) {
        ExtendedResult result =
            connection.processExtendedOperation(new StartTLSExtendedRequest(tls()));
        if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
          throw new LDAPException(result);
        }
      }
      return connection;
    } catch (IOException | LDAPException e) {
      connection.close();
      throw e;
    }
  }

  private SSLSocketFactory tls() throws IOException {
    try {
      KeyStore trusted = null;
      if (authority != null) {
        trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null);
        for (Certificate certificate : CertificateRule.certificatesIn(authority)) {
          trusted.setCertificateEntry(Integer.toString(trusted.size()), certificate);
        }
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(trusted);
      return new SSLUtil(trust.getTrustManagers()).createSSLSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot set up TLS: " + e.getMessage(), e);
    }
  }
}
