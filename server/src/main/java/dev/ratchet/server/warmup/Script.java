package dev.ratchet.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.protocol.AddRequestProtocolOp;
import com.unboundid.ldap.protocol.BindRequestProtocolOp;
import com.unboundid.ldap.protocol.DeleteRequestProtocolOp;
import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.protocol.ModifyRequestProtocolOp;
import com.unboundid.ldap.protocol.ProtocolOp;
import com.unboundid.ldap.protocol.SearchRequestProtocolOp;
import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Control;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.model.SessionToken;
import dev.ratchet.security.hashing.Entropy;
import dev.ratchet.security.hashing.Passwords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The warm-up's made-up entries, and the requests of a shift change among them. */
final class Script {
  static final String BASE = "dc=warm-up";
  static final int USERS = 16;

  private static final String PEOPLE = "ou=people," + BASE;
  private static final String ADMIN = "cn=admin," + BASE;
  private static final String STAFF = "cn=staff," + BASE;

  /** A large entry, after which reads that miss the cache go to the disk pool. */
  private static final String PHOTO = "cn=photo," + BASE;

  private final String password = HexFormat.of().formatHex(Entropy.bytes(16));
  private final String hash = new String(Passwords.hashQuickly(password.getBytes(UTF_8)), UTF_8);

  /** Encoded once, so that the compiler spends no time on a client's code. */
  private final Map<Integer, List<byte[]>> encoded = new HashMap<>();

  List<Entry> entries() {
    List<Entry> entries = new ArrayList<>();
    entries.add(entry(BASE, "domain", Map.of("dc", "warm-up")));
    entries.add(entry(PEOPLE, "organizationalUnit", Map.of("ou", "people")));
    entries.add(entry(ADMIN, "person", Map.of("cn", "admin", "sn", "admin", "userPassword", hash)));
    for (int i = 0; i < USERS; i++) {
      Entry user =
          entry(user(i), "inetOrgPerson", Map.of("uid", uid(i), "cn", "User " + i, "sn", "User"));
      user.addAttribute("mail", uid(i) + "@warm-up");
      user.addAttribute("userPassword", hash);
      entries.add(user);
    }
    Entry staff = entry(STAFF, "groupOfNames", Map.of("cn", "staff"));
    staff.addAttribute("member", IntStream.range(0, USERS).mapToObj(Script::user).toList());
    entries.add(staff);
    Entry photo = entry(PHOTO, "inetOrgPerson", Map.of("cn", "photo", "sn", "photo"));
    photo.addAttribute("jpegPhoto", new byte[300 << 10]);
    entries.add(photo);
    return entries;
  }

  /** One connection's requests. Each succeeds, and together they leave the entries as they were. */
  List<byte[]> requests(int connection) throws LDAPException {
    int number = connection % USERS;
    List<byte[]> requests = encoded.get(number);
    if (requests == null) {
      byte[] token = new SessionToken(ScratchReplica.RUN, 0, 0).encode();
      List<Control> controls =
          number % 4 == 0
              ? List.of()
              : List.of(new Control(RequestControl.SESSION.oid, false, new ASN1OctetString(token)));
      requests =
          operations(number).stream()
              .map(operation -> new LDAPMessage(1, operation, controls).encode().encode())
              .toList();
      encoded.put(number, requests);
    }
    return requests;
  }

  private List<ProtocolOp> operations(int number) throws LDAPException {
    String uid = uid(number);
    String user = user(number);
    Entry device = entry("cn=" + uid + "," + BASE, "device", Map.of("cn", uid));
    List<ProtocolOp> reads =
        List.of(
            search(BASE, SearchScope.SUB, "(uid=" + uid + ")"),
            search(
                BASE, SearchScope.SUB, "(&(objectClass=person)(mail=" + uid + "@warm-up))", "cn"),
            search(BASE, SearchScope.SUB, "(member=" + user + ")", "cn"),
            new BindRequestProtocolOp(user, password),
            search(user, SearchScope.BASE, "(objectClass=*)", "memberOf"));
    ProtocolOp asAdmin = new BindRequestProtocolOp(ADMIN, password);
    List<ProtocolOp> operations = new ArrayList<>();
    operations.add(asAdmin);
    operations.addAll(reads);
    operations.add(asAdmin);
    operations.add(modify(user, ModificationType.REPLACE, "userPassword", hash));
    operations.add(modify(STAFF, ModificationType.DELETE, "member", user));
    operations.add(modify(STAFF, ModificationType.ADD, "member", user));
    operations.add(new AddRequestProtocolOp(device.getDN(), List.copyOf(device.getAttributes())));
    operations.add(search(BASE, SearchScope.SUB, "(cn=" + uid + ")"));
    if (number == 0) {
      operations.add(search(PHOTO, SearchScope.BASE, "(objectClass=*)", "cn"));
    }
    operations.add(new DeleteRequestProtocolOp(device.getDN()));
    operations.addAll(reads);
    return operations;
  }

  private static ProtocolOp search(String base, SearchScope scope, String filter, String... wanted)
      throws LDAPException {
    return new SearchRequestProtocolOp(new SearchRequest(base, scope, filter, wanted));
  }

  private static ProtocolOp modify(String dn, ModificationType type, String name, String value) {
    return new ModifyRequestProtocolOp(dn, List.of(new Modification(type, name, value)));
  }

  private static Entry entry(String dn, String objectClass, Map<String, String> attributes) {
    Entry entry = new Entry(dn, new Attribute("objectClass", objectClass));
    attributes.forEach(entry::addAttribute);
    return entry;
  }

  private static String uid(int number) {
    return "user" + number;
  }

  private static String user(int number) {
    return "uid=" + uid(number) + "," + PEOPLE;
  }
}
