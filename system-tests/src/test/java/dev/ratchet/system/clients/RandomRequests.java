package dev.ratchet.system.clients;

import com.unboundid.ldap.sdk.AddRequest;
import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.CompareRequest;
import com.unboundid.ldap.sdk.DeleteRequest;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPRequest;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ModifyDNRequest;
import com.unboundid.ldap.sdk.ModifyRequest;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.UpdatableLDAPRequest;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import com.unboundid.ldap.sdk.controls.PermissiveModifyRequestControl;
import com.unboundid.ldap.sdk.controls.PostReadRequestControl;
import com.unboundid.ldap.sdk.controls.PreReadRequestControl;
import dev.ratchet.system.Cluster;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Requests within one subtree, drawn from so few names and values that they often collide. Members
 * lie outside the subtree, because Ratchet's groups follow renames and deletes and slapd's do not.
 */
final class RandomRequests {
  /** An attribute, values that it may hold (some of them equal), and values that it may not. */
  private record Kind(String name, List<String> good, List<String> bad) {
    Kind(String name, String good, String... bad) {
      this(name, List.of(good.split("\\|", 0)), List.of(bad));
    }
  }

  private static final String MEMBERS =
      "uid=ann,ou=people,@|UID=Ann, ou=People,@|uid=bo,ou=people,@|cn=nobody,@|CN=NOBODY,@"
          .replace("@", Cluster.BASE);
  private static final List<Kind> KINDS =
      List.of(
          new Kind("cn", "a|A|b|c|Zoë Åse|ZOË  ÅSE|x,y", ""),
          new Kind("commonName", "a|b|Ann Lee"),
          new Kind("cn;lang-de", "a|Straße|Jörg"),
          new Kind("sn", "Lee|lee|van der Berg|李| Lee "),
          new Kind("uid", "a|b|u1|U1|user-22"),
          new Kind("ou", "p|q|Ward 7"),
          new Kind("description", "one|One|two words|a*b(c)\\d"),
          new Kind("displayName", "Ann|ANN|Bo"),
          new Kind("mail", "a@x.example|A@X.example|bo@y.example", "é@x.example"),
          new Kind("telephoneNumber", "+1 408 555|+1-408-555|112", "é"),
          new Kind("postalAddress", "1 Elm$Leeds|1 ELM $ leeds|2 Oak"),
          new Kind("gidNumber", "0|7|-3|10|4000000000", "07", "x"),
          new Kind("homeDirectory", "/home/a|/home/A"),
          new Kind("memberUid", "ann|Ann|bo"),
          new Kind("member", MEMBERS, "no name"),
          new Kind("uniqueMember", MEMBERS),
          new Kind("seeAlso", MEMBERS, "no name"),
          new Kind(
              "objectClass",
              "top|person|PERSON|inetOrgPerson|extensibleObject|uidObject|device|groupOfNames",
              "nothing"),
          new Kind("nothing", "1"));
  private static final List<String> RDNS =
      List.of(
          "cn=a", "CN=A", "cn=b", "cn=c", "cn=Zoë Åse", "cn=x\\,y", "cn=a+sn=Lee", "uid=b", "ou=q");
  private static final List<String> SHAPES =
      List.of(
          "inetOrgPerson cn sn uid mail",
          "person cn sn",
          "inetOrgPerson cn sn telephoneNumber displayName postalAddress",
          "groupOfNames cn member member",
          "groupOfUniqueNames cn uniqueMember",
          "posixGroup cn gidNumber memberUid",
          "organizationalUnit ou",
          "device cn seeAlso");

  private final Random random;
  private final String top;
  private List<Entry> held = List.of();

  RandomRequests(Random random, String top) {
    this.random = random;
    this.top = top;
  }

  /** Aims most requests at these entries, which the subtree now holds. */
  LDAPRequest next(List<Entry> entries) {
    held = entries;
    return switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> withControls(add());
      case 4, 5, 6, 7, 8, 9 -> withControls(modify());
      case 10 -> withControls(new DeleteRequest(belowTop()));
      case 11, 12 ->
          withControls(
              new ModifyDNRequest(
                  belowTop(), pick(RDNS), random.nextBoolean(), oneIn(3) ? entry().getDN() : null));
      case 13 -> compare();
      default -> search();
    };
  }

  private AddRequest add() {
    String rdn = pick(RDNS);
    Entry entry = new Entry(rdn + "," + (oneIn(2) ? top : entry().getDN()));
    String[] shape = pick(SHAPES).split(" ", 0);
    entry.addAttribute("objectClass", shape[0]);
    if (oneIn(3)) {
      entry.addAttribute("objectClass", "extensibleObject");
    }
    for (int i = 1; i < shape.length; i++) {
      // A posixGroup without a number gets one from Ratchet.
      if (!oneIn(15) || shape[i].equals("gidNumber")) {
        entry.addAttribute(shape[i], value(kind(shape[i])));
      }
    }
    if (oneIn(4)) {
      Kind extra = pick(KINDS);
      entry.addAttribute(extra.name().replace("commonName", "cn"), value(extra));
    }
    return new AddRequest(entry);
  }

  private ModifyRequest modify() {
    Entry entry = entry();
    ModifyRequest request =
        new ModifyRequest(
            entry.getDN(),
            Stream.generate(() -> modification(entry)).limit(oneIn(4) ? 2 : 1).toList());
    if (oneIn(8)) {
      request.addControl(new PermissiveModifyRequestControl());
    }
    return request;
  }

  private Modification modification(Entry entry) {
    if (oneIn(20)) {
      return new Modification(
          ModificationType.INCREMENT,
          oneIn(6) ? "description" : "gidNumber",
          pick(List.of("1", "-8")));
    }
    Kind kind = kindFor(entry);
    ModificationType type =
        pick(List.of(ModificationType.ADD, ModificationType.DELETE, ModificationType.REPLACE));
    int count = type.equals(ModificationType.ADD) || !oneIn(4) ? 1 + random.nextInt(5) / 4 : 0;
    return new Modification(
        type, kind.name(), Stream.generate(() -> value(kind)).limit(count).toArray(String[]::new));
  }

  private CompareRequest compare() {
    Entry entry = entry();
    Kind kind = kindFor(entry);
    return new CompareRequest(entry.getDN(), oneIn(10) ? "name" : kind.name(), value(kind));
  }

  private SearchRequest search() {
    SearchScope scope = oneIn(2) ? SearchScope.SUB : pick(List.of(SearchScope.values()));
    String[] attributes =
        pick(List.of(
                "*",
                "*",
                "1.1",
                "name",
                "CN surname nothing",
                "cn;lang-de",
                "member hasSubordinates",
                "entryDN structuralObjectClass"))
            .split(" ", 0);
    SearchRequest request =
        new SearchRequest(oneIn(2) ? top : entry().getDN(), scope, filter(2), attributes);
    request.setTypesOnly(oneIn(20));
    return request;
  }

  private Filter filter(int depth) {
    Kind kind = kindFor(entry());
    String name = oneIn(15) ? "name" : kind.name();
    String value = value(kind);
    return switch (random.nextInt(depth == 0 ? 9 : 15)) {
      case 0, 1, 2 -> Filter.createEqualityFilter(name, value);
      case 3 -> Filter.createPresenceFilter(name);
      case 4, 5 -> substring(name, pick(kind.good()).strip());
      case 6 -> Filter.createGreaterOrEqualFilter(name, value);
      case 7 -> Filter.createLessOrEqualFilter(name, value);
      case 8 ->
          Filter.createExtensibleMatchFilter(
              name,
              oneIn(2)
                  ? null
                  : pick(List.of("caseExactMatch", "2.5.13.2", "integerMatch", "1.2.3")),
              oneIn(3),
              value);
      case 9, 10 -> Filter.createNOTFilter(filter(depth - 1));
      case 11, 12 ->
          Filter.createANDFilter(
              Stream.generate(() -> filter(depth - 1)).limit(random.nextInt(3)).toList());
      default ->
          Filter.createORFilter(
              Stream.generate(() -> filter(depth - 1)).limit(random.nextInt(4)).toList());
    };
  }

  private Filter substring(String name, String value) {
    int from = random.nextInt(value.length());
    int to = from + 1 + random.nextInt(value.length() - from);
    return switch (random.nextInt(3)) {
      case 0 -> Filter.createSubInitialFilter(name, value.substring(0, to));
      case 1 -> Filter.createSubAnyFilter(name, value.substring(from, to));
      default -> Filter.createSubFinalFilter(name, value.substring(from));
    };
  }

  private LDAPRequest withControls(UpdatableLDAPRequest request) {
    if (oneIn(12) && !(request instanceof AddRequest)) {
      request.addControl(new AssertionRequestControl(filter(0)));
    }
    if (oneIn(8) && !(request instanceof AddRequest)) {
      request.addControl(new PreReadRequestControl("*"));
    }
    if (oneIn(8) && !(request instanceof DeleteRequest)) {
      request.addControl(new PostReadRequestControl("*"));
    }
    return request;
  }

  private Entry entry() {
    return oneIn(12) ? new Entry(pick(RDNS) + "," + pick(held).getDN()) : pick(held);
  }

  private String belowTop() {
    String dn = entry().getDN();
    return dn.equals(top) ? "cn=a," + top : dn;
  }

  private Kind kindFor(Entry entry) {
    List<Attribute> attributes = List.copyOf(entry.getAttributes());
    return attributes.isEmpty() || oneIn(3) ? pick(KINDS) : kind(pick(attributes).getName());
  }

  private static Kind kind(String name) {
    return KINDS.stream().filter(kind -> kind.name().equals(name)).findFirst().orElseThrow();
  }

  private String value(Kind kind) {
    return pick(!kind.bad().isEmpty() && oneIn(20) ? kind.bad() : kind.good());
  }

  private boolean oneIn(int n) {
    return random.nextInt(n) == 0;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
