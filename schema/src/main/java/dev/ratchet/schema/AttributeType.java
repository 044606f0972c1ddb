package dev.ratchet.schema;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An attribute type. Each built-in one has a single instance, which every schema shares. */
public final class AttributeType {
  static final int SINGLE = 1;
  static final int OPERATIONAL = 2;
  static final int READ_ONLY = 4;
  static final int ORDERED = 8;
  static final int SUBSTRINGS = 16;
  static final int UNKNOWN = 32;
  static final int SUPPLIED = 64;
  static final int DATED_NAMES = 128;

  private final int id;
  private final String oid;
  private final List<String> names;
  private final String key;
  private final @Nullable AttributeType supertype;
  private final Syntax syntax;
  private final @Nullable MatchingRule equality;
  private final int flags;
  private final long ruleSinceMillis;
  private final List<RulePeriod> rulePeriods;
  private final @Nullable View view;
  private final Attr attr;

  AttributeType(
      int id,
      String oid,
      List<String> names,
      @Nullable AttributeType supertype,
      Syntax syntax,
      @Nullable MatchingRule equality,
      int flags,
      long ruleSinceMillis,
      List<RulePeriod> formerRules) {
    this.ruleSinceMillis = ruleSinceMillis;
    this.id = id;
    this.oid = oid;
    this.names = names;
    this.key = names.getFirst().toLowerCase(Locale.ROOT);
    this.supertype = supertype;
    this.syntax = syntax;
    this.equality = equality;
    this.flags = flags;
    rulePeriods =
        Stream.concat(
                formerRules.stream(),
                Stream.of(new RulePeriod(rule(), ruleSinceMillis, Long.MAX_VALUE)))
            .toList();
    this.view = View.withKey(key);
    this.attr = new Attr(this, List.of());
  }

  static AttributeType unknown(String name, long ruleSinceMillis, List<RulePeriod> formerRules) {
    return new AttributeType(
        -1,
        name,
        List.of(name),
        null,
        Syntax.OCTET_STRING,
        MatchingRule.CASE_IGNORE,
        UNKNOWN | SUBSTRINGS,
        ruleSinceMillis,
        formerRules);
  }

  /** For a built-in type, a number below 512 that never changes; otherwise -1. */
  public int id() {
    return id;
  }

  public String oid() {
    return oid;
  }

  public String name() {
    return names.getFirst();
  }

  /** The name and its aliases. */
  public List<String> names() {
    return names;
  }

  /** The lower-case name. */
  public String key() {
    return key;
  }

  /** This type with no options. */
  public Attr attr() {
    return attr;
  }

  /** False for the stand-in of a name that the schema lacks. */
  public boolean known() {
    return (flags & UNKNOWN) == 0;
  }

  /** Whether this only marks a name that an import met, until its real definition is added. */
  public boolean standIn() {
    return oid.startsWith(Definitions.STAND_IN_ARC);
  }

  /** Whether it is of the {@link SuppliedSchema}. Any entry may have such an attribute. */
  public boolean supplied() {
    return (flags & SUPPLIED) != 0;
  }

  /** Whether its values are the DNs of some past moment, which no later rename may change. */
  public boolean holdsDatedNames() {
    return (flags & DATED_NAMES) != 0;
  }

  public @Nullable View view() {
    return view;
  }

  public boolean singleValued() {
    return (flags & SINGLE) != 0;
  }

  public boolean operational() {
    return (flags & OPERATIONAL) != 0;
  }

  public boolean userModifiable() {
    return (flags & READ_ONLY) == 0;
  }

  public Syntax syntax() {
    return syntax;
  }

  public @Nullable AttributeType supertype() {
    return supertype;
  }

  public @Nullable MatchingRule equality() {
    return equality;
  }

  public @Nullable MatchingRule ordering() {
    return (flags & ORDERED) != 0 ? equality : null;
  }

  public @Nullable MatchingRule substring() {
    return (flags & SUBSTRINGS) != 0 ? equality : null;
  }

  /** The rule that tells this type's values apart, even if filters may not compare them. */
  public MatchingRule rule() {
    return equality == null ? MatchingRule.OCTET_STRING : equality;
  }

  /** Since when its {@link #rule} is known to have held: 0 for always, and never if unknown. */
  public long ruleSinceMillis() {
    return ruleSinceMillis;
  }

  /** When it is known to have had each rule. Today's comes last. */
  public List<RulePeriod> rulePeriods() {
    return rulePeriods;
  }

  /** Whether the values are distinguished names. */
  public boolean holdsNames() {
    return equality == MatchingRule.DN || equality == MatchingRule.UNIQUE_MEMBER;
  }

  /** Whether a write of it sets the account's password. */
  public boolean isPassword() {
    return equals(Types.USER_PASSWORD) || view == View.UNICODE_PASSWORD;
  }

  /** True for the type itself too. */
  public boolean isSubtypeOf(AttributeType other) {
    return equals(other) || (supertype != null && supertype.isSubtypeOf(other));
  }

  /** The form in which equal values are identical. A malformed value stands for itself. */
  public byte[] normalize(byte[] value) {
    return normalize(value, 0, value.length);
  }

  public byte[] normalize(byte[] buffer, int offset, int length) {
    byte[] normalized = rule().normalize(buffer, offset, length);
    return normalized != null ? normalized : Arrays.copyOfRange(buffer, offset, offset + length);
  }

  /** The form that filters compare and indexes hold. A malformed value stands for itself. */
  public byte[] prepare(byte[] value) {
    return prepare(value, 0, value.length);
  }

  public byte[] prepare(byte[] buffer, int offset, int length) {
    byte[] prepared = rule().prepare(buffer, offset, length);
    return prepared != null ? prepared : Arrays.copyOfRange(buffer, offset, offset + length);
  }

  int flags() {
    return flags;
  }

  @Override
  public boolean equals(Object other) {
    return this == other || (id < 0 && other instanceof AttributeType type && key.equals(type.key));
  }

  @Override
  public int hashCode() {
    return key.hashCode();
  }

  @Override
  public String toString() {
    return name();
  }
}
