package dev.ratchet.reconcile.follow;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.controls.ContentSyncInfoIntermediateResponse;
import dev.ratchet.reconcile.follow.SyncSearch.News;
import java.net.InetAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SyncSearchTest {
  private static final String OF_FIRST = "20270109100000.000002Z#000000#001#000000";
  private static final String OF_SECOND = "20270109100000.000001Z#000000#002#000000";

  @Test
  void onlyCookiesUpToEachServersNewestChangeProveThatAllNewsHasCome() throws Exception {
    var config = new InMemoryDirectoryServerConfig("o=h");
    config.setSchema(null);
    config.setListenerConfigs(
        InMemoryListenerConfig.createLDAPConfig("old", InetAddress.getLoopbackAddress(), 0, null));
    try (var old = new InMemoryDirectoryServer(config)) {
      old.add(
          "dn: o=h",
          "objectClass: organization",
          "contextCSN: " + OF_FIRST,
          "contextCSN: " + OF_SECOND);
      old.startListening();
      try (LDAPConnection connection = old.getConnection();
          SyncSearch search = new SyncSearch(connection, "ou=people,o=h")) {
        long start = search.heardAtNanos();
        take(search, News.Alive.class);
        tell(search, OF_FIRST);
        assertThat(search.heardAtNanos()).isEqualTo(start);
        tell(search, OF_SECOND);
        assertThat(search.heardAtNanos() - start).isPositive();
      }
    }
  }

  private static void tell(SyncSearch search, String csn) throws Exception {
    search.intermediateResponseReturned(
        ContentSyncInfoIntermediateResponse.createNewCookieResponse(
            new ASN1OctetString("rid=000,csn=" + csn)));
    take(search, News.Cookie.class);
  }

  private static void take(SyncSearch search, Class<? extends News> kind) throws Exception {
    News news;
    do {
      news = search.next(Duration.ofMillis(100));
    } while (!kind.isInstance(news));
  }
}
