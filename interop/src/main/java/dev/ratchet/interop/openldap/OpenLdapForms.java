package dev.ratchet.interop.openldap;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.MatchingRule;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.StringPrep;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.signin.Bar;
import dev.ratchet.security.signin.Way;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An entry as OpenLDAP takes it, for the feed and for exports. One value that it refuses would stop
 * either. An account that is barred here stays barred.
 */
public final class OpenLdapForms {
  private static final String OWN_PREFIX = "ratchet";
  private static final byte[] LOCKED_FOR_GOOD = "000001010000Z".getBytes(UTF_8);

  /** OpenLDAP misreads much later times. */
  private static final long FAR_AHEAD = Instant.parse("2100-01-01T00:00:00Z").toEpochMilli();

  private static final Set<AttributeType> TRANSLATED =
      Set.of(
          Types.NS_ACCOUNT_LOCK,
          Types.PWD_ACCOUNT_LOCKED_TIME,
          Types.PWD_START_TIME,
          Types.PWD_END_TIME,
          Types.USER_PASSWORD);

  /** OpenLDAP has attributes of its own for these. */
  private static final Set<Bar> TIMED = Set.of(Bar.LOCKED_OUT, Bar.NOT_STARTED, Bar.ENDED);

  private static final Set<MatchingRule> IGNORING_CASE =
      Set.of(
          MatchingRule.CASE_IGNORE,
          MatchingRule.CASE_IGNORE_LIST,
          MatchingRule.DN,
          MatchingRule.UNIQUE_MEMBER);

  private static final Pattern BEFORE_A_MARK = Pattern.compile("[\\p{L}\\p{Nl}](?=\\p{M})");

  private OpenLdapForms() {}

  /**
   * An account that stays barred must come without its password. A consumer replaces that with many
   * an edit, and its password policy then lifts the lock.
   */
  public static List<Attribute> forConsumer(
      Entry entry, List<Attribute> attributes, Schema schema) {
    // A policy's change sends no entry again, so a consumer times such a lockout by itself.
    return of(
        entry,
        attributes,
        schema,
        showsDisable(entry, attributes),
        lock -> Account.storedEnd(entry, lock));
  }

  /** Whether every entry has the same values of the attribute there as here, odd names aside. */
  public static boolean keeps(Attr attr) {
    AttributeType type = attr.type();
    return !isOwn(type)
        && attr.view() == null
        && hasKnownOptions(attr)
        && !TRANSLATED.contains(type)
        && !OpenLdapValues.mayRespell(type);
  }

  /** Translates those of the entry's attributes that are to be sent. */
  public static List<Attribute> forExport(
      Entry entry,
      List<Attribute> attributes,
      Schema schema,
      Configuration configuration,
      long now) {
    boolean barred =
        showsDisable(entry, attributes)
            || (!Account.passwords(entry).isEmpty()
                && Way.HASH.staysClosedWithout(TIMED, entry, configuration, now));
    return of(
        entry, attributes, schema, barred, lock -> Account.lockoutEnd(entry, lock, configuration));
  }

  /** A lock must not tell a consumer what is hidden from it. */
  private static boolean showsDisable(Entry entry, List<Attribute> shown) {
    return (entry.conflicted() && !Account.passwords(entry).isEmpty())
        || shown.stream()
            .filter(each -> each.attr().type().equals(Types.NS_ACCOUNT_LOCK))
            .flatMap(each -> each.values().stream())
            .anyMatch(Bars::isTrue);
  }

  private static List<Attribute> of(
      Entry entry,
      List<Attribute> attributes,
      Schema schema,
      boolean barred,
      Function<byte[], @Nullable Long> lockoutEnd) {
    Map<Attr, List<byte[]>> forms = new LinkedHashMap<>();

    for (Attribute attribute : attributes) {
      Attr attr = attribute.attr();
      AttributeType type = attr.type();
      if (!type.equals(Types.NS_ACCOUNT_LOCK)
          && !isOwn(type)
          && !isStrayView(type, entry)
          && hasKnownOptions(attr)) {
        List<byte[]> values = forms.computeIfAbsent(encoded(attr), _ -> new ArrayList<>());
        attribute.values().forEach(value -> forms(type, value, schema).forEach(values::add));
      }
    }
    if (barred) {
      forms.put(Types.PWD_ACCOUNT_LOCKED_TIME.attr(), new ArrayList<>(List.of(LOCKED_FOR_GOOD)));
    } else if (forms.containsKey(Types.PWD_ACCOUNT_LOCKED_TIME.attr())
        && Account.lock(entry) instanceof byte[] lock) {
      translateLockout(lock, lockoutEnd.apply(lock), forms, schema);
    }
    Rdn rdn = entry.dn().rdn();
    Rdn form = OpenLdapNames.of(rdn, schema);
    if (!form.equals(rdn)) {
      forms
          .computeIfAbsent(Types.CN.attr(), _ -> new ArrayList<>())
          .add(form.avas().getFirst().value());
      forms
          .computeIfAbsent(Types.OBJECT_CLASS.attr(), _ -> new ArrayList<>())
          .add("extensibleObject".getBytes(UTF_8));
    }
    List<Attribute> result = new ArrayList<>();
    forms.forEach((attr, values) -> {
      if (!values.isEmpty()) {
        result.add(Attribute.of(attr, distinct(attr.type(), values, schema)));
      }
    });
    return result;
  }

  /**
   * A lockout's start stays in the entry after its end. OpenLDAP would time it by its own policy,
   * and ignore a start that lies ahead, which is how an import keeps a lockout's end.
   */
  private static void translateLockout(
      byte[] lock, @Nullable Long known, Map<Attr, List<byte[]>> forms, Schema schema) {
    Attr start = Types.PWD_ACCOUNT_LOCKED_TIME.attr();
    long end = known != null ? known : Times.millis(lock, Account.NEVER);
    if (Bars.isPermanent(lock) || end >= FAR_AHEAD) {
      forms.put(start, new ArrayList<>(List.of(LOCKED_FOR_GOOD)));
      return;
    }
    byte[] time = Times.text(end).getBytes(UTF_8);
    forms.put(schema.attr("pwdAccountTmpLockoutEnd"), new ArrayList<>(List.of(time)));
    if (known != null) {
      forms.remove(start);
    }
  }

  static boolean isOwn(AttributeType type) {
    return type.id() >= 0 && type.key().startsWith(OWN_PREFIX);
  }

  /**
   * A tool for Active Directory may write these to any entry. A consumer has their definitions only
   * if it takes that server's classes.
   */
  private static boolean isStrayView(AttributeType type, Entry entry) {
    return type.supplied()
        && type.view() != null
        && entry.values(Types.OBJECT_CLASS.attr()).stream()
            .flatMap(name -> Stream.ofNullable(entry.schema().objectClass(new String(name, UTF_8))))
            .allMatch(each -> Schema.standard().objectClass(each.name()) != null);
  }

  private static boolean hasKnownOptions(Attr attr) {
    return attr.options().stream().allMatch(each -> each.matches("binary|lang-.*"));
  }

  private static Attr encoded(Attr attr) {
    return attr.isBinary() == OpenLdapValues.needsBinaryOption(attr.type().syntax())
        ? attr
        : attr.inOtherEncoding();
  }

  private static Stream<byte[]> forms(AttributeType type, byte[] value, Schema schema) {
    if (type.equals(Types.OBJECT_CLASS) || type.equals(Types.STRUCTURAL_OBJECT_CLASS)) {
      return classes(value).limit(type.singleValued() ? 1 : 2);
    }
    if (type.equals(Types.PWD_START_TIME) || type.equals(Types.PWD_END_TIME)) {
      return Stream.of(withinReach(value, type.equals(Types.PWD_START_TIME) ? FAR_AHEAD : 0));
    }
    return Stream.ofNullable(OpenLdapValues.of(type, value, schema));
  }

  /** The nearest time that OpenLDAP reads rightly. One that nobody can read bars the account. */
  private static byte[] withinReach(byte[] time, long ifUnreadable) {
    long millis = Times.millis(time, ifUnreadable);
    return millis > 0 && millis < FAR_AHEAD
        ? time
        : Times.text(Math.clamp(millis, 0, FAR_AHEAD)).getBytes(UTF_8);
  }

  /**
   * Under the base, Ratchet's own auxiliary classes go with their attributes. Its others are those
   * of cn=LostAndFound and of a rule that lost its parent. A subentry is an ordinary entry here,
   * which OpenLDAP would hide even from its consumer.
   */
  private static Stream<byte[]> classes(byte[] value) {
    String name = new String(value, UTF_8).toLowerCase(Locale.ROOT);
    ObjectClass own = name.startsWith(OWN_PREFIX) ? Schema.standard().objectClass(name) : null;
    if (own == null && !name.equals("subentry")) {
      return Stream.of(value);
    } else if (own != null && own.kind() != ObjectClass.Kind.STRUCTURAL) {
      return Stream.empty();
    }
    return Stream.of("organizationalRole", "extensibleObject").map(each -> each.getBytes(UTF_8));
  }

  /**
   * Two values may have one form, and an import keeps several where one is allowed. One that is
   * compared without NFKC here may equal any other there.
   */
  private static List<byte[]> distinct(AttributeType type, List<byte[]> values, Schema schema) {
    if (values.size() > 1 && !type.standIn()) {
      byte[] first = values.getFirst();
      if (values.removeIf(StringPrep::skipsNfkc) && values.isEmpty()) {
        values.add(first);
      }
      Set<ByteBuffer> seen = new HashSet<>();
      values.removeIf(value -> !seen.add(schema.identity(type, value)));
      if (IGNORING_CASE.contains(type.rule())
          && values.stream().anyMatch(value -> foldedFirst(value) != null)) {
        seen.clear();
        values.removeIf(value ->
            !seen.add(
                schema.identity(type, Objects.requireNonNullElse(foldedFirst(value), value))));
      }
    }
    return type.singleValued() ? values.subList(0, 1) : values;
  }

  /**
   * OpenLDAP folds case before it joins a letter and its marks, and Ratchet after. That differs for
   * letters such as ǰ, whose capital has no joined form. Null if the value has no mark.
   */
  private static byte @Nullable [] foldedFirst(byte[] value) {
    Matcher marked = BEFORE_A_MARK.matcher(new String(value, UTF_8));
    return marked.find()
        ? marked
            .replaceAll(
                letter -> Character.toString(Character.toLowerCase(letter.group().codePointAt(0))))
            .getBytes(UTF_8)
        : null;
  }
}
