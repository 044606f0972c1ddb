package dev.ratchet.ldif;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.schema.Attr;
import java.util.Set;
import java.util.regex.Pattern;

/** What OpenLDAP and 389 Directory Server put in an export for their own use. */
final class Bookkeeping {
  private static final Set<String> ATTRIBUTES =
      Set.of(
          "aci",
          "contextcsn",
          "dsentrydn",
          "entrycsn",
          "entrydn",
          "entryid",
          "entryusn",
          "hassubordinates",
          "internalcreatorsname",
          "internalmodifiersname",
          "internalmodifytimestamp",
          "memberof",
          "nscpentrydn",
          "nsds5replconflict",
          "nsparentuniqueid",
          "nstombstonecsn",
          "nsuniqueid",
          "numsubordinates",
          "openldapaci",
          "parentid",
          "passwordgraceusertime",
          "passwordhistory",
          "passwordretrycount",
          "pwdfailuretime",
          "pwdgraceusetime",
          "pwdhistory",
          "pwdpolicysubentry",
          "retrycountresettime",
          "structuralobjectclass",
          "subschemasubentry",
          "tombstonenumsubordinates",
          "usnchanged");

  /** The options in which a replica's export carries change numbers. */
  private static final Pattern CHANGE_NUMBER = Pattern.compile(";(vu|vd|md|ad)csn-\\p{XDigit}+");

  private Bookkeeping() {}

  static String withoutChangeNumbers(String description) {
    return CHANGE_NUMBER.matcher(description).replaceAll("");
  }

  static boolean covers(Attr attr) {
    return ATTRIBUTES.contains(attr.type().key())
        || attr.options().contains("deleted")
        || attr.options().contains("deletedattribute");
  }

  static boolean isTombstone(String objectClass) {
    return objectClass.equalsIgnoreCase("nsTombstone");
  }

  /** An nsUniqueId has the digits of a UUID in four groups of eight. */
  static byte[] uuidOf(String uniqueId) {
    return uniqueId
        .replace("-", "")
        .replaceFirst("(.{8})(.{4})(.{4})(.{4})(.{12})", "$1-$2-$3-$4-$5")
        .getBytes(ISO_8859_1);
  }
}
