package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.LockoutEnd;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.BinaryIds;
import dev.ratchet.schema.Category;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.password.UpgradeSalt;
import dev.ratchet.state.AttributeState;
import dev.ratchet.write.request.Mod;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and writes the attributes that hold an account's state. */
public final class Account {
  public static final long NEVER = Times.NEVER;

  private static final int SMALL_ENTRY_BYTES = 32 << 10;
  private static final int SMALL_ATTRIBUTE_BYTES = 4 << 10;

  private Account() {}

  /** The account without photos and the like, to be kept while its hash waits among hundreds. */
  public static Entry light(Entry entry) {
    return entry.storedBytes() <= SMALL_ENTRY_BYTES ? entry : entry.without(Account::isBallast);
  }

  private static boolean isBallast(AttributeState attribute) {
    AttributeType type = Schema.standard().attr(attribute.name()).type();
    return !type.operational()
        && !type.equals(Types.USER_PASSWORD)
        && attribute.values().stream().mapToLong(value -> value.length).sum()
            > SMALL_ATTRIBUTE_BYTES;
  }

  /** Whether somebody is meant to sign in as the entry, unlike a group, a unit or a token. */
  public static boolean isOne(Entry entry) {
    return entry.row().attribute(Types.USER_PASSWORD.name()) != null
        || entry.showsAsAccount()
        || isOfClass(entry, "krbPrincipalAux")
        || entry.row().attribute("krbPrincipalName") != null;
  }

  /** With members or without. A group may have a password. */
  public static boolean isOfGroupClass(Entry entry) {
    List<byte[]> classes = entry.values(Types.OBJECT_CLASS.attr());
    return Category.of(classes, entry.schema()) instanceof Category category
        ? category == Category.GROUP
        : classes.stream()
            .flatMap(name -> Stream.ofNullable(entry.schema().objectClass(new String(name, UTF_8))))
            .flatMap(kind -> Stream.concat(kind.required().stream(), kind.allowed().stream()))
            .anyMatch(type -> type.equals(Types.MEMBER) || type.equals(Types.UNIQUE_MEMBER));
  }

  /** Subclasses count. */
  public static boolean isOfClass(Entry entry, String name) {
    Schema schema = entry.schema();
    return schema.objectClass(name) instanceof ObjectClass kind
        && entry.values(Types.OBJECT_CLASS.attr()).stream()
            .anyMatch(value ->
                schema.objectClass(new String(value, UTF_8)) instanceof ObjectClass own
                    && own.isSubclassOf(kind));
  }

  public static List<byte[]> passwords(Entry entry) {
    return entry.values(Types.USER_PASSWORD.attr());
  }

  /** What guesses at the account are counted against. One without a password has its entryUUID. */
  public static byte[] guessedAt(Entry entry) {
    List<byte[]> passwords = passwords(entry);
    return passwords.isEmpty() ? BinaryIds.guid(entry.uuid()) : passwords.getFirst();
  }

  /**
   * What a sign-in rests on that was checked elsewhere: the newest password, or the lack of one.
   */
  public static byte[] newestProof(Entry entry) {
    List<byte[]> passwords = passwords(entry);
    return passwords.isEmpty() ? guessedAt(entry) : passwords.getLast();
  }

  static boolean isBoolean(byte[] value) {
    return Bars.isTrue(value) || new String(value, UTF_8).strip().equalsIgnoreCase("false");
  }

  /** That of the last write to its passwords. */
  public static long passwordVersion(Entry entry) {
    return entry.version(Types.USER_PASSWORD.name());
  }

  /**
   * Whether it holds the password of that version under a stronger hash. Only such an upgrade has a
   * version that lies behind its time.
   */
  public static boolean holdsUpgradeOf(Entry entry, long passwordVersion) {
    return entry.state().attribute(Types.USER_PASSWORD.name()) instanceof AttributeState.Whole whole
        && whole.version() == passwordVersion
        && passwordVersion < whole.stamp().timeMillis()
        && whole.count() == 1;
  }

  /** Names the only password of an account, for the {@link UpgradeSalt} of its stronger hash. */
  public static byte[] origin(Entry entry) {
    return new ByteWriter()
        .raw(BinaryIds.guid(entry.uuid()))
        .signedVarLong(passwordVersion(entry))
        .toArray();
  }

  /** What a sign-in knows that has matched this stored value. */
  public static List<byte[]> proved(Entry entry, byte[] matched) {
    return passwords(entry).size() == 1 ? List.of(matched, origin(entry)) : List.of(matched);
  }

  /** The stored values that are upgrades of any of these origins. */
  static List<byte[]> upgradesOf(Entry entry, List<byte[]> origins) {
    return passwords(entry).stream()
        .filter(stored -> origins.stream().anyMatch(origin -> UpgradeSalt.isIn(stored, origin)))
        .toList();
  }

  public static boolean holdsAny(Entry entry, List<byte[]> passwords) {
    return passwords(entry).stream()
        .anyMatch(stored -> passwords.stream().anyMatch(each -> Arrays.equals(each, stored)));
  }

  public static boolean mustChangePassword(Entry entry) {
    return Bars.isTrue(entry.first(Types.PWD_RESET.attr()));
  }

  public static byte @Nullable [] lock(Entry entry) {
    return entry.first(Types.PWD_ACCOUNT_LOCKED_TIME.attr());
  }

  /** By the values of pwdStartTime. With an unreadable one it never starts. */
  public static long start(List<byte[]> times) {
    return times.isEmpty() ? Long.MIN_VALUE : Times.millis(times.getFirst(), NEVER);
  }

  /** By the values of pwdEndTime. With an unreadable one it has ended. */
  public static long end(List<byte[]> times) {
    return times.isEmpty() ? NEVER : Times.millis(times.getFirst(), 0);
  }

  /** A lockout that was stored without its end lasts as the policy says now. */
  public static long lockoutEnd(Entry entry, byte[] lock, Configuration configuration) {
    return lockoutEnd(entry, lock, entry.first(Types.LOCKOUT_END.attr()), configuration);
  }

  /** The same, if the entry had this ratchetLockoutEnd. */
  public static long lockoutEnd(
      @Nullable Entry entry, byte[] lock, byte @Nullable [] stored, Configuration configuration) {
    return stored != null && LockoutEnd.millis(lock, stored) instanceof Long end
        ? end
        : configuration.policy(entry).lockoutEnd(Times.millis(lock, 0));
  }

  public static @Nullable Long storedEnd(Entry entry, byte[] lock) {
    return entry.first(Types.LOCKOUT_END.attr()) instanceof byte[] value
        ? LockoutEnd.millis(lock, value)
        : null;
  }

  public static Mod endOf(byte[] lock, long end) {
    return Mod.replace(Types.LOCKOUT_END, LockoutEnd.text(lock, end));
  }

  public static Mod timestamp(AttributeType type, long millis) {
    return Mod.replace(type, Times.text(millis));
  }
}
