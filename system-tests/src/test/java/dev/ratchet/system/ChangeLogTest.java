package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.lab.Disks;
import dev.ratchet.lab.LabServer;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.tirasa.connid.bundles.ldap.LdapConfiguration;
import net.tirasa.connid.bundles.ldap.LdapConnector;
import org.identityconnectors.common.security.GuardedString;
import org.identityconnectors.framework.common.objects.ObjectClass;
import org.identityconnectors.framework.common.objects.OperationOptions;
import org.identityconnectors.framework.common.objects.OperationOptionsBuilder;
import org.identityconnectors.framework.common.objects.SyncDeltaType;
import org.identityconnectors.framework.common.objects.SyncToken;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Apache Syncope's connector, set up by the manual's recipe, behind a real HAProxy. */
class ChangeLogTest {
  private static final String ACCOUNT = "cn=syncope," + BASE;
  private static final String PASSWORD = "a long walk to the ward";
  private static final List<String> SERVERS = List.of("s0", "s1", "s2", "s3");
  private static final OperationOptions OPTIONS =
      new OperationOptionsBuilder().setAttributesToGet("sn").build();

  @TempDir Path scratch;
  @AutoClose Cluster cluster;
  @AutoClose Haproxy balancer;

  /** By the connector's ID, each account's name and sn. */
  private final Map<String, String> copy = new HashMap<>();

  private final Properties recipe = new Properties();
  private SyncToken token;

  @Test
  void aConnectorMissesNothingThroughARevertAndStopsAfterAWholeRestore() throws Exception {
    recipe.load(new StringReader(Manual.recipe("connector.properties")));
    cluster = Cluster.up("--servers", SERVERS.size(), "--set", "balancers=" + Haproxy.ADDRESS);
    balancer = new Haproxy(cluster.lab(), true);
    write(
        "s0",
        """
        dn: %s
        objectClass: person
        sn: syncope
        userPassword: %s

        dn: cn=connectors,cn=config
        objectClass: ratchetAccessRule
        ratchetRole: reader
        member: %1$s
        """
            .formatted(ACCOUNT, PASSWORD));
    withConnector(connector -> token = connector.getLatestSyncToken(ObjectClass.ACCOUNT));
    write("s1", add("ann") + add("bob") + add("cat"));
    syncAndCompare(3);
    Path backup = scratch.resolve("early.backup");
    cluster.ratchet("backup", backup, "--server", "s0").ok();
    cluster.lab("snapshot", "s0", "early").ok();

    write("s0", edit("ann", "delete") + edit("bob", "modrdn\nnewrdn: uid=rob\ndeleteoldrdn: 1"));
    syncAndCompare(2);
    List<String> meanings = log("s0");
    write("s0", edit("cat", "modify\nreplace: sn\nsn: Other") + add("dan"));
    cluster.lab("revert", "s0", "early").ok();
    write("s2", edit("dan", "delete") + add("eve"));
    cluster.awaitServing("s0");
    write("s0", add("fay"));
    syncAndCompare(4);
    List<String> all = log("s0");
    assertThat(all).startsWith(meanings.toArray(String[]::new)).hasSize(meanings.size() + 5);
    for (String server : SERVERS) {
      assertThat(log(server)).isEqualTo(all);
    }

    cluster.lab().kill(SERVERS);
    for (String server : SERVERS) {
      Disks.delete(cluster.lab().server(server).data());
    }
    Programs.ratchet("restore", backup, "--whole", "--config", cluster.lab().server("s0").config())
        .ok();
    cluster.lab("up").ok();
    write("s1", IntStream.range(0, 20).mapToObj(i -> add("new" + i)).collect(Collectors.joining()));
    eventually(() -> assertThatThrownBy(this::sync).hasMessageContaining("read all entries again"));
  }

  @Test
  void aLogThatHasBegunIsNumberedBeforeAPurge() throws Exception {
    cluster = Cluster.up("--servers", 2, "--set", "tombstone-lifetime=20s");
    assertThat(log("s0")).isEmpty();
    // A keeper that has just started follows no reader.
    cluster.lab().kill(List.of("s0", "s1"));
    cluster.lab("up").ok();
    write("s0", add("ann") + edit("ann", "delete"));
    eventually(() -> {
      try (LDAPConnection client = cluster.connect("s0")) {
        assertThat(client.getEntry("", "+").getAttributeValueAsLong("lastChangeNumber"))
            .isGreaterThan(1);
      }
    });
  }

  private static String add(String uid) {
    return "dn: uid=%s,%s\nobjectClass: inetOrgPerson\ncn: x\nsn: x\n\n".formatted(uid, BASE);
  }

  private static String edit(String uid, String change) {
    return "dn: uid=%s,%s\nchangetype: %s\n\n".formatted(uid, BASE, change);
  }

  private void write(String server, String ldif) {
    for (String record : ldif.split("\n\n", 0)) {
      Cluster.onceTaken(() -> cluster.modify(server, record + "\n")).ok();
    }
  }

  private List<String> log(String server) {
    List<String> records = new ArrayList<>();
    Cluster.untilTaken(() -> {
      try (LDAPConnection client = cluster.connect(server)) {
        client
            .search("cn=changelog", SearchScope.ONE, "(changeNumber>=1)")
            .getSearchEntries()
            .stream()
            .map(SearchResultEntry::toLDIFString)
            .forEach(records::add);
      }
    });
    return records;
  }

  private void syncAndCompare(int accounts) throws Exception {
    Map<String, String> real = new HashMap<>();
    try (LDAPConnection client = cluster.connect("s1")) {
      client
          .search(BASE, SearchScope.SUB, "(objectClass=inetOrgPerson)", "+", "sn")
          .getSearchEntries()
          .forEach(entry ->
              real.put(
                  entry.getAttributeValue(recipe.getProperty("uidAttribute")),
                  entry.getDN() + List.of(entry.getAttributeValue("sn"))));
    }
    assertThat(real).hasSize(accounts);
    eventually(() -> {
      assertThatCode(this::sync).doesNotThrowAnyException();
      assertThat(copy).isEqualTo(real);
    });
  }

  private void sync() throws Exception {
    withConnector(connector ->
        connector.sync(
            ObjectClass.ACCOUNT,
            token,
            delta -> {
              token = delta.getToken();
              if (delta.getPreviousUid() != null) {
                copy.remove(delta.getPreviousUid().getUidValue());
              }
              copy.compute(
                  delta.getUid().getUidValue(),
                  (_, _) ->
                      delta.getDeltaType() == SyncDeltaType.DELETE
                          ? null
                          : delta.getObject().getName().getNameValue()
                              + delta.getObject().getAttributeByName("sn").getValue());
              return true;
            },
            OPTIONS));
  }

  /** Each has a new connection, which the balancer gives to the next server. */
  private void withConnector(Consumer<LdapConnector> work) throws Exception {
    LdapConfiguration settings = new LdapConfiguration();
    settings.setHost(LabServer.HOST);
    settings.setPort(balancer.port);
    settings.setPrincipal(ACCOUNT);
    settings.setCredentials(new GuardedString(PASSWORD.toCharArray()));
    settings.setBaseContexts(BASE);
    settings.setUidAttribute(recipe.getProperty("uidAttribute"));
    settings.setGidAttribute(recipe.getProperty("gidAttribute"));
    settings.setChangeLogBlockSize(Integer.parseInt(recipe.getProperty("changeLogBlockSize")));
    LdapConnector connector = new LdapConnector();
    connector.init(settings);
    try {
      work.accept(connector);
    } finally {
      connector.dispose();
    }
  }
}
