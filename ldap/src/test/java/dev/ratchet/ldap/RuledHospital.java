package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldif.LDIFException;
import dev.ratchet.schema.Dn;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/**
 * A small tree under read rules, and random writes to it. Every name and value is a new word of the
 * form {@link #WORD}, so that a test can tell where it came from.
 */
final class RuledHospital {
  static final String TOP = "ou=hospital," + BASE;
  static final String WORD = "w[0-9]+x";

  /** A reader that lies in the tree, and joins and leaves its groups. */
  static final String CONNECTOR_FILTER = "(title=connector)";

  /** A reader that no rule ever admits. */
  static final int STRANGER = 2;

  private static final String PERSON = "(title=person)";
  private static final String GROUP = "(objectClass=groupOfNames)";
  private static final String UNIT = "(objectClass=organizationalUnit)";
  private static final String EXTRA_RULE = "cn=extra,cn=config";
  private static final String ADMINISTRATORS = "cn=administrators,cn=config";

  final StringBuilder story = new StringBuilder();

  private final Clinic clinic;
  private final LDAPConnection admin;
  private final Random random;
  private final List<ParsedWrite.Undelete> deleted = new ArrayList<>();
  private int words;

  RuledHospital(Clinic clinic, LDAPConnection admin, Random random) throws Exception {
    this.clinic = clinic;
    this.admin = admin;
    this.random = random;
    admin.add("dn: " + TOP, "objectClass: organizationalUnit", "l: open");
    String ward = addUnit(TOP, "open");
    String icu = addUnit(addUnit(TOP, "open"), "icu");
    String vip = addUnit(TOP, "vip");
    String lobby = addUnit(vip, "lobby");
    List<String> groups = List.of(addGroup(), addGroup(), addGroup(), addGroup());
    for (String unit : List.of(addUnit(ward, "open"), addUnit(icu, "icu"), addUnit(vip, "vip"))) {
      addPerson(unit);
    }
    String connector = "uid=%s,%s".formatted(word(), ward);
    admin.add(
        "dn: " + connector,
        "objectClass: inetOrgPerson",
        "title: connector",
        "cn: x",
        "sn: x",
        "userPassword: " + admin.getEntry(user(1)).getAttributeValue("userPassword"));
    addAccessRule("cn=readers,cn=config", "reader", connector, user(STRANGER));
    addAccessRule(ADMINISTRATORS, "administrator", groups.get(0), user(0));
    addReadRule(
        "cn=phones,cn=config", icu, "ratchetAttribute: homePhone", "member: " + groups.get(1));
    addReadRule("cn=vip,cn=config", vip, "ratchetAudience: self", "member: " + groups.get(2));
    addReadRule("cn=lobby,cn=config", lobby, "ratchetAudience: signed-in");
  }

  /** What a help desk does. It keeps each entry in its scopes, and leaves the connector alone. */
  void doOrdinaryWork() throws Exception {
    try {
      switch (random.nextInt(12)) {
        case 0, 1 -> addPerson(any(UNIT));
        case 2, 3 -> edit(any(PERSON), ModificationType.REPLACE, "homePhone", word());
        case 4 -> edit(any(PERSON), ModificationType.ADD, "homePhone", word());
        case 5 -> edit(any(PERSON), ModificationType.REPLACE, "manager", any(PERSON));
        case 6, 7 -> toggle(any(GROUP), any(PERSON));
        case 8 -> relist(any(GROUP));
        case 9 -> delete(any(PERSON));
        default -> {
          String person = any(PERSON);
          String zone = admin.getEntry(new DN(person).getParentString()).getAttributeValue("l");
          move(person, any("(l=%s)".formatted(zone)));
        }
      }
    } catch (LDAPException refused) {
      story.append(" (refused)");
    }
  }

  void doWhatMayChangeSight() throws Exception {
    try {
      switch (random.nextInt(14)) {
        case 0, 1, 2 -> move(any(PERSON), any(UNIT));
        case 3, 4 -> move(any("(&%s(!(ou=hospital)))".formatted(UNIT)), any(UNIT));
        case 5 -> move(any("(|%s%s)".formatted(GROUP, CONNECTOR_FILTER)), any(UNIT));
        case 6, 7 -> toggle(any(GROUP), any(CONNECTOR_FILTER));
        case 8 -> toggle(any(GROUP), any(GROUP));
        case 9 -> toggle(ADMINISTRATORS, any("(|%s%s)".formatted(GROUP, CONNECTOR_FILTER)));
        case 10 -> delete(any("(|%s%s)".formatted(GROUP, UNIT)));
        case 11, 12 -> undelete();
        default -> toggleRule();
      }
    } catch (LDAPException refused) {
      story.append(" (refused)");
    }
  }

  /** It gives a name that no entry has if none matches. */
  String any(String filter) throws LDAPException {
    List<String> found =
        admin.search(TOP, SearchScope.SUB, filter, "1.1").getSearchEntries().stream()
            .map(SearchResultEntry::getDN)
            .sorted(Comparator.naturalOrder())
            .toList();
    return found.isEmpty() ? "cn=none," + TOP : found.get(random.nextInt(found.size()));
  }

  private void toggleRule() throws Exception {
    if (admin.getEntry(EXTRA_RULE) == null) {
      addReadRule(EXTRA_RULE, any(UNIT), "ratchetAttribute: givenName", "member: " + any(GROUP));
    } else {
      tell("delete", EXTRA_RULE);
      admin.delete(EXTRA_RULE);
    }
  }

  private void toggle(String group, String member) throws LDAPException {
    boolean has = admin.compare(group, "member", member).compareMatched();
    edit(group, has ? ModificationType.DELETE : ModificationType.ADD, "member", member);
  }

  private void relist(String group) throws LDAPException {
    if (admin.getEntry(group) instanceof SearchResultEntry held) {
      Entry more = held.duplicate();
      more.addAttribute("member", any(PERSON));
      edit(group, ModificationType.REPLACE, "member", more.getAttributeValues("member"));
    }
  }

  private void edit(String dn, ModificationType type, String attribute, String... values)
      throws LDAPException {
    tell(type, dn, attribute, List.of(values));
    admin.modify(dn, new Modification(type, attribute, values));
  }

  private void move(String dn, String parent) throws LDAPException {
    String old = new DN(dn).getRDNString();
    String rdn = random.nextBoolean() ? old : old.replaceFirst(WORD, word());
    tell("move", dn, rdn, parent);
    admin.modifyDN(dn, rdn, true, parent);
  }

  private void delete(String dn) throws LDAPException {
    var entry = clinic.directory.get(Dn.of(dn));
    tell("delete", dn);
    admin.delete(dn);
    deleted.add(new ParsedWrite.Undelete(Dn.of(dn), entry.id()));
  }

  private void undelete() {
    if (!deleted.isEmpty()) {
      ParsedWrite.Undelete write = deleted.remove(random.nextInt(deleted.size()));
      var command = new ServerWrite.Command(write, WriteOptions.NONE);
      var result = clinic.security.route().submit(clinic.security.operator(), command).join();
      tell("undelete", write.dn(), result.code());
    }
  }

  /** Units of one zone lie in the same scopes, until one is moved. */
  private String addUnit(String parent, String zone) throws LDAPException, LDIFException {
    return add("ou=" + word(), parent, "objectClass: organizationalUnit", "l: " + zone);
  }

  private String addGroup() throws LDAPException, LDIFException {
    return add("cn=" + word(), TOP, "objectClass: groupOfNames", "member: " + user(0));
  }

  private void addPerson(String unit) throws LDAPException, LDIFException {
    var _ =
        add(
            "uid=" + word(),
            unit,
            "objectClass: inetOrgPerson",
            "title: person",
            "cn: x",
            "givenName: x",
            "sn: " + word(),
            "homePhone: " + word());
  }

  private void addAccessRule(String dn, String role, String one, String other) throws Exception {
    admin.add(
        "dn: " + dn,
        "objectClass: ratchetAccessRule",
        "ratchetRole: " + role,
        "member: " + one,
        "member: " + other);
  }

  private void addReadRule(String dn, String scope, String... more) throws Exception {
    List<String> lines = new ArrayList<>(List.of(more));
    lines.addAll(0, List.of("dn: " + dn, "objectClass: ratchetReadRule", "ratchetScope: " + scope));
    tell(lines);
    admin.add(lines.toArray(String[]::new));
  }

  private String add(String rdn, String parent, String... more)
      throws LDAPException, LDIFException {
    List<String> lines = new ArrayList<>(List.of(more));
    lines.addFirst("dn: %s,%s".formatted(rdn, parent));
    tell(lines);
    admin.add(lines.toArray(String[]::new));
    return rdn + "," + parent;
  }

  private String word() {
    return "w" + ++words + "x";
  }

  void tell(Object... parts) {
    story.append('\n').append(List.of(parts).toString().replace("," + TOP, ""));
  }
}
