package dev.ratchet.interop.importing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.interop.foreign.Bookkeeping;
import dev.ratchet.interop.foreign.ImportedReadRules;
import dev.ratchet.interop.ldif.Findings;
import dev.ratchet.interop.ldif.LdifException;
import dev.ratchet.interop.ldif.LdifRecord;
import dev.ratchet.interop.ldif.LdifRecord.Field;
import dev.ratchet.interop.ldif.RangedValues;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.BinaryIds;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.SchemaViolation;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.security.hashing.Passwords;
import dev.ratchet.security.password.StoredPassword;
import dev.ratchet.state.change.MemberKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns records into the attributes to store, for one thread. What the old server held is kept even
 * where it breaks the schema; everything odd goes into the findings.
 */
final class EntryReader {
  private static final int MAX_CACHED = 10_000;
  private static final String TOMBSTONE = "dropped a tombstone of the old server";
  private static final byte[] SEARCH = "ldap:///".getBytes(UTF_8);
  private static final Attr OBJECT_CLASS = Types.OBJECT_CLASS.attr();

  /** What other servers have in place of entryUUID. */
  private static final Set<String> OLD_UUIDS = Set.of("nsuniqueid", "objectguid");

  /** What an attribute's values are needed for, beside being stored. */
  private enum Use {
    NONE,
    IDENTITY,
    RESTRICTION,
    RANGE
  }

  /** What a description means: its attribute (null to drop the value), and any finding on it. */
  private record Meaning(@Nullable Attr attr, @Nullable String finding, boolean checked, Use use) {}

  /** What one spelling of a class stands for. */
  private record ClassName(
      byte[] value, @Nullable String finding, boolean tombstone, boolean restricted) {}

  /** What holds for every entry of one shape: its classes without repeats, and its findings. */
  private record Verdict(List<byte[]> classes, List<String> findings) {}

  private final GrowingSchema schema;
  private final Findings findings;
  private final ImportedReadRules rules;
  private final OldRestrictions restrictions;
  private final Map<String, Meaning> meanings = new HashMap<>();
  private final Map<String, ClassName> classNames = new HashMap<>();
  private final Map<List<Object>, Verdict> verdicts = new HashMap<>();

  EntryReader(
      GrowingSchema schema,
      Findings findings,
      ImportedReadRules rules,
      OldRestrictions restrictions) {
    this.rules = rules;
    this.restrictions = restrictions;
    this.schema = schema;
    this.findings = findings;
  }

  /** Null for a record that is no live entry. */
  @Nullable Map<Attr, List<byte[]>> read(LdifRecord record) throws IOException {
    Map<Attr, List<byte[]>> attributes = LinkedHashMap.newLinkedHashMap(record.fields().size());
    Field uniqueId = null;
    boolean restricted = false;
    boolean ranged = false;
    for (Field field : record.fields()) {
      if (field.is("changetype") && field.text().strip().equalsIgnoreCase("add")) {
        continue;
      }
      Meaning meaning = meaning(field);
      Attr attr = meaning.attr();
      if (meaning.finding() != null) {
        findings.add(field.line(), meaning.finding());
      }
      if (field.trimmed()) {
        findings.add(field.line(), "dropped spaces at the end of a line");
      }
      uniqueId = meaning.use() == Use.IDENTITY ? field : uniqueId;
      restricted |= meaning.use() == Use.RESTRICTION;
      ranged |= meaning.use() == Use.RANGE;
      if (attr == null) {
        continue;
      }
      byte[] value;
      if (attr.type().equals(Types.OBJECT_CLASS)) {
        ClassName name = cached(classNames, field.text(), this::className);
        if (name.tombstone()) {
          findings.add(record.line(), TOMBSTONE);
          return null;
        }
        if (name.finding() != null) {
          findings.add(field.line(), name.finding());
        }
        value = name.value();
        restricted |= name.restricted();
      } else {
        value = meaning.checked() ? check(attr.type(), field) : field.value();
      }
      if (isSearch(field) && !field.is("memberURL") && !field.is("ref")) {
        findings.add(
            field.line(),
            "WARNING: if the old server computed a dynamic group from "
                + attr
                + ", its members are missing; export with ldapsearch");
      }
      if (value != null) {
        attributes.computeIfAbsent(attr, _ -> new ArrayList<>(2)).add(value);
      }
    }
    if (attributes.isEmpty()) {
      throw new LdifException(record.line(), "the entry has no attributes");
    }
    if (ranged) {
      RangedValues.checkWhole(record);
    }
    if (!restrictions.carryOver(record, restricted, attributes)) {
      findings.add(record.line(), TOMBSTONE);
      return null;
    }
    if (uniqueId != null) {
      keepIdentity(uniqueId, attributes);
      if (uniqueId.is("objectGUID")) {
        attributes.remove(View.OWN_NAME.attr(schema.current()));
      }
    }
    attributes.forEach((attr, values) -> {
      if (values.size() > 1 && !attr.equals(OBJECT_CLASS) && dropRepeats(attr, values)) {
        findings.add(record.line(), repeated(attr));
      }
    });
    addNamingValues(record, attributes);
    Verdict verdict = verdict(record.dn().rdn(), attributes);
    attributes.replace(OBJECT_CLASS, verdict.classes());
    for (String finding : verdict.findings()) {
      findings.add(record.line(), finding);
    }
    return attributes;
  }

  /**
   * Once an entry holds its naming values, its faults follow from its shape: its classes, its
   * attributes, and which of those have several values. Most entries share a few shapes.
   */
  private Verdict verdict(Rdn rdn, Map<Attr, List<byte[]>> attributes) {
    List<Object> shape = new ArrayList<>(2 * attributes.size());
    attributes.forEach((attr, values) -> {
      shape.add(attr);
      if (values.size() > 1) {
        shape.add(true);
      }
    });
    // One spelling of a class is always one array.
    shape.addAll(attributes.getOrDefault(OBJECT_CLASS, List.of()));
    return cached(verdicts, shape, _ -> judge(rdn, attributes));
  }

  private Verdict judge(Rdn rdn, Map<Attr, List<byte[]>> attributes) {
    List<String> found = new ArrayList<>();
    List<byte[]> classes = attributes.getOrDefault(OBJECT_CLASS, List.of());
    if (classes.size() > 1 && dropRepeats(OBJECT_CLASS, classes)) {
      found.add(repeated(OBJECT_CLASS));
    }
    for (SchemaViolation fault : schema.current().faults(rdn, attributes)) {
      found.add("kept an entry that breaks the schema: " + fault.message());
    }
    return new Verdict(classes, found);
  }

  /** OpenLDAP's dynlist overlay can be told to take its URL from any attribute. */
  private static boolean isSearch(Field field) {
    byte[] value = field.value();
    return value.length >= SEARCH.length
        && Arrays.equals(value, 0, SEARCH.length, SEARCH, 0, SEARCH.length);
  }

  private Meaning meaning(Field field) throws LdifException {
    Meaning meaning = meanings.get(field.name());
    if (meaning == null) {
      if (meanings.size() > MAX_CACHED) {
        meanings.clear();
      }
      meaning = interpret(field);
      meanings.put(field.name(), meaning);
    }
    return meaning;
  }

  private Meaning interpret(Field field) throws LdifException {
    if (field.is("changetype") || field.is("-")) {
      throw new LdifException(
          field.line(),
          "an import takes entries, not changes; send changes to a running server with ldapmodify");
    }
    String description = RangedValues.withoutRange(Bookkeeping.withoutChangeNumbers(field.name()));
    Attr attr = schema.current().attr(description);
    if (!Schema.isValidName(attr.type().name())
        || attr.options().stream().anyMatch(option -> !option.matches("[^=*]+"))) {
      throw new LdifException(field.line(), "'" + field.name() + "' is not an attribute name");
    }
    Use use =
        RangedValues.isPart(field.name())
            ? Use.RANGE
            : OLD_UUIDS.contains(attr.type().key())
                ? Use.IDENTITY
                : restrictions.isSign(attr.type()) ? Use.RESTRICTION : Use.NONE;
    restrictions.met(attr.type());
    if (Bookkeeping.covers(attr)
        && !Bookkeeping.isNamesake(attr)
        && !restrictions.isOwn(attr.type())) {
      return new Meaning(
          null, "dropped " + attr + ", the old server's own bookkeeping", false, use);
    }
    attr =
        attr.type().equals(Types.OBJECT_SID) ? Types.OBJECT_SID.attr() : schema.attr(description);
    rules.met(attr.type());
    String options = schema.declareOptions(attr) ? "kept the unknown option in " + attr : null;
    if (attr.type().standIn()) {
      return new Meaning(attr, "kept the unknown attribute " + attr.type(), false, use);
    }
    // The loader parses members anyway, and counts those that name no entry.
    return new Meaning(attr, options, MemberKind.of(attr.name()) == null, use);
  }

  private byte @Nullable [] check(AttributeType type, Field field) {
    if (type.equals(Types.USER_PASSWORD)) {
      return checkPassword(field);
    }
    if (type.equals(Types.SOURCE_KEY)) {
      findings.add(
          field.line(),
          "dropped the key of another cluster's read-only server; remove it here, and add it again");
      return "none".getBytes(UTF_8);
    }
    byte[] value = type.equals(Types.OBJECT_SID) ? BinaryIds.sidText(field.value()) : field.value();
    if (value != null && type.syntax().accepts(value)) {
      return value;
    }
    findings.add(
        field.line(),
        "%s a value of %s that is not a valid %s"
            .formatted(
                type.userModifiable() ? "kept" : "dropped",
                type,
                value == null ? "SID" : type.syntax().description()));
    return type.userModifiable() ? field.value() : null;
  }

  private ClassName className(String text) {
    String name = text.strip();
    boolean tombstone = Bookkeeping.isTombstone(text);
    ObjectClass objectClass = tombstone ? null : schema.objectClass(name);
    boolean unknown = objectClass != null && objectClass.standIn();
    return new ClassName(
        name.getBytes(UTF_8),
        unknown ? "kept the unknown object class " + objectClass : null,
        tombstone,
        OldRestrictions.isSign(name));
  }

  private static <K, V> V cached(Map<K, V> cache, K key, Function<K, V> compute) {
    if (cache.size() > MAX_CACHED) {
      cache.clear();
    }
    return cache.computeIfAbsent(key, compute);
  }

  private byte[] checkPassword(Field field) {
    StoredPassword password = StoredPassword.parse(field.value());
    if (password instanceof StoredPassword.Clear clear && clear.text().length > 0) {
      findings.add(field.line(), "hashed a clear-text userPassword");
      return Passwords.hashQuickly(clear.text());
    }
    if (password instanceof StoredPassword.Unusable) {
      String text = new String(field.value(), ISO_8859_1);
      findings.add(
          field.line(),
          "kept a "
              + text.substring(0, text.indexOf('}') + 1)
              + " userPassword that cannot be checked; it needs a reset");
    }
    return field.value();
  }

  private void keepIdentity(Field uniqueId, Map<Attr, List<byte[]>> attributes) {
    if (BinaryIds.anyUuid(uniqueId.value()) instanceof UUID uuid
        && attributes.putIfAbsent(Types.ENTRY_UUID.attr(), List.of(uuid.toString().getBytes(UTF_8)))
            == null) {
      findings.add(
          uniqueId.line(),
          "made entryUUID from " + Bookkeeping.withoutChangeNumbers(uniqueId.name()));
    }
  }

  /** Says whether there were any. */
  private boolean dropRepeats(Attr attr, List<byte[]> values) {
    if (MemberKind.of(attr.name()) != null) {
      return false;
    }
    Schema current = schema.current();
    Set<ByteBuffer> seen = new HashSet<>();
    return values.removeIf(value ->
        !seen.add(
            hasUnknownRule(attr.type(), value)
                ? ByteBuffer.wrap(value)
                : current.identity(attr.type(), value)));
  }

  /** An unknown attribute's real rule may tell apart what its stand-in does not, in a DN too. */
  private boolean hasUnknownRule(AttributeType type, byte[] value) {
    return type.standIn()
        || (type.holdsNames()
            && Dn.parseOrNull(value) instanceof Dn dn
            && dn.rdns().stream()
                .flatMap(rdn -> rdn.avas().stream())
                .map(ava -> schema.current().type(ava.type().name()))
                .anyMatch(naming -> !naming.known() || naming.standIn()));
  }

  private static String repeated(Attr attr) {
    return "dropped a repeated value of " + attr;
  }

  private void addNamingValues(LdifRecord record, Map<Attr, List<byte[]>> attributes) {
    for (Rdn.Ava ava : record.dn().rdn().avas()) {
      Attr attr = ava.type().known() ? ava.type().attr() : schema.attr(ava.type().name());
      List<byte[]> values = attributes.getOrDefault(attr, List.of());
      if (!holds(attr.type(), values, ava.value())) {
        List<byte[]> more = new ArrayList<>(values);
        more.add(ava.value());
        attributes.put(attr, more);
        findings.add(record.line(), "added the value of " + attr + " that names the entry");
      }
    }
  }

  private static boolean holds(AttributeType type, List<byte[]> values, byte[] wanted) {
    for (byte[] value : values) {
      if (Arrays.equals(value, wanted)
          || Arrays.equals(type.normalize(value), type.normalize(wanted))) {
        return true;
      }
    }
    return false;
  }
}
