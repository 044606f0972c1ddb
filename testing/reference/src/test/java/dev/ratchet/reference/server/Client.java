package dev.ratchet.reference.server;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPRequest;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.SimpleBindRequest;
import dev.ratchet.reference.model.SignIns;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.model.View;
import java.net.InetSocketAddress;
import java.util.List;

/** One LDAP connection. */
public final class Client implements AutoCloseable {
  public static final Filter ANY = Filter.createPresenceFilter("objectClass");

  public final LDAPConnection connection;

  public Client(InetSocketAddress server) throws LDAPException {
    LDAPConnectionOptions options = new LDAPConnectionOptions();
    options.setUseSynchronousMode(true);
    options.setConnectTimeoutMillis(Server.HANG_MILLIS);
    options.setResponseTimeoutMillis(Server.HANG_MILLIS);
    connection = new LDAPConnection(options, server.getHostString(), server.getPort());
  }

  public static Client administrator(InetSocketAddress server) throws LDAPException {
    Client client = new Client(server);
    client.connection.bind("cn=admin," + Tree.BASE_DN, Founding.ADMIN_PASSWORD);
    return client;
  }

  /** Signed in with a password that the model expects to work. */
  public static Client as(String account, View view, Uuids uuids, Server server)
      throws LDAPException {
    Client client = new Client(server.address());
    String password = new SignIns(view, account).password().orElseThrow();
    String dn = uuids.toProduct(view.tree.dn(account));
    LDAPResult result = client.send(new SimpleBindRequest(dn, password));
    if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
      client.close();
      throw new Mismatch("bind", account + " with " + password + " got " + result);
    }
    return client;
  }

  public LDAPResult send(LDAPRequest request) {
    try {
      return connection.processOperation(request);
    } catch (LDAPException e) {
      return e.toLDAPResult();
    }
  }

  public List<SearchResultEntry> search(String base, Filter filter, String... attributes)
      throws LDAPException {
    return connection.search(base, SearchScope.SUB, filter, attributes).getSearchEntries();
  }

  @Override
  public void close() {
    connection.close();
  }
}
