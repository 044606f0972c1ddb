package dev.ratchet.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The definitions that Active Directory's clients, wifi, one-time codes and the change log need.
 * Unlike a built-in one, each gives way to an administrator's definition of its name, and its
 * values are stored under that name. So data that was written under any other definition stays as
 * it is. The tables have the built-in ones' form.
 */
final class SuppliedSchema {
  private static final String TYPE_TABLE =
      """
      sAMAccountName M4.221 DIRECTORY_STRING = 1*o
      userPrincipalName M4.656 DIRECTORY_STRING = 1*o
      userAccountControl M4.8 INTEGER = 1o
      accountExpires M4.159 INTEGER = 1o
      pwdLastSet M4.96 INTEGER = 1o
      lockoutTime M4.662 INTEGER = 1o
      unicodePwd M4.90 OCTET_STRING = 1
      sAMAccountType M4.302 INTEGER = 1o
      groupType M4.750 INTEGER = 1o
      objectCategory M4.782 DIRECTORY_STRING = 1*
      objectGUID M4.2 OCTET_STRING = 1r
      whenCreated M2.2 TIME = 1or
      whenChanged M2.3 TIME = 1or
      isDeleted M2.48 BOOLEAN = 1r
      tokenGroups M4.1301 OCTET_STRING = +r
      aNR M4.1208 DIRECTORY_STRING = 1*+r
      sambaNTPassword 1.3.6.1.4.1.7165.2.1.25 DIRECTORY_STRING = 1
      oathSecret 1.3.6.1.4.1.5427.1.389.4226.4.1 OCTET_STRING = 1
      changelog N3.1.35 DN = 1+r
      firstChangeNumber R2.91 INTEGER = 1o+r
      lastChangeNumber R2.92 INTEGER = 1o+r
      changeNumber N3.1.5 INTEGER = 1or
      targetDN N3.1.6 DN = 1rd
      changeType N3.1.7 DIRECTORY_STRING = 1r
      changes N3.1.8 OCTET_STRING = 1r
      newRDN N3.1.9 DN = 1rd
      deleteOldRDN N3.1.10 BOOLEAN = 1r
      newSuperior N3.1.11 DN = 1rd
      changeTime N3.1.77 TIME = 1or
      targetEntryUUID R2.93 UUID = 1r
      """;

  /** They allow any attribute, since an export has hundreds that no table here lists. */
  private static final String CLASS_TABLE =
      """
      user M5.9 top AUXILIARY - *
      computer M3.30 top AUXILIARY - *
      group M5.8 top AUXILIARY - *
      contact M5.15 top AUXILIARY - *
      container M3.23 top AUXILIARY - *
      changeLogEntry N3.2.1 top AUXILIARY - *
      """;

  private static final List<String> PERSONS = List.of("user", "computer", "contact");

  static final List<AttributeType> TYPES = new ArrayList<>();
  static final List<ObjectClass> CLASSES = new ArrayList<>();

  static {
    for (String line : TYPE_TABLE.split("\n", 0)) {
      TYPES.add(StandardSchema.readType(line.split(" ", 0), -1, AttributeType.SUPPLIED));
    }
    for (String line : CLASS_TABLE.split("\n", 0)) {
      CLASSES.add(StandardSchema.readClass(line.split(" ", 0)));
    }
  }

  private SuppliedSchema() {}

  /** Whether Active Directory has it below person and organizationalPerson. */
  static boolean isPerson(ObjectClass each) {
    return CLASSES.contains(each) && PERSONS.contains(each.name());
  }

  /** The other classes whose entries a filter on this one finds. */
  static List<ObjectClass> alsoFinds(ObjectClass wanted) {
    if (StandardSchema.requireClass("organizationalPerson").isSubclassOf(wanted)) {
      return CLASSES.stream().filter(SuppliedSchema::isPerson).toList();
    }
    return switch (CLASSES.contains(wanted) ? wanted.name() : "") {
      case "user" ->
          Stream.concat(
                  Stream.of(StandardSchema.requireClass("inetOrgPerson")),
                  CLASSES.stream().filter(each -> each.name().equals("computer")))
              .toList();
      case "group" ->
          Stream.of("groupOfNames", "groupOfMembers").map(StandardSchema::requireClass).toList();
      default -> List.of();
    };
  }
}
