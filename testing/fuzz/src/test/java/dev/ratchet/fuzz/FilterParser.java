package dev.ratchet.fuzz;

import static dev.ratchet.fuzz.Parser.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.FilterTarget;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Truth;
import dev.ratchet.schema.ValueTest;
import java.util.List;

/** Filters as text. Each compiles and can be tested, and its negation gives the opposite. */
final class FilterParser implements Parser {
  private static final List<byte[]> VALUES =
      Parser.utf8("Zoe\u0308 Lee", "-42", "20270105120000Z", "cn=x,dc=y");

  /** Has each of the values in every attribute. */
  private record Omnibus(Dn dn) implements FilterTarget {
    @Override
    public boolean anyValue(Attr attr, ValueTest test) {
      return VALUES.stream().anyMatch(test::test);
    }
  }

  @Override
  public List<byte[]> samples() {
    return Parser.utf8(
        "(&(objectClass=person)(|(cn;lang-de=Zo*e*ee)(!(uidNumber>=5))(name~=x)(mail=*)))",
        "(|(cn:dn:2.5.13.5:=a)(:caseIgnoreMatch:=b)(gidNumber:1.2.840.113556.1.4.803:=2))",
        "(&(createTimestamp<=2030010100.5+01)(memberOf:1.2.840.113556.1.4.1941:=cn=x,dc=y))",
        "(|(uid=a)(uid=b)(uid=c)(uid=d)(member=cn=x)(sn=\\c3\\a9)(l=g)(telephoneNumber=*1-2))");
  }

  @Override
  public boolean accepts(byte[] input) {
    com.unboundid.ldap.sdk.Filter given;
    try {
      given = com.unboundid.ldap.sdk.Filter.create(new String(input, UTF_8));
    } catch (LDAPException | IndexOutOfBoundsException malformed) {
      return false;
    }
    // Above this estimate, the front end charges a filter and keeps it off the network threads.
    if (Filter.compiledBytes(given, Schema.standard()) > 128 << 10) {
      return false;
    }
    Truth negated = test(com.unboundid.ldap.sdk.Filter.createNOTFilter(given));
    require(test(given).negate() == negated, "a filter agrees with its negation");
    return true;
  }

  private static Truth test(com.unboundid.ldap.sdk.Filter filter) {
    return Filter.compile(filter, Schema.standard())
        .test(new Omnibus(Dn.of("cn=a+uidNumber=1,dc=y")), _ -> true);
  }
}
