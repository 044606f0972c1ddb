package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A ratchetReadRule entry, without its members.
 *
 * @param attributes the keys of the types that it is about; none if it is about whole entries
 * @param heirs the keys of the types that have taken over from names which are no longer defined.
 *     An OID may have been used again for something else, so the rule only hides these.
 * @param opens false if it only hides, and gives those whom it admits nothing
 */
public record ReadRule(
    long id,
    Dn name,
    Set<String> attributes,
    Set<String> heirs,
    Scopes scopes,
    Set<Audience> audience,
    boolean opens) {
  static final String CLASS = "ratchetReadRule";

  /** The {@link #hidingDepth} that no rule overrules. */
  static final int OUTRANKS_ALL = Integer.MAX_VALUE;

  /** Who may read, beside administrators and the rule's members. */
  public enum Audience {
    SELF,
    SIGNED_IN,
    ANONYMOUS,
    /** No other rule can admit anyone whom this one does not, and this one opens nothing. */
    NOBODY_ELSE;

    public static @Nullable Audience named(byte[] value) {
      String name = new String(value, UTF_8).strip();
      return Stream.of(values())
          .filter(each -> each.toString().equalsIgnoreCase(name))
          .findAny()
          .orElse(null);
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Null if the entry is no read rule, or one that names nothing to hide or to open. */
  public static @Nullable ReadRule read(Entry entry, Directory directory) {
    if (entry.values(Types.OBJECT_CLASS.attr()).stream().noneMatch(ReadRule::isClass)) {
      return null;
    }
    Schema schema = directory.schema();
    Set<String> attributes =
        entry.values(RuleLimit.ATTRIBUTES.attr()).stream()
            .filter(value -> !RuleLimit.ATTRIBUTES.isNothing(value))
            .map(value -> type(value, schema).key())
            .collect(Collectors.toSet());
    Set<String> heirs =
        attributes.stream()
            .flatMap(schema::heirs)
            .map(AttributeType::key)
            .filter(key -> !attributes.contains(key))
            .collect(Collectors.toSet());
    Set<Audience> audience = EnumSet.noneOf(Audience.class);
    entry.values(schema.attr("ratchetAudience")).stream()
        .map(Audience::named)
        .filter(Objects::nonNull)
        .forEach(audience::add);
    Scopes scopes = Scopes.read(entry);
    if (attributes.isEmpty()
        && (RuleLimit.ATTRIBUTES.wasGiven(entry)
            || (scopes.tops().isEmpty()
                && !(scopes.everywhere() && audience.contains(Audience.ANONYMOUS))))) {
      return null;
    }
    // Nobody can tell whether a rule was meant to lose its last scope, so it does both: it opens
    // nothing, and hides its attributes everywhere.
    boolean lostScopes = !scopes.everywhere() && scopes.tops().isEmpty();
    boolean wholeBase =
        lostScopes || scopes.tops().stream().anyMatch(top -> directory.base().isWithin(top.name()));
    return new ReadRule(
        entry.id(),
        entry.dn(),
        attributes,
        heirs,
        wholeBase ? Scopes.EVERYWHERE : scopes,
        audience,
        !lostScopes && entry.isWithin(EntryId.CONFIG) && !audience.contains(Audience.NOBODY_ELSE));
  }

  public static boolean isClass(byte[] objectClass) {
    return isClass(objectClass, CLASS);
  }

  /** Whether the value is a built-in class's name or its OID. */
  public static boolean isClass(byte[] objectClass, String name) {
    return Schema.standard().objectClass(new String(objectClass, UTF_8).strip())
            instanceof ObjectClass named
        && named.name().equals(name);
  }

  public static AttributeType type(byte[] name, Schema schema) {
    return schema.type(new String(name, UTF_8).strip());
  }

  /** The rule as it applies to its {@link #heirs}. */
  ReadRule forHeirs() {
    return new ReadRule(id, name, heirs, Set.of(), scopes, audience, false);
  }

  public boolean isAbout(AttributeType type) {
    return attributes.contains(type.key())
        || heirs.contains(type.key())
        || (type.supertype() instanceof AttributeType above && isAbout(above));
  }

  /** How deep the scope is by which it shows the entry to those whom it admits. */
  public int openingDepth(Entry entry) {
    return opens ? scopes.depth(entry) : Scopes.NOT_COVERED;
  }

  /** The same for hiding it from others. Nobody knows which subtree an orphan came from. */
  public int hidingDepth(Entry entry) {
    int depth = scopes.hidingDepth(entry);
    boolean outranksAll =
        (!scopes.everywhere() && entry.isWithin(EntryId.LOST_AND_FOUND))
            || (depth != Scopes.NOT_COVERED && audience.contains(Audience.NOBODY_ELSE));
    return outranksAll ? OUTRANKS_ALL : depth;
  }

  /** Whether it admits the caller to every entry that it covers. */
  public boolean admits(Rights rights) {
    return audience.contains(Audience.ANONYMOUS)
        || (audience.contains(Audience.SIGNED_IN) && !rights.caller().isAnonymous())
        || rights.grants().readRules().contains(id);
  }

  public boolean admits(Rights rights, Entry entry) {
    return admits(rights)
        || (audience.contains(Audience.SELF) && entry.id() == rights.caller().id());
  }
}
