package dev.ratchet.ldap;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.load.Loader;
import dev.ratchet.ldap.capacity.ClientMemory;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.write.Pauses;
import dev.ratchet.write.Writer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A small real directory behind a real front end. User i has the password "secret-i". */
public final class Clinic implements AutoCloseable {
  public static final String BASE = "dc=clinic,dc=example";
  public static final String PEOPLE = "ou=people," + BASE;
  static final String ADMIN = "cn=admin," + BASE;
  public static final String EVERYONE = "cn=everyone," + BASE;
  static final String ADMIN_PASSWORD = "let me in";
  static final int USERS = 2_000;
  public static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  public final Directory directory;
  public final LoneReplica replica;
  final Writer writer;
  public final Security security;
  public final LdapServer server;

  public Clinic(Path home) throws Exception {
    this(home, plainSettings());
  }

  Clinic(Path home, LdapSettings settings) throws Exception {
    this(home, settings, new ClientMemory(256 << 20));
  }

  public Clinic(Path home, LdapSettings settings, ClientMemory memory) throws Exception {
    this(home, settings, memory, null);
  }

  /** Its writer sees the stalls that those clocks show, however busy the host is. */
  Clinic(Path home, Pauses pauses) throws Exception {
    this(home, plainSettings(), new ClientMemory(256 << 20), pauses);
  }

  private Clinic(Path home, LdapSettings settings, ClientMemory memory, @Nullable Pauses pauses)
      throws Exception {
    load(home.resolve("store"));
    directory = Directory.open(home.resolve("store"), StoreSettings.forMemory(32 << 20));
    replica = new LoneReplica(directory);
    directory.published().commonUsn = replica::commonUsn;
    writer =
        pauses == null
            ? new Writer(directory, replica, ReadAccess::secret)
            : new Writer(directory, replica, ReadAccess::secret, pauses);
    security = new Security(directory, writer, replica, SiteHelp.NONE, home.resolve("audit.log"));
    replica.journaled = writer::journaled;
    server = new LdapServer(settings, memory);
    open();
  }

  static LdapSettings plainSettings() {
    return new LdapSettings(ANY_PORT, null, null, 2, Limits.DEFAULTS);
  }

  public static String user(int number) {
    return "uid=u" + number + "," + PEOPLE;
  }

  void open() throws IOException {
    server.open(directory, security, replica);
  }

  int port() {
    return server.address().getPort();
  }

  LDAPConnection anonymous() throws LDAPException {
    LDAPConnectionOptions options = new LDAPConnectionOptions();
    options.setBindWithDNRequiresPassword(false);
    options.setResponseTimeoutMillis(60_000);
    return new LDAPConnection(options, "127.0.0.1", port());
  }

  public LDAPConnection admin() throws LDAPException {
    LDAPConnection connection = anonymous();
    connection.bind(ADMIN, ADMIN_PASSWORD);
    return connection;
  }

  public LDAPConnection as(int user) throws LDAPException {
    LDAPConnection connection = anonymous();
    connection.bind(user(user), "secret-" + user);
    return connection;
  }

  /** Returns once each network thread has had a turn at what was sent before. */
  public void letEveryThreadRead() throws LDAPException {
    // Connections are dealt to the threads in turn.
    for (int i = 0; i < 4; i++) {
      try (LDAPConnection connection = anonymous()) {
        connection.getRootDSE();
      }
    }
  }

  RawClient raw() throws IOException {
    return new RawClient(port());
  }

  public RawClient rawAdmin() throws Exception {
    return raw().bind(ADMIN, ADMIN_PASSWORD);
  }

  @Override
  public void close() throws IOException {
    server.close();
    replica.close();
    security.close();
    writer.close();
    directory.close();
  }

  private static void load(Path store) throws Exception {
    List<Entry> entries = new ArrayList<>();
    entries.add(new Entry("dn: " + BASE, "objectClass: domain", "dc: clinic"));
    entries.add(new Entry("dn: " + PEOPLE, "objectClass: organizationalUnit", "ou: people"));
    entries.add(
        new Entry(
            "dn: " + ADMIN,
            "objectClass: person",
            "cn: admin",
            "sn: admin",
            "userPassword: " + hash(ADMIN_PASSWORD)));
    List<String> members = new ArrayList<>();
    for (int i = 0; i < USERS; i++) {
      members.add(user(i));
      entries.add(
          new Entry(
              "dn: " + user(i),
              "objectClass: inetOrgPerson",
              "objectClass: posixAccount",
              "uid: u" + i,
              "cn: User " + i,
              "cn;lang-de: Benutzer " + i,
              "sn: Name" + i % 10,
              "uidNumber: " + (9_000 + i),
              "gidNumber: 100",
              "homeDirectory: /home/u" + i,
              "description: " + "x".repeat(1_000),
              "userPassword: " + hash("secret-" + i)));
    }
    Entry everyone = new Entry("dn: " + EVERYONE, "objectClass: groupOfNames", "cn: everyone");
    everyone.addAttribute(new Attribute("member", members));
    entries.add(everyone);

    Schema schema = Schema.initial();
    try (Loader loader = Loader.create(store, Dn.of(BASE), schema, 1)) {
      for (Entry entry : entries) {
        Map<Attr, List<byte[]>> attributes = new LinkedHashMap<>();
        for (Attribute attribute : entry.getAttributes()) {
          attributes.put(schema.attr(attribute.getName()), List.of(attribute.getValueByteArrays()));
        }
        loader.add(Dn.of(entry.getDN()), attributes, 1);
      }
      loader.finish(schema);
    }
  }

  private static String hash(String password) throws Exception {
    byte[] digest = MessageDigest.getInstance("SHA-1").digest(password.getBytes(UTF_8));
    return "{SHA}" + Base64.getEncoder().encodeToString(digest);
  }
}
