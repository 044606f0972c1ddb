package dev.ratchet.client;

import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SimpleBindRequest;
import com.unboundid.ldap.sdk.extensions.StartTLSExtendedRequest;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import com.unboundid.util.ssl.PEMFileTrustManager;
import com.unboundid.util.ssl.SSLUtil;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * How to open a connection and bind on it.
 *
 * @param caFile PEM certificates to trust, or null for the JVM's own
 * @param startTls whether {@code ldap://} connections switch to TLS; {@code ldaps://} always has it
 * @param timeout how long a silent server is waited for
 */
public record Dialer(
    String bindDn, String password, @Nullable Path caFile, boolean startTls, Duration timeout) {
  public Dialer(String bindDn, String password) {
    this(bindDn, password, null, false, Duration.ofSeconds(5));
  }

  public static boolean isLdaps(LDAPURL url) {
    return url.getScheme().equals("ldaps");
  }

  public Dialer as(String otherDn, String otherPassword) {
    return new Dialer(otherDn, otherPassword, caFile, startTls, timeout);
  }

  public Dialer waiting(Duration otherTimeout) {
    return new Dialer(bindDn, password, caFile, startTls, otherTimeout);
  }

  public LDAPConnection connect(LDAPURL url) throws LDAPException {
    return connectWith(url);
  }

  LDAPConnection connectWith(LDAPURL url, Control... ofBind) throws LDAPException {
    LDAPConnectionOptions options = new LDAPConnectionOptions();
    options.setConnectTimeoutMillis((int) timeout.toMillis());
    options.setResponseTimeoutMillis(timeout.toMillis());
    options.setExtendedOperationResponseTimeoutMillis(
        StartTLSExtendedRequest.STARTTLS_REQUEST_OID, timeout.toMillis());
    options.setMaxMessageSize(0);
    options.setSSLSocketVerifier(new HostNameSSLSocketVerifier(true));
    SocketFactory sockets = isLdaps(url) ? tls() : SocketFactory.getDefault();
    LDAPConnection connection = new LDAPConnection(sockets, options, url.getHost(), url.getPort());
    try {
      if (startTls && !isLdaps(url)) {
        var result = connection.processExtendedOperation(new StartTLSExtendedRequest(tls()));
        if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
          throw new LDAPException(result);
        }
      }
      connection.bind(new SimpleBindRequest(bindDn, password, ofBind));
      return connection;
    } catch (LDAPException e) {
      connection.close();
      throw e;
    }
  }

  @Override
  public String toString() {
    return "Dialer[" + bindDn + "]";
  }

  private SSLSocketFactory tls() throws LDAPException {
    try {
      SSLUtil ssl =
          caFile == null ? new SSLUtil() : new SSLUtil(new PEMFileTrustManager(caFile.toFile()));
      return ssl.createSSLSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new LDAPException(ResultCode.PARAM_ERROR, e.getMessage(), e);
    }
  }
}
