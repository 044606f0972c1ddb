package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.published.Dependence;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.BinaryIds;
import dev.ratchet.schema.Category;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Domain;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out each {@link View} of one entry. */
record ViewValues(Entry entry, EntryFinder lookup) {
  // The values of sAMAccountType ([MS-SAMR] 2.2.1.9).
  private static final int USER_OBJECT = 0x30000000;
  private static final int MACHINE_ACCOUNT = 0x30000001;

  private static final int WHOLE_SECONDS_DIGITS = 14;

  List<byte[]> of(View view) {
    List<byte[]> stored = stored(view);
    if (view.isDefault() && !stored.isEmpty() && !followsGroupType(view)) {
      return stored;
    }
    return switch (view) {
      case CONTROL_FLAGS -> ofAccount(controlFlags(stored));
      case ACCOUNT_EXPIRES ->
          ofAccount(
              first(Types.PWD_END_TIME) instanceof byte[] end ? Times.ticks(end) : Times.NEVER);
      case PASSWORD_LAST_SET -> ofAccount(passwordLastSet(stored));
      case LOCKOUT_TIME -> ofAccount(lockoutTime());
      case UNICODE_PASSWORD -> List.of();
      case ACCOUNT_NAME ->
          entry.values((category() == Category.GROUP ? Types.CN : Types.UID).attr());
      case PRINCIPAL_NAME -> principalNames();
      case ACCOUNT_TYPE ->
          category() == Category.GROUP
              ? text(GroupType.of(entry).accountType())
              : ofAccount(category() == Category.COMPUTER ? MACHINE_ACCOUNT : USER_OBJECT);
      case GROUP_TYPE -> category() == Category.GROUP ? text(GroupType.USUAL) : List.of();
      case CATEGORY -> categoryName(stored);
      case OWN_NAME -> List.of(entry.dnBytes());
      case GUID -> List.of(BinaryIds.guid(entry.uuid()));
      case WHEN_CREATED -> time(DerivedAttributes.time(entry.row().createdSeconds()));
      case WHEN_CHANGED -> time(entry.dates().modifyTimestamp());
      case TOKEN_GROUPS -> entry.sidsOf(Dependence.ofGroups(this::securityGroups));
    };
  }

  /** An imported sAMAccountType tells what the group was before its groupType was last written. */
  private boolean followsGroupType(View view) {
    return view == View.ACCOUNT_TYPE
        && category() == Category.GROUP
        && !stored(View.GROUP_TYPE).isEmpty();
  }

  private long[] securityGroups() {
    return Members.closure(
        entry.groupsOnce(),
        id ->
            lookup.entry(id) instanceof Entry group && !GroupType.of(group).isMailingList()
                ? group.groupsOnce()
                : null);
  }

  /** Only the flags that have no place in the account's state are stored. */
  private long controlFlags(List<byte[]> stored) {
    long flags =
        !stored.isEmpty()
            ? ControlFlags.of(stored) & ~(ControlFlags.DISABLED | ControlFlags.COMPUTED)
            : category() == Category.COMPUTER
                ? ControlFlags.WORKSTATION
                : ControlFlags.NORMAL_ACCOUNT;
    return Bars.disabled(entry) ? flags | ControlFlags.DISABLED : flags;
  }

  /** A password with no date of its own has the imported one, or else is as old as its entry. */
  private long passwordLastSet(List<byte[]> stored) {
    if (Bars.isTrue(first(Types.PWD_RESET))) {
      return 0;
    } else if (first(Types.PWD_CHANGED_TIME) instanceof byte[] changed) {
      return Times.ticks(changed);
    }
    long imported = ControlFlags.of(stored);
    return imported > 0
        ? imported
        : Times.ticks(DerivedAttributes.time(entry.row().createdSeconds()));
  }

  /** A lockout's start stays in the entry after its end. */
  private long lockoutTime() {
    byte[] lock = first(Types.PWD_ACCOUNT_LOCKED_TIME);
    if (lock == null || Bars.isPermanent(lock)) {
      return 0;
    }
    boolean over =
        first(Types.LOCKOUT_END) instanceof byte[] stored
            && LockoutEnd.millis(lock, stored) instanceof Long end
            && end / 1000 <= lookup.published().nowSeconds();
    return over ? 0 : Times.ticks(lock);
  }

  /** An account that came from Active Directory without one keeps none, as there. */
  private List<byte[]> principalNames() {
    String domain = Domain.dnsName(base());
    return domain.isEmpty() || !stored(View.ACCOUNT_NAME).isEmpty()
        ? List.of()
        : entry.values(Types.UID.attr()).stream()
            .map(uid -> (new String(uid, UTF_8) + "@" + domain).getBytes(UTF_8))
            .toList();
  }

  /** A stored value counts only if classes cannot give it, so that their index finds the others. */
  private List<byte[]> categoryName(List<byte[]> stored) {
    if (stored.size() == 1 && Category.named(new String(stored.getFirst(), UTF_8)) == null) {
      return stored;
    }
    return category() instanceof Category category ? text(category.dn(base())) : List.of();
  }

  private List<byte[]> ofAccount(long number) {
    return isAccount() ? text(number) : List.of();
  }

  /** Whether it has a password is a secret, and so is not asked. */
  boolean isAccount() {
    Category category = category();
    return category == Category.COMPUTER
        || (category == Category.PERSON && !entry.hasClass("contact"))
        || entry.hasClass("simpleSecurityObject")
        || entry.hasClass("posixAccount")
        || !stored(View.CONTROL_FLAGS).isEmpty()
        || Stream.of(
                Types.NS_ACCOUNT_LOCK,
                Types.PWD_END_TIME,
                Types.PWD_RESET,
                Types.PWD_ACCOUNT_LOCKED_TIME)
            .anyMatch(bar -> first(bar) != null);
  }

  private @Nullable Category category() {
    return Category.of(entry.values(Types.OBJECT_CLASS.attr()), entry.schema());
  }

  private List<byte[]> stored(View view) {
    return entry.storedAttribute(view.attr(entry.schema())) instanceof Attribute held
        ? held.values()
        : List.of();
  }

  private byte @Nullable [] first(AttributeType type) {
    return entry.first(type.attr());
  }

  private Dn base() {
    return lookup.published().identity().base();
  }

  /** Clients parse exactly the form 20270105120000.0Z. */
  private static List<byte[]> time(byte[] generalized) {
    return text(new String(generalized, 0, WHOLE_SECONDS_DIGITS, UTF_8) + ".0Z");
  }

  private static List<byte[]> text(Object value) {
    return List.of(value.toString().getBytes(UTF_8));
  }
}
