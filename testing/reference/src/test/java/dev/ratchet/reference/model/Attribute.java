package dev.ratchet.reference.model;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The attributes that histories write. There is at least one for each rule of merging. */
public enum Attribute {
  UID("uid", Merging.BY_VALUE, Syntax.TEXT),
  CN("cn", Merging.BY_VALUE, Syntax.TEXT),
  OU("ou", Merging.BY_VALUE, Syntax.TEXT),
  SN("sn", Merging.BY_VALUE, Syntax.TEXT),
  MAIL("mail", Merging.BY_VALUE, Syntax.TEXT),
  DESCRIPTION("description", Merging.BY_VALUE, Syntax.TEXT),
  DISPLAY_NAME("displayName", Merging.SINGLE, Syntax.TEXT),
  COUNTER("shadowMax", Merging.SINGLE, Syntax.NUMBER),
  MANAGER("manager", Merging.BY_VALUE, Syntax.ENTRY),
  SEE_ALSO("seeAlso", Merging.BY_VALUE, Syntax.ENTRY),
  MEMBER("member", Merging.AS_MEMBERS, Syntax.ENTRY),
  UNIQUE_MEMBER("uniqueMember", Merging.AS_MEMBERS, Syntax.ENTRY),
  MEMBER_UID("memberUid", Merging.AS_MEMBERS, Syntax.EXACT),
  SSH_KEY("sshPublicKey", Merging.AS_MEMBERS, Syntax.EXACT),
  MEMBER_END("ratchetMemberEnd", Merging.AS_MEMBERS, Syntax.END),
  PASSWORD("userPassword", Merging.WHOLE, Syntax.PASSWORD),
  DISABLED("nsAccountLock", Merging.SINGLE, Syntax.EXACT),
  START("pwdStartTime", Merging.SINGLE, Syntax.HOUR),
  END("pwdEndTime", Merging.SINGLE, Syntax.HOUR),
  LOCKED("pwdAccountLockedTime", Merging.SINGLE, Syntax.EXACT),
  SECRET("oathSecret", Merging.SINGLE, Syntax.EXACT),
  DRIFT("oathTOTPTimeStepDrift", Merging.SINGLE, Syntax.NUMBER),
  HOURS("logonHours", Merging.SINGLE, Syntax.WEEK),
  LOGON_NAME("sAMAccountName", Merging.SINGLE, Syntax.TEXT),
  PRINCIPAL("userPrincipalName", Merging.SINGLE, Syntax.TEXT),
  OWNER("owner", Merging.BY_VALUE, Syntax.ENTRY),
  GROUP_TYPE("groupType", Merging.SINGLE, Syntax.NUMBER),
  NEEDS_CODE("ratchetNeedsCode", Merging.SINGLE, Syntax.EXACT),
  MAX_IDLE("ratchetMaxIdle", Merging.SINGLE, Syntax.NUMBER),
  URL("memberURL", Merging.BY_VALUE, Syntax.URL),
  /** A history defines it, and may change its names and its equality rule. */
  WARD("ward", Merging.BY_VALUE, Syntax.EXACT),
  RULE_ATTRIBUTE("ratchetAttribute", Merging.BY_VALUE, Syntax.TEXT),
  ROLE("ratchetRole", Merging.SINGLE, Syntax.TEXT),
  SCOPE("ratchetScope", Merging.BY_VALUE, Syntax.ENTRY),
  MAX_AGE("pwdMaxAge", Merging.SINGLE, Syntax.NUMBER);

  /** The {@link #GROUP_TYPE} of a mailing list. */
  public static final String MAILING_LIST = "2";

  /** The other name that {@link #WARD} may have. */
  public static final String ALIAS = "station";

  /** See the table of conflicts in docs/storage.md. */
  public enum Merging {
    BY_VALUE,
    /** A replace counts only for the values that it adds or removes. */
    AS_MEMBERS,
    /** The later write wins all values. */
    WHOLE,
    SINGLE
  }

  /** How a history writes a value. */
  public enum Syntax {
    TEXT,
    EXACT,
    NUMBER,
    /** A handle, or a name below one, such as {@code uid=ann,u1}. */
    ENTRY,
    /** An hour and a member, such as {@code 3@p1}. */
    END,
    /** See {@link Url}. */
    URL,
    /** Hours since the history began. */
    HOUR,
    /** One letter, whose bits give the open hours of each eight. */
    WEEK,
    /** The clear text. */
    PASSWORD
  }

  /** An entry that either holds has one membership, with one end. */
  static final List<Attribute> MEMBERS = List.of(MEMBER, UNIQUE_MEMBER);

  public final String ldapName;
  public final Merging merging;
  public final Syntax syntax;

  Attribute(String ldapName, Merging merging, Syntax syntax) {
    this.ldapName = ldapName;
    this.merging = merging;
    this.syntax = syntax;
  }

  public static Attribute named(String name) {
    return Stream.of(values()).filter(it -> it.ldapName.equals(name)).findAny().orElseThrow();
  }

  /** Equal for all spellings of one value. */
  String key(String value) {
    if (this == LOCKED) {
      // Histories lock only for good, which is one time in several spellings.
      return "for good";
    }
    return syntax == Syntax.TEXT || syntax == Syntax.ENTRY ? value.toLowerCase(Locale.ROOT) : value;
  }

  public boolean isSecret() {
    return this == PASSWORD || this == SECRET || this == DRIFT;
  }

  /** An entry that stores no value may have one all the same. */
  boolean isView() {
    return this == GROUP_TYPE || this == LOGON_NAME || this == PRINCIPAL;
  }

  boolean mergesWhole() {
    return merging == Merging.WHOLE || merging == Merging.SINGLE;
  }

  @Override
  public String toString() {
    return ldapName;
  }
}
