package dev.ratchet.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import com.unboundid.ldap.listener.interceptor.InMemoryInterceptedAddRequest;
import com.unboundid.ldap.listener.interceptor.InMemoryInterceptedSearchResult;
import com.unboundid.ldap.listener.interceptor.InMemoryInterceptedSimpleBindRequest;
import com.unboundid.ldap.listener.interceptor.InMemoryOperationInterceptor;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchResultListener;
import com.unboundid.ldap.sdk.SearchResultReference;
import com.unboundid.ldap.sdk.SearchScope;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SessionClientTest {
  private static final String BASE = "dc=example";
  private static final Dialer DIALER = new Dialer("cn=admin", "secret");

  private final List<InMemoryDirectoryServer> servers = new ArrayList<>();
  private final List<String> seen = new CopyOnWriteArrayList<>();
  private final List<String> bindTokens = new CopyOnWriteArrayList<>();
  private volatile String failsMidway = "";

  @AfterEach
  void stop() {
    servers.forEach(server -> server.shutDown(true));
  }

  @Test
  void theTokenFollowsTheSessionToAnotherServerAndAnotherClient() throws Exception {
    Servers both = twoServers(ResultCode.SUCCESS);
    try (SessionClient client = new SessionClient(both, DIALER);
        SessionClient heir = new SessionClient(both, DIALER)) {
      assertThat(client.read("cn=nobody," + BASE)).isNull();
      servers.getFirst().shutDown(true);
      assertThat(client.read(BASE)).isNotNull();
      assertThat(new String(client.token(), UTF_8)).isEqualTo("far");
      heir.resume(client.token());
      heir.read(BASE);
    }
    assertThat(seen).containsExactly("near got none", "far got near", "far got far");
  }

  @Test
  void theBindCarriesTheTokenToo() throws Exception {
    try (SessionClient client = new SessionClient(twoServers(ResultCode.SUCCESS), DIALER)) {
      client.resume("handed on".getBytes(UTF_8));
      client.read(BASE);
    }
    assertThat(bindTokens).containsExactly("handed on");
  }

  @Test
  void aListenerGetsNoEntryThatTheTokenDoesNotCover() throws Exception {
    Servers both = twoServers(ResultCode.SUCCESS);
    servers.getFirst().add(device());
    failsMidway = "near";
    List<String> given = new ArrayList<>();
    @SuppressWarnings("serial")
    SearchResultListener listener =
        new SearchResultListener() {
          @Override
          public void searchEntryReturned(SearchResultEntry entry) {
            given.add(entry.getDN());
          }

          @Override
          public void searchReferenceReturned(SearchResultReference reference) {}
        };
    try (SessionClient client = new SessionClient(both, DIALER)) {
      client.search(new SearchRequest(listener, BASE, SearchScope.SUB, "(objectClass=*)"));
    }
    assertThat(given).containsExactly(BASE);
  }

  @Test
  void aRefusedWriteIsSentElsewhere() throws Exception {
    try (SessionClient client = new SessionClient(twoServers(ResultCode.UNAVAILABLE), DIALER)) {
      client.add(device());
    }
    assertThat(servers.getLast().getEntry(device().getDN())).isNotNull();
  }

  @Test
  void anUnconfirmedWriteIsNotSentAgain() throws Exception {
    try (var client = new SessionClient(twoServers(ResultCode.TIME_LIMIT_EXCEEDED), DIALER)) {
      assertThatThrownBy(() -> client.add(device())).isInstanceOf(OutcomeUnknownException.class);
    }
    assertThat(servers.getLast().getEntry(device().getDN())).isNull();
  }

  @Test
  void aWrongPasswordIsNotTriedOnEveryServer() throws Exception {
    Dialer wrong = DIALER.as("cn=admin", "guess");
    try (var client =
        new SessionClient(twoServers(ResultCode.SUCCESS), wrong, Duration.ofDays(1))) {
      assertThatThrownBy(() -> client.read(BASE))
          .isInstanceOfSatisfying(
              LDAPException.class,
              e -> assertThat(e.getResultCode()).isEqualTo(ResultCode.INVALID_CREDENTIALS));
    }
  }

  @Test
  void aWriteThatReachedNoServerIsKnownNotToBeSaved() throws Exception {
    Servers both = twoServers(ResultCode.SUCCESS);
    stop();
    try (SessionClient client = new SessionClient(both, DIALER, Duration.ofMillis(200))) {
      assertThatThrownBy(() -> client.add(device())).isExactlyInstanceOf(LDAPException.class);
    }
  }

  private static Entry device() throws Exception {
    return new Entry("dn: cn=pump," + BASE, "objectClass: device", "cn: pump");
  }

  private Servers twoServers(ResultCode nearAnswersAddsWith) throws Exception {
    return new Servers(
        List.of(serve("near", nearAnswersAddsWith)), List.of(serve("far", ResultCode.SUCCESS)));
  }

  /** A server whose session token is its name. */
  private LDAPURL serve(String name, ResultCode forAdds) throws Exception {
    var config = new InMemoryDirectoryServerConfig(BASE);
    config.addAdditionalBindCredentials(DIALER.bindDn(), DIALER.password());
    config.setListenerConfigs(
        InMemoryListenerConfig.createLDAPConfig(name, InetAddress.getLoopbackAddress(), 0, null));
    config.addInMemoryOperationInterceptor(
        new InMemoryOperationInterceptor() {
          @Override
          public void processSimpleBindRequest(InMemoryInterceptedSimpleBindRequest bind) {
            var control = bind.getRequest().getControl(SessionClient.SESSION_OID);
            if (control != null && control.hasValue()) {
              bindTokens.add(control.getValue().stringValue());
            }
          }

          @Override
          public void processAddRequest(InMemoryInterceptedAddRequest add) throws LDAPException {
            if (!forAdds.equals(ResultCode.SUCCESS)) {
              throw new LDAPException(forAdds);
            }
          }

          @Override
          public void processSearchResult(InMemoryInterceptedSearchResult search) {
            Control got = search.getRequest().getControl(SessionClient.SESSION_OID);
            seen.add(name + " got " + (got.hasValue() ? got.getValue().stringValue() : "none"));
            Control[] next = {new Control(got.getOID(), false, new ASN1OctetString(name))};
            ResultCode code =
                name.equals(failsMidway)
                    ? ResultCode.UNAVAILABLE
                    : search.getResult().getResultCode();
            search.setResult(new LDAPResult(search.getMessageID(), code, null, null, null, next));
          }
        });
    InMemoryDirectoryServer server = new InMemoryDirectoryServer(config);
    servers.add(server);
    server.add("dn: " + BASE, "objectClass: domain", "dc: example");
    server.startListening();
    return Servers.url("ldap://127.0.0.1:" + server.getListenPort());
  }
}
