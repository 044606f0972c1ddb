package dev.ratchet.schema;

/** The built-in attribute types that code refers to. */
public final class Types {
  public static final AttributeType OBJECT_CLASS = StandardSchema.require("objectClass");
  public static final AttributeType CN = StandardSchema.require("cn");
  public static final AttributeType SN = StandardSchema.require("sn");
  public static final AttributeType UID = StandardSchema.require("uid");
  public static final AttributeType OU = StandardSchema.require("ou");
  public static final AttributeType DC = StandardSchema.require("dc");
  public static final AttributeType O = StandardSchema.require("o");
  public static final AttributeType GIVEN_NAME = StandardSchema.require("givenName");
  public static final AttributeType DISPLAY_NAME = StandardSchema.require("displayName");
  public static final AttributeType MAIL = StandardSchema.require("mail");
  public static final AttributeType USER_PASSWORD = StandardSchema.require("userPassword");
  public static final AttributeType DESCRIPTION = StandardSchema.require("description");
  public static final AttributeType MEMBER = StandardSchema.require("member");
  public static final AttributeType UNIQUE_MEMBER = StandardSchema.require("uniqueMember");
  public static final AttributeType OWNER = StandardSchema.require("owner");
  public static final AttributeType MEMBER_UID = StandardSchema.require("memberUid");
  public static final AttributeType MEMBER_OF = StandardSchema.require("memberOf");
  public static final AttributeType UID_NUMBER = StandardSchema.require("uidNumber");
  public static final AttributeType GID_NUMBER = StandardSchema.require("gidNumber");
  public static final AttributeType EMPLOYEE_NUMBER = StandardSchema.require("employeeNumber");
  public static final AttributeType SERIAL_NUMBER = StandardSchema.require("serialNumber");
  public static final AttributeType ENTRY_UUID = StandardSchema.require("entryUUID");
  public static final AttributeType OBJECT_SID = StandardSchema.require("objectSid");
  public static final AttributeType USN_CHANGED = StandardSchema.require("uSNChanged");
  public static final AttributeType CREATE_TIMESTAMP = StandardSchema.require("createTimestamp");
  public static final AttributeType MODIFY_TIMESTAMP = StandardSchema.require("modifyTimestamp");
  public static final AttributeType MODIFIERS_NAME = StandardSchema.require("modifiersName");
  public static final AttributeType HAS_SUBORDINATES = StandardSchema.require("hasSubordinates");
  public static final AttributeType NUM_SUBORDINATES = StandardSchema.require("numSubordinates");
  public static final AttributeType STRUCTURAL_OBJECT_CLASS =
      StandardSchema.require("structuralObjectClass");
  public static final AttributeType ENTRY_DN = StandardSchema.require("entryDN");
  public static final AttributeType SUBSCHEMA_SUBENTRY =
      StandardSchema.require("subschemaSubentry");
  public static final AttributeType FORMER_REFERENCE =
      StandardSchema.require("ratchetFormerReference");
  public static final AttributeType PWD_CHANGED_TIME = StandardSchema.require("pwdChangedTime");
  public static final AttributeType PWD_ACCOUNT_LOCKED_TIME =
      StandardSchema.require("pwdAccountLockedTime");
  public static final AttributeType PWD_START_TIME = StandardSchema.require("pwdStartTime");
  public static final AttributeType PWD_END_TIME = StandardSchema.require("pwdEndTime");
  public static final AttributeType PWD_GRACE_USE_TIME = StandardSchema.require("pwdGraceUseTime");
  public static final AttributeType PWD_HISTORY = StandardSchema.require("pwdHistory");
  public static final AttributeType PASSWORD_TIME = StandardSchema.require("ratchetPasswordTime");
  public static final AttributeType RULE_SCOPE = StandardSchema.require("ratchetScope");
  public static final AttributeType LOCKOUT_END = StandardSchema.require("ratchetLockoutEnd");
  public static final AttributeType BAR_MARK = StandardSchema.require("ratchetBarMark");
  public static final AttributeType UNBOUND_MEMBER = StandardSchema.require("ratchetUnboundMember");
  public static final AttributeType CODE_USE = StandardSchema.require("ratchetCodeUse");
  public static final AttributeType CHANGE_LOG_CUT = StandardSchema.require("ratchetChangeLogCut");
  public static final AttributeType PERMIT = StandardSchema.require("ratchetPermit");
  public static final AttributeType SOURCE_KEY = StandardSchema.require("ratchetSourceKey");
  public static final AttributeType LAST_SIGN_IN = StandardSchema.require("ratchetLastSignIn");
  public static final AttributeType MEMBER_END = StandardSchema.require("ratchetMemberEnd");
  public static final AttributeType IDLE_SINCE = StandardSchema.require("ratchetIdleSince");
  public static final AttributeType PWD_RESET = StandardSchema.require("pwdReset");
  public static final AttributeType NS_ACCOUNT_LOCK = StandardSchema.require("nsAccountLock");
  public static final AttributeType ATTRIBUTE_TYPES = StandardSchema.require("attributeTypes");
  public static final AttributeType OBJECT_CLASSES = StandardSchema.require("objectClasses");

  private Types() {}
}
