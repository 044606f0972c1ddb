package dev.ratchet.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueSetTest {
  private static final String PADDING = "(uid=a)(uid=b)(uid=c)(cn=d)(cn=e)(manager=cn=f)(sn=g*)";
  private static final TestEntry ZOE =
      TestEntry.of(
          Schema.standard(),
          "uid=zoe,dc=x",
          "uid=zoe & cn=Zoë  Ångström & manager=UID=Bo, dc=x & memberUid=Zoe & userPassword=secret");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(UID= ZOE )|TRUE",
        "(cn=zoë ångström)|TRUE",
        "(manager=uid=bo,DC=X)|TRUE",
        "(memberUid=Zoe)|TRUE",
        "(memberUid=zoe)|FALSE",
        "(cn=zoe)|FALSE",
        "(cn;lang-en=zoë ångström)|FALSE",
        "(userPassword=secret)|UNDEFINED",
        "(noSuchThing=zoe)|UNDEFINED"
      })
  void aTermMeansTheSameInAWideOr(String term, Truth expected) throws LDAPException {
    var wide = com.unboundid.ldap.sdk.Filter.create("(|" + PADDING + term + ")");
    Filter.Or filter = (Filter.Or) Filter.compile(wide, Schema.standard());
    assertThat(filter.checks()).hasSizeLessThan(filter.terms().size());
    assertThat(filter.test(ZOE, type -> !type.equals(Types.USER_PASSWORD))).isEqualTo(expected);
  }
}
