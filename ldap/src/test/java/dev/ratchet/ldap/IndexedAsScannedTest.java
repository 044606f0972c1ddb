package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.user;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.schema.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every kind of filter, on every attribute that some entries show, finds what a scan finds. */
class IndexedAsScannedTest extends OneClinic {
  private static final String WARD = "cn=ward," + BASE;
  private static final String DYNAMIC = "cn=dynamic," + BASE;
  private static final List<String> SAMPLES = List.of(user(5), user(50), user(51), WARD, DYNAMIC);

  /** It has no index, so no plan can narrow a filter that it stands beside. */
  private static final Filter NOBODY = Filter.equals("carLicense", "none");

  @BeforeAll
  static void vary() throws Exception {
    admin.add("dn: " + WARD, "objectClass: group", "member: " + user(5), "member: " + user(50));
    admin.add(
        "dn: " + DYNAMIC,
        "objectClass: groupOfURLs",
        "memberURL: ldap:///" + BASE + "??sub?(uid=u5*)");
    admin.modify(
        user(50),
        new Modification(ModificationType.ADD, "objectClass", "extensibleObject"),
        new Modification(ModificationType.REPLACE, "sAMAccountName", "stored"),
        new Modification(ModificationType.REPLACE, "userPrincipalName", "stored@elsewhere"),
        new Modification(ModificationType.REPLACE, "manager", user(5)),
        new Modification(ModificationType.REPLACE, "accountExpires", "140000000000000000"),
        new Modification(ModificationType.REPLACE, "nsAccountLock", "TRUE"));
    admin.modify(user(51), new Modification(ModificationType.ADD, "uid", "another"));
    for (View view : List.of(View.ACCOUNT_EXPIRES, View.CONTROL_FLAGS, View.WHEN_CREATED)) {
      admin.modify(
          "cn=indexes,cn=config",
          new Modification(
              ModificationType.ADD,
              "ratchetIndex",
              view.attr(clinic.directory.schema()).name() + " eq"));
    }
    clinic.directory.tidy();
  }

  static Set<String> attributes() throws LDAPException {
    Set<String> names = new TreeSet<>();
    Stream.of(View.values())
        .forEach(view -> names.add(view.attr(clinic.directory.schema()).name()));
    for (String dn : SAMPLES) {
      admin.getEntry(dn, "*", "+").getAttributes().forEach(held -> names.add(held.getName()));
    }
    return names;
  }

  @ParameterizedTest
  @MethodSource("attributes")
  void on(String name) throws LDAPException {
    List<byte[]> values = new ArrayList<>();
    for (String dn : SAMPLES) {
      if (admin.getEntry(dn, name).getAttribute(name) instanceof Attribute held) {
        values.add(held.getValueByteArray());
      }
    }
    check(Filter.present(name));
    for (byte[] value : values) {
      byte[] start = Arrays.copyOf(value, Math.min(value.length, 3));
      byte[] end = Arrays.copyOfRange(value, value.length - start.length, value.length);
      check(Filter.equals(name, value));
      check(Filter.greaterOrEqual(name, value));
      check(Filter.lessOrEqual(name, value));
      check(Filter.createSubstringFilter(name, start, null, null));
      check(Filter.createSubstringFilter(name, null, new byte[][] {end}, null));
      for (byte[] other : List.of(value, values.getFirst())) {
        check(Filter.and(Filter.greaterOrEqual(name, other), Filter.lessOrEqual(name, value)));
      }
    }
  }

  private static void check(Filter filter) throws LDAPException {
    assertThat(find(filter)).as("%s", filter).isEqualTo(find(Filter.or(filter, NOBODY)));
  }

  private static List<String> find(Filter filter) throws LDAPException {
    return admin.search(BASE, SearchScope.SUB, filter, "1.1").getSearchEntries().stream()
        .map(Entry::getDN)
        .sorted()
        .toList();
  }
}
