package dev.ratchet.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The built-in schema plus an administrator's additions. Immutable, and safe to share. */
public final class Schema {
  private static final Schema STANDARD =
      new Schema(
          StandardSchema.TYPES,
          StandardSchema.CLASSES,
          List.of(),
          List.of(),
          Map.of(),
          Map.of(),
          FormerTypes.NONE);

  private static final Schema INITIAL =
      new Schema(
          Additions.join(StandardSchema.TYPES, SuppliedSchema.TYPES),
          Additions.join(StandardSchema.CLASSES, SuppliedSchema.CLASSES),
          List.of(),
          List.of(),
          Map.of(),
          Map.of(),
          FormerTypes.NONE);

  /** The subschema entry. Its stored attributeTypes and objectClasses are the additions. */
  public static final Dn ENTRY = Dn.of("cn=schema");

  private static final int LONGEST_KEPT_NAME = 256;

  private final List<AttributeType> types;
  private final List<ObjectClass> classes;
  private final List<String> addedTypes;
  private final List<String> addedClasses;
  private final Map<String, SchemaViolation> rejected;
  private final Map<String, String> inForce;
  private final FormerTypes formerTypes;
  private final ExactNames exactNames;
  private final Map<String, AttributeType> typesByName = new HashMap<>(2048);
  private final Map<String, ObjectClass> classesByName = new HashMap<>(512);
  private final Map<AttributeType, List<AttributeType>> subtypes = new HashMap<>();
  private final Map<ObjectClass, Filter> instanceFilters = new ConcurrentHashMap<>();

  /** A race on a slot is harmless, as the elements are immutable. */
  private final @Nullable AttributeType[] unknownTypes = new AttributeType[512];

  Schema(
      List<AttributeType> types,
      List<ObjectClass> classes,
      List<String> addedTypes,
      List<String> addedClasses,
      Map<String, SchemaViolation> rejected,
      Map<String, String> inForce,
      FormerTypes formerTypes) {
    this.formerTypes = formerTypes;
    this.rejected = rejected;
    this.inForce = inForce;
    this.types = Collections.unmodifiableList(types);
    this.classes = Collections.unmodifiableList(classes);
    this.addedTypes = addedTypes;
    this.addedClasses = addedClasses;
    for (AttributeType type : types) {
      StandardSchema.index(typesByName, type.oid(), type.names(), type);
      subtypes.putIfAbsent(type, new ArrayList<>());
      for (AttributeType above = type.supertype(); above != null; above = above.supertype()) {
        subtypes(above).add(type);
      }
    }
    for (ObjectClass objectClass : classes) {
      StandardSchema.index(classesByName, objectClass.oid(), objectClass.names(), objectClass);
    }
    exactNames = new ExactNames(addedTypes.isEmpty() ? Map.of() : typesByName);
  }

  /** That of a new directory: the built-in definitions and the {@link SuppliedSchema}. */
  public static Schema initial() {
    return INITIAL;
  }

  /** The definitions that nothing can replace, and on which stored forms may so depend. */
  public static Schema standard() {
    return STANDARD;
  }

  /**
   * The built-in schema with RFC 4512 definitions added. It never fails and does not depend on
   * their order, because it runs on replicated values: see {@link #rejected}.
   */
  public static Schema of(Collection<String> attributeTypes, Collection<String> objectClasses) {
    return of(attributeTypes, objectClasses, FormerTypes.NONE);
  }

  /** The same, with what is known of earlier definitions. */
  public static Schema of(
      Collection<String> attributeTypes,
      Collection<String> objectClasses,
      FormerTypes formerTypes) {
    return attributeTypes.isEmpty() && objectClasses.isEmpty() && formerTypes.isEmpty()
        ? INITIAL
        : new Additions(attributeTypes, objectClasses, formerTypes).schema();
  }

  /** The type with that {@link AttributeType#id}. */
  public static AttributeType builtIn(int id) {
    return StandardSchema.TYPES.get(id);
  }

  /** This schema with more definitions. Throws if one is faulty or clashes with what is here. */
  public Schema checkAdditions(Collection<String> attributeTypes, Collection<String> objectClasses)
      throws LDAPException {
    Schema next = with(attributeTypes, objectClasses);
    for (String text : Additions.join(next.addedTypes, next.addedClasses)) {
      SchemaViolation fault = next.rejected.get(text);
      if (fault != null && !rejected.containsKey(text)) {
        throw new LDAPException(fault.code(), fault.message());
      }
    }
    return next;
  }

  /** This schema with more definitions, as lenient as {@link #of}. */
  public Schema with(Collection<String> attributeTypes, Collection<String> objectClasses) {
    return of(
        Additions.join(addedTypes, attributeTypes), Additions.join(addedClasses, objectClasses));
  }

  /** The added definitions that are not in force as written, each with the reason. */
  public Map<String, SchemaViolation> rejected() {
    return rejected;
  }

  /**
   * An added definition as it holds: with a substitute if its OID is taken. Null if it does not
   * hold.
   */
  public @Nullable String inForce(String definition) {
    return inForce.get(definition);
  }

  /** The stored definitions that this schema was made from, sorted. */
  public List<String> addedAttributeTypes() {
    return addedTypes;
  }

  public List<String> addedObjectClasses() {
    return addedClasses;
  }

  public List<AttributeType> types() {
    return types;
  }

  public List<ObjectClass> objectClasses() {
    return classes;
  }

  /** Finds a type by name, alias or OID. An unknown name gets a stand-in that ignores case. */
  public AttributeType type(String name) {
    AttributeType type = StandardSchema.find(typesByName, name);
    return type != null ? type : unknown(name);
  }

  /** Every reset asks for keys that few schemas define, and making a type is slow. */
  private AttributeType unknown(String name) {
    int slot = name.hashCode() & (unknownTypes.length - 1);
    if (unknownTypes[slot] instanceof AttributeType made && made.name().equals(name)) {
      return made;
    }
    AttributeType type =
        AttributeType.unknown(
            name,
            formerTypes.ruleSince(name, above -> StandardSchema.find(typesByName, above)),
            formerTypes.rules(List.of(name)));
    if (name.length() <= LONGEST_KEPT_NAME) {
      unknownTypes[slot] = type;
    }
    return type;
  }

  /** Whether records may hold the type's values under one of its aliases. */
  public boolean hadOtherFirstName(AttributeType type) {
    return type.names().stream().skip(1).anyMatch(formerTypes::wasFirstName);
  }

  /**
   * For two names of one type, the time at which the attribute that had one got the other too. 0 if
   * it has always had both, and {@link Long#MAX_VALUE} if they may once have been two attributes.
   * Forgotten definitions may have parted them, so then it is the earliest time that is sure.
   */
  public long addedAsName(String one, String other) {
    return formerTypes.addedAsName(one, other);
  }

  /** The removed definitions on which {@link #hadOtherFirstName} and {@link #addedAsName} rest. */
  public Set<String> definitionsThatDateNames() {
    return types().stream()
        .filter(type -> type.id() < 0 && type.names().size() > 1)
        .flatMap(type -> type.names().stream())
        .flatMap(formerTypes::datingName)
        .collect(Collectors.toSet());
  }

  /** For a name or OID that has lost its definition, the types that now have a part of that. */
  public Stream<AttributeType> heirs(String name) {
    AttributeType type = type(name);
    return type.known() && !type.standIn()
        ? Stream.empty()
        : formerTypes.synonyms(name).map(this::type).filter(AttributeType::known);
  }

  /** Reads an attribute description, such as {@code cn} or {@code cn;lang-en}. */
  public Attr attr(String description) {
    int semicolon = description.indexOf(';');
    if (semicolon < 0) {
      return type(description).attr();
    }
    List<String> options =
        new ArrayList<>(
            List.of(StringPrep.key(description.substring(semicolon + 1)).split(";", -1)));
    options.sort(null);
    return new Attr(type(description.substring(0, semicolon)), List.copyOf(options));
  }

  public @Nullable ObjectClass objectClass(String name) {
    return StandardSchema.find(classesByName, name);
  }

  /** Whether writes may use the attribute's options: a language, binary, or a declared one. */
  public boolean knowsOptions(Attr attr) {
    for (int i = 0; i < attr.options().size(); i++) {
      if (!knowsOption(attr.type(), attr.options().get(i))) {
        return false;
      }
    }
    return true;
  }

  private boolean knowsOption(AttributeType type, String option) {
    if (option.equals("binary")) {
      return type.syntax().binary() || type.standIn();
    } else if (!isValidName(option) || option.endsWith("-")) {
      return false;
    }
    // A declared option that ends in a hyphen stands for all that begin with it.
    String range = option.substring(0, option.indexOf('-') + 1);
    return range.equals("lang-")
        || type(Definitions.OPTION_PREFIX + option).known()
        || type(Definitions.OPTION_PREFIX + range).known();
  }

  /** Whether two names are one by their attributes' own rules, some of which may keep case. */
  public boolean isSameName(Dn first, Dn second) {
    return first.equals(second) && distinction(first).equals(distinction(second));
  }

  /** The same as {@link Dn#isWithin}, by the attributes' own rules. */
  public boolean isWithin(Dn dn, Dn base) {
    return dn.isWithin(base) && distinction(dn).endsWith(distinction(base));
  }

  /** What tells the name from others of its normal form. It is empty unless a rule keeps case. */
  public String distinction(Dn dn) {
    return exactNames.distinction(dn);
  }

  public String distinction(Rdn rdn) {
    return exactNames.distinction(rdn);
  }

  /** Whether some added type keeps case, so that any name can have a {@link #distinction(Dn)}. */
  public boolean hasExactNames() {
    return !exactNames.isEmpty();
  }

  /** A form in which two values of the type are equal only if they are one value. */
  public ByteBuffer identity(AttributeType type, byte[] value) {
    byte[] normal = type.normalize(value);
    if (hasExactNames()
        && type.holdsNames()
        && Dn.parseOrNull(value) instanceof Dn dn
        && !distinction(dn).isEmpty()) {
      return UTF_8.encode(dn.normalized() + '\0' + distinction(dn));
    }
    return ByteBuffer.wrap(normal);
  }

  /** The subschema entry's attributes and their values. */
  public Map<String, List<String>> published() {
    return Definitions.publish(this);
  }

  /** Checks values that a client supplies for one attribute: codes 17, 19, 20 and 21. */
  public void checkValues(Attr attr, List<byte[]> values) throws LDAPException {
    checkSyntax(attr, values);
    if (values.size() > 1) {
      EntryCheck.several(this, attr, values);
    }
  }

  /** Checks each value by itself, which is all that values to be deleted need: codes 17 and 21. */
  public void checkSyntax(Attr attr, List<byte[]> values) throws LDAPException {
    EntryCheck.syntax(this, attr, values);
  }

  /**
   * Checks a new entry's attributes against its classes and its name: codes 17, 19, 64 and 65. One
   * value is enough for a large set such as {@code member}.
   */
  public void checkEntry(Rdn rdn, Map<Attr, List<byte[]>> attributes) throws LDAPException {
    EntryCheck.throwFirst(faults(rdn, attributes));
  }

  /** Everything that {@link #checkEntry} would object to. */
  public List<SchemaViolation> faults(Rdn rdn, Map<Attr, List<byte[]>> attributes) {
    return new EntryCheck(this, rdn, attributes).faults();
  }

  /**
   * As {@link #checkEntry} for a changed entry, whose structural class must stay (69). Faults that
   * it already had are let through, so that an imported oddity never blocks a password reset.
   */
  public void checkChange(Rdn rdn, Map<Attr, List<byte[]>> before, Map<Attr, List<byte[]>> after)
      throws LDAPException {
    new EntryCheck(this, rdn, after).checkAgainst(before);
  }

  /** The most specific structural class among these objectClass values. */
  public @Nullable ObjectClass structuralClass(List<byte[]> objectClasses) {
    return EntryCheck.structural(resolve(objectClasses));
  }

  /** A letter and then letters, digits, hyphens and underscores, or else a numeric OID. */
  public static boolean isValidName(String name) {
    boolean numeric = !name.isEmpty() && StringPrep.isDigit(name.charAt(0));
    for (int i = 0; i < name.length(); i++) {
      char c = name.charAt(i);
      if (!StringPrep.isDigit(c)
          && !(numeric ? c == '.' : StringPrep.isLetter(c) || (i > 0 && (c == '-' || c == '_')))) {
        return false;
      }
    }
    return !name.isEmpty();
  }

  /** The known classes among these objectClass values. */
  List<ObjectClass> resolve(List<byte[]> objectClasses) {
    List<ObjectClass> resolved = new ArrayList<>(objectClasses.size());
    for (byte[] name : objectClasses) {
      ObjectClass objectClass = objectClass(new String(name, UTF_8));
      if (objectClass != null) {
        resolved.add(objectClass);
      }
    }
    return resolved;
  }

  List<AttributeType> subtypes(AttributeType type) {
    return subtypes.getOrDefault(type, List.of());
  }

  /**
   * An export of Active Directory has instanceType in every entry, and no schema. A name that it
   * never used may well be defined there, so it counts as one that no entry has.
   */
  Filter termOnUnknownName() {
    return type("instanceType").standIn() ? Filter.Constant.FALSE : Filter.Constant.UNDEFINED;
  }

  /** Entries need not list their superclasses, so a class is found under its subclasses' names. */
  Filter instancesOf(String name) {
    ObjectClass wanted = objectClass(name.strip());
    if (wanted == null) {
      return termOnUnknownName();
    }
    Filter filter = instanceFilters.get(wanted);
    if (filter == null) {
      filter =
          wanted.superclasses().isEmpty()
              ? new Filter.Present(Types.OBJECT_CLASS.attr())
              : subclassesOf(wanted);
      instanceFilters.put(wanted, filter);
    }
    return filter;
  }

  /** The normal form of a built-in class's OID is its name. */
  private static List<String> storedAs(ObjectClass objectClass) {
    return STANDARD.objectClass(objectClass.oid()) != null || objectClass.standIn()
        ? objectClass.names()
        : Additions.join(objectClass.names(), List.of(objectClass.oid()));
  }

  private Filter subclassesOf(ObjectClass wanted) {
    List<Filter> terms = new ArrayList<>();
    List<ObjectClass> tops = new ArrayList<>(List.of(wanted));
    tops.addAll(SuppliedSchema.alsoFinds(wanted));
    for (ObjectClass candidate : classes) {
      boolean found = tops.stream().anyMatch(candidate::isSubclassOf);
      for (String name : found ? storedAs(candidate) : List.<String>of()) {
        byte[] value = name.getBytes(UTF_8);
        terms.add(
            new Filter.Equal(
                Types.OBJECT_CLASS.attr(), value, Types.OBJECT_CLASS.normalize(value), null));
      }
    }
    return FilterCompiler.anyOf(terms);
  }
}
