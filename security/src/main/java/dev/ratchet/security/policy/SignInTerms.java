package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.ControlFlags;
import dev.ratchet.directory.entry.DeletedName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.AttributeState;
import dev.ratchet.write.request.Mod;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an account from another server asks of a sign-in, beside its password. Of second factors
 * only TOTP can be checked, so an account that needs another cannot sign in.
 */
public final class SignInTerms {
  public static final String TOKEN = "oathtotptoken";
  public static final String TOKEN_PARAMETERS = "oathtotpparams";
  private static final Set<String> TOKEN_PARTS =
      Set.of(
          "oathsecret",
          TOKEN_PARAMETERS,
          "oathotplength",
          "oathtotptimestepperiod",
          "oathhmacalgorithm");
  private static final String SHARED_SECRET = "ds-auth-totp-shared-secret";

  static final String HOURS = "logonhours";
  static final int HOURS_BYTES = 21;

  /** By the attribute's key, whether its values ask for more than a password. */
  private static final Map<String, Predicate<List<byte[]>>> FACTORS =
      Map.of(
          TOKEN,
          _ -> true,
          "oathhotptoken",
          _ -> true,
          SHARED_SECRET,
          _ -> true,
          "ipauserauthtype",
          kinds -> kinds.stream().noneMatch(SignInTerms::takesPasswordAlone),
          ControlFlags.KEY,
          flags -> (ControlFlags.of(flags) & ControlFlags.SMART_CARD_REQUIRED) != 0);

  private SignInTerms() {}

  public static boolean hasToken(Entry account) {
    return account.row().attribute(TOKEN) instanceof AttributeState token
        && !token.values().isEmpty();
  }

  /** Whether the entry has, or is being given, some of what makes a token's codes. */
  public static boolean mayBeToken(@Nullable Entry entry, List<Mod> mods) {
    return mods.stream().anyMatch(mod -> TOKEN_PARTS.contains(mod.attr().type().key()))
        || (entry != null
            && entry.anyAttribute(
                attr -> TOKEN_PARTS.contains(attr.type().key()), (_, _, _, _) -> true));
  }

  /** The name in an attribute by which an account leads to its token, or that to its parameters. */
  public static @Nullable Dn named(Entry entry, String attribute) {
    return entry.first(entry.schema().attr(attribute)) instanceof byte[] value
            && Dn.parseOrNull(value) instanceof Dn dn
            && !dn.isRoot()
        ? dn
        : null;
  }

  /** Finds the accounts that have any {@link #tokenNames}. */
  public static Filter tokenUsers(Schema schema) {
    return anyPresent(Set.of(TOKEN, TOKEN_PARAMETERS), schema);
  }

  /** Finds the entries that {@link #mayBeToken may be tokens}. */
  public static Filter tokens(Schema schema) {
    return anyPresent(TOKEN_PARTS, schema);
  }

  private static Filter anyPresent(Set<String> attributes, Schema schema) {
    List<Filter> terms =
        attributes.stream()
            .map(schema::attr)
            .filter(attr -> attr.type().known())
            .<Filter>map(Filter.Present::new)
            .toList();
    return terms.isEmpty() ? Filter.Constant.FALSE : new Filter.Or(terms);
  }

  /** The names under which a sign-in looks for the account's token and its parameters. */
  public static List<Dn> tokenNames(Entry account, Directory directory) {
    Dn name = named(account, TOKEN);
    Entry token = name == null ? account : directory.get(name);
    return Stream.concat(
            Stream.ofNullable(name),
            Stream.ofNullable(token == null ? null : named(token, TOKEN_PARAMETERS)))
        .map(dn -> Objects.requireNonNullElse(DeletedName.lastName(dn), dn))
        .toList();
  }

  /** Whether the attribute is only about a second factor: which there is, or its codes. */
  public static boolean isOfFactor(AttributeType type) {
    return type.key().startsWith("oath")
        || (FACTORS.containsKey(type.key()) && !type.key().equals(ControlFlags.KEY));
  }

  /** Whether it asks for one that cannot be checked. */
  public static boolean needsSecondFactor(Entry account) {
    return account.anyAttribute(
        attr -> FACTORS.containsKey(attr.type().key()) && !attr.key().equals(TOKEN),
        (attr, ber, offset, length) ->
            isFactor(attr.type().key(), new Attribute(attr, ber, offset, length).values()));
  }

  /** Whether this secret is all that shows an account to have a second factor. */
  public static boolean isSecretFactor(AttributeType type) {
    return type.key().equals(SHARED_SECRET);
  }

  public static boolean isFactor(String key, List<byte[]> values) {
    return !values.isEmpty() && FACTORS.getOrDefault(key, _ -> false).test(values);
  }

  /** logonHours has a bit for each hour of the week, from Sunday at midnight UTC. */
  public static boolean outsideItsHours(Entry account, long now) {
    if (account.row().attribute(HOURS) == null) {
      return false;
    }
    ZonedDateTime time = Instant.ofEpochMilli(now).atZone(ZoneOffset.UTC);
    int hour = time.getDayOfWeek().getValue() % 7 * 24 + time.getHour();
    return !hours(account).get(hour);
  }

  public static boolean hasOpenAndClosedHours(Entry account) {
    int open = hours(account).cardinality();
    return open > 0 && open < HOURS_BYTES * Byte.SIZE;
  }

  /** Those of the week in which the account may sign in. */
  public static BitSet hours(Entry account) {
    return hours(
        account.attributes().stream()
            .filter(attribute -> attribute.attr().type().key().equals(HOURS))
            .flatMap(attribute -> attribute.values().stream())
            .toList());
  }

  static BitSet hours(List<byte[]> values) {
    BitSet open = new BitSet();
    open.set(0, HOURS_BYTES * Byte.SIZE);
    values.forEach(value -> open.and(BitSet.valueOf(value)));
    return open;
  }

  /** Whether every sign-in reads the attribute. It goes by the name, whatever the schema says. */
  public static boolean isTerm(AttributeType type) {
    return ForeignAttributes.treatment(type.key()) == ForeignAttributes.Treatment.TERM;
  }

  /** FreeIPA's "disabled" turns the account's own setting off. */
  private static boolean takesPasswordAlone(byte[] kind) {
    String name = new String(kind, UTF_8).strip();
    return name.equalsIgnoreCase("password") || name.equalsIgnoreCase("disabled");
  }
}
