package dev.ratchet.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.schema.AttributeTypeDefinition;
import com.unboundid.ldap.sdk.schema.ObjectClassDefinition;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaTest {
  private static final Schema STANDARD = Schema.standard();
  private static final String WARD = "( 1.2.3.1 NAME ( 'ward' 'unit' ) SUP zone SINGLE-VALUE )";
  private static final String ZONE = "( 1.2.3.2 NAME 'zone' SUP name )";
  private static final String NURSE = "( 1.2.3.3 NAME 'nurse' SUP person MUST ward )";

  private interface Check {
    void run() throws LDAPException;
  }

  private static int code(Check check) {
    try {
      check.run();
      return 0;
    } catch (LDAPException e) {
      return e.getResultCode().intValue();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0  | objectClass=inetOrgPerson & cn=A & sn=b & mail=a@x & cn;lang-de=c
          0  | objectClass=posixGroup & cn=a & gidNumber=1
          0  | objectClass=posixGroup & objectClass=groupOfNames & cn=a & gidNumber=1 & member=cn=b
          0  | objectClass=device & objectClass=extensibleObject & cn=a & mail=a@x
          65 | objectClass=person & cn=a
          65 | objectClass=person & cn=a & sn=b & mail=a@x
          65 | objectClass=person & objectClass=device & cn=a & sn=b
          65 | objectClass=top & cn=a
          65 | objectClass=groupOfNames & cn=a
          64 | objectClass=device & cn=b
          17 | objectClass=device & cn=a & nothing=1
          17 | objectClass=device & cn=a & cn;odd=1
          19 | objectClass=inetOrgPerson & cn=a & sn=b & displayName=c & displayName=d
          20 | objectClass=device & cn=a & cn=A
          21 | objectClass=nothing & cn=a
          21 | objectClass=posixGroup & cn=a & gidNumber=01
          21 | objectClass=device & cn=a & description=
          """)
  void newEntriesGetExactCodes(int expected, String values) {
    TestEntry entry = TestEntry.of(STANDARD, "cn=a", values);
    assertThat(
            code(() -> {
              for (var attribute : entry.attributes().entrySet()) {
                STANDARD.checkValues(attribute.getKey(), attribute.getValue());
              }
              STANDARD.checkEntry(entry.dn().rdn(), entry.attributes());
            }))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0  | objectClass=person & cn=a        | objectClass=person & cn=a & userPassword=x
          65 | objectClass=person & cn=a        | objectClass=person & cn=a & mail=a@x
          69 | objectClass=person & cn=a & sn=b | objectClass=inetOrgPerson & cn=a & sn=b
          """)
  void aChangeMayKeepOldFaultsButAddNone(int expected, String before, String after) {
    assertThat(
            code(() ->
                STANDARD.checkChange(
                    Rdn.of("cn=a"),
                    TestEntry.of(STANDARD, "cn=a", before).attributes(),
                    TestEntry.of(STANDARD, "cn=a", after).attributes())))
        .isEqualTo(expected);
  }

  @Test
  void onlyOperationalTypesArePublishedAsReadOnly() {
    Schema schema =
        Schema.of(List.of("( 1.2.3 NAME 'fixed' SUP name NO-USER-MODIFICATION )"), List.of());
    assertThat(schema.published().get("attributeTypes"))
        .filteredOn(type -> type.contains("NO-USER-MODIFICATION"))
        .isNotEmpty()
        .allMatch(type -> type.contains("USAGE directoryOperation"));
  }

  @Test
  void additionsDoNotDependOnOrderAndReplaceStandIns() {
    String rival = "( 1.2.3.4 NAME 'zone' SUP mail )";
    Schema one =
        Schema.of(
            List.of(WARD, ZONE, rival, "junk", Definitions.standInType("unit")),
            List.of(NURSE, Definitions.standInClass("nurse")));
    Schema other = Schema.of(List.of("junk", rival, ZONE, WARD), List.of(NURSE));
    assertThat(one.published()).isEqualTo(other.published());
    assertThat(one.rejected()).containsOnlyKeys("junk", rival);
    assertThat(one.type("UNIT").name()).isEqualTo("ward");
    assertThat(one.type("ward").substring()).isEqualTo(MatchingRule.CASE_IGNORE);
    assertThat(one.objectClass("nurse").standIn()).isFalse();
  }

  @Test
  void twoDefinitionsWithOneOidBothHold() {
    String bleep = "( 1.2.3 NAME 'bleep' SUP name )";
    String locker = "( 1.2.3 NAME 'locker' SUP name )";
    List<String> classes =
        List.of(
            "( 1.2.4 NAME 'a' AUXILIARY MAY bleep )", "( 1.2.4 NAME 'b' AUXILIARY MAY locker )");
    Schema schema = Schema.of(List.of(locker, bleep), classes);
    assertThat(schema.published())
        .isEqualTo(Schema.of(List.of(bleep, locker), classes.reversed()).published());
    assertThat(schema.type("1.2.3").name()).isEqualTo("bleep");
    assertThat(schema.objectClass("b").allows(schema.type("locker"))).isTrue();
    assertThat(schema.objectClass("b").isSubclassOf(schema.objectClass("a"))).isFalse();
    assertThat(schema.rejected()).containsOnlyKeys(locker, classes.getLast());
    assertThat(Schema.of(List.of(bleep, schema.inForce(locker)), List.of()).rejected()).isEmpty();
    assertThat(
            code(() ->
                Schema.of(List.of(locker), List.of()).checkAdditions(List.of(bleep), List.of())))
        .isEqualTo(20);
  }

  @Test
  void faultyAdditionsAreRefused() {
    assertThat(code(() -> STANDARD.checkAdditions(List.of(WARD, ZONE), List.of(NURSE)))).isZero();
    assertThat(code(() -> STANDARD.checkAdditions(List.of(WARD), List.of()))).isEqualTo(21);
    assertThat(code(() -> STANDARD.checkAdditions(List.of("( 1.2"), List.of()))).isEqualTo(21);
    assertThat(
            code(() -> STANDARD.checkAdditions(List.of("( 1.2.3 NAME 'cn' SUP name )"), List.of())))
        .isEqualTo(20);
  }

  @Test
  void thePublishedSchemaParsesAndAgreesWithTheRfcs() throws LDAPException {
    Entry entry = new Entry("cn=schema");
    STANDARD.published().forEach(entry::addAttribute);
    var ours = com.unboundid.ldap.sdk.schema.Schema.parseSchemaEntry(entry);
    var rfcs = com.unboundid.ldap.sdk.schema.Schema.getDefaultStandardSchema();
    assertThat(ours.getAttributeTypes()).hasSameSizeAs(STANDARD.types());
    for (AttributeTypeDefinition type : ours.getAttributeTypes()) {
      AttributeTypeDefinition standard = rfcs.getAttributeType(type.getNameOrOID());
      assertThat(
              type.getEqualityMatchingRule() == null
                  || ours.getMatchingRule(type.getEqualityMatchingRule()) != null)
          .isTrue();
      if (standard != null) {
        assertThat(type.getOID()).as("%s", type).isEqualTo(standard.getOID());
        assertThat(type.isOperational()).as("%s", type).isEqualTo(standard.isOperational());
      }
    }
    for (ObjectClassDefinition objectClass : ours.getObjectClasses()) {
      ObjectClassDefinition standard = rfcs.getObjectClass(objectClass.getNameOrOID());
      if (standard != null) {
        assertThat(objectClass.getOID()).isEqualTo(standard.getOID());
        assertThat(
                objectClass.getRequiredAttributes(ours, true).stream()
                    .map(AttributeTypeDefinition::getOID))
            .as("%s", objectClass)
            .containsAll(
                standard.getRequiredAttributes(rfcs, true).stream()
                    .map(AttributeTypeDefinition::getOID)
                    .toList());
      }
    }
  }

  @Test
  void builtInIdsNeverMove() {
    assertThat(
            STANDARD.types().stream()
                .limit(179)
                .map(AttributeType::key)
                .collect(Collectors.joining(","))
                .hashCode())
        .isEqualTo(-935298291);
  }
}
