package dev.ratchet.interop.foreign;

import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** What other servers put in an export for their own use. */
public final class Bookkeeping {
  private static final Set<String> ATTRIBUTES =
      Set.of(
          "accountexpires",
          "accountunlocktime",
          "aci",
          "aclrights",
          "aclrightsinfo",
          "badpasswordtime",
          "badpwdcount",
          "collectiveattributesubentries",
          "conflictcsn",
          "contextcsn",
          "copiedfrom",
          "copyingfrom",
          "dncomp",
          "ds-privilege-name",
          "dscorepropagationdata",
          "dsentrydn",
          "entrycsn",
          "entrydn",
          "entryid",
          "entryusn",
          "etag",
          "governingstructurerule",
          "hassubordinates",
          "internalcreatorsname",
          "internalmodifiersname",
          "internalmodifytimestamp",
          "ismemberof",
          "krblastadminunlock",
          "krblastfailedauth",
          "krbloginfailedcount",
          "lockouttime",
          "memberof",
          "mincsn",
          "msds-replattributemetadata",
          "msds-replvaluemetadata",
          "msds-user-account-control-computed",
          "namingcsn",
          "nscpentrydn",
          "nscpentrywsi",
          "nsparentuniqueid",
          "nsrole",
          "nsruvreplicalastmodified",
          "nstombstonecsn",
          "nsuniqueid",
          "ntsecuritydescriptor",
          "numsubordinates",
          "openldapaci",
          "parentid",
          "passwordallowchangetime",
          "passwordexpirationtime",
          "passwordexpwarned",
          "passwordgraceusertime",
          "passwordhistory",
          "passwordretrycount",
          "pwdaccounttmplockoutend",
          "pwdfailuretime",
          "pwdgraceusetime",
          "pwdhistory",
          "pwdpolicysubentry",
          "pwdupdatetime",
          "replpropertymetadata",
          "repluptodatevector",
          "repsfrom",
          "repsto",
          "retrycountresettime",
          "structuralobjectclass",
          "subschemasubentry",
          "syncreplcookie",
          "tombstonenumsubordinates",
          "usnchanged",
          "usncreated",
          "whenchanged");

  /** Whole families. OpenDJ's ds-sync-hist, for one, holds earlier values, passwords too. */
  private static final List<String> PREFIXES =
      List.of("ds-pta-", "ds-pwp-", "ds-rlim-", "ds-sync-", "nsds5", "pwdtpr");

  /** The options in which a replica's export carries change numbers. */
  private static final Pattern CHANGE_NUMBER = Pattern.compile(";(vu|vd|md|ad)csn-\\p{XDigit}+");

  private Bookkeeping() {}

  public static String withoutChangeNumbers(String description) {
    return description.indexOf(';') < 0
        ? description
        : CHANGE_NUMBER.matcher(description).replaceAll("");
  }

  public static boolean covers(Attr attr) {
    return ATTRIBUTES.contains(attr.type().key())
        || PREFIXES.stream().anyMatch(attr.type().key()::startsWith)
        || isRemoved(attr);
  }

  /** Whether it only has such a name: someone has defined it as an ordinary attribute. */
  public static boolean isNamesake(Attr attr) {
    AttributeType type = attr.type();
    return covers(attr)
        && !isRemoved(attr)
        && type.known()
        && type.id() < 0
        && !type.standIn()
        && !type.operational()
        && type.view() == null;
  }

  /** The names of the attributes that {@link #isNamesake} holds for. */
  public static List<String> namesakesIn(Schema schema) {
    return schema.types().stream()
        .filter(type -> isNamesake(type.attr()))
        .map(AttributeType::name)
        .sorted()
        .toList();
  }

  private static boolean isRemoved(Attr attr) {
    return attr.options().contains("deleted") || attr.options().contains("deletedattribute");
  }

  public static boolean isTombstone(String objectClass) {
    return objectClass.equalsIgnoreCase("nsTombstone");
  }
}
