package dev.ratchet.reconcile.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.DeletedName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.UnmarkedLoser;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.reconcile.api.DynamicGroups;
import dev.ratchet.reconcile.api.EntryValue;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.hashing.Passwords;
import dev.ratchet.security.password.StoredPassword;
import dev.ratchet.security.policy.RuleLimit;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A copy of an entry, read against the running directory, and the updates that would reproduce it.
 */
public final class CopiedEntry {
  public final UUID uuid;
  public final Dn dn;

  private final List<String> leftOut = new ArrayList<>(0);

  private final Schema schema;
  private final Map<Attr, List<byte[]>> attributes = new LinkedHashMap<>();

  /** Without these a rule would come back covering everything, or an account needing no token. */
  private final List<Attr> lostLimits = new ArrayList<>(0);

  /** The attributes of which the copy has only a part. */
  private final Map<Attr, CopiedValues> partial = new LinkedHashMap<>();

  /** The names that stand for entries in {@link #dn} and the attributes, by ID. */
  private final Map<Long, Dn> parentName;

  private final Map<Attr, Map<Long, Dn>> names = new HashMap<>();

  /** Only the {@code wanted} attributes are read. */
  public CopiedEntry(EntryCopy copy, Directory directory, Schema schema, Predicate<Attr> wanted) {
    this.schema = schema;
    uuid = UUID.fromString(copy.uuid());
    Dn given = Undeletes.dn(copy.dn());
    Entry parent =
        copy.parentUuid().isEmpty() ? null : directory.get(UUID.fromString(copy.parentUuid()));
    dn = parent == null ? given : parent.dn().child(given.rdn());
    parentName = parent == null ? Map.of() : Map.of(parent.id(), parent.dn());
    for (CopiedValues values : copy.attributes()) {
      Attr attr = schema.attr(values.name());
      if (!attr.type().known()) {
        leftOut.add("the attribute " + attr + ", which the schema lacks");
      } else if (wanted.test(attr) && !Catalog.COMPUTED.contains(attr.type())) {
        read(attr, values, directory);
      }
    }
  }

  /** An entry that is gone is not named by its old DN, which its successor would inherit. */
  private void read(Attr attr, CopiedValues given, Directory directory) {
    List<byte[]> values = new ArrayList<>();
    for (String value : given.base64()) {
      values.add(
          attr.equals(BoundUrls.ATTR) && given.waitingFormOf(value) instanceof String form
              ? new BoundUrls(new EntryFinder(directory.published()))
                  .shown(Base64.getDecoder().decode(form), () -> 0)
              : Base64.getDecoder().decode(value));
    }
    for (String named : given.uuids()) {
      EntryValue value = EntryValue.parse(named);
      if (directory.get(value.entry()) instanceof Entry entry) {
        values.add(value.written(entry));
        if (!MemberChanges.covers(attr)) {
          names.computeIfAbsent(attr, _ -> new HashMap<>()).put(entry.id(), entry.dn());
        }
      }
    }
    int gone = given.base64().size() + given.uuids().size() - values.size();
    if (gone > 0) {
      leftOut.add("%d of %s, whose entries are deleted".formatted(gone, attr));
    }
    if (given.parts() > 1) {
      partial.put(attr, given);
    }
    if (!values.isEmpty()) {
      attributes.put(attr, values);
    } else if (DeletedName.isKeptIn(attr.type())) {
      lostLimits.add(attr);
    }
  }

  /** Whether writing the copy depends on other entries than its parent. */
  public static boolean namesEntries(EntryCopy copy, Schema schema) {
    return copy.attributes().stream()
        .map(values -> schema.attr(values.name()).type())
        .anyMatch(type -> type.holdsNames() && !type.operational());
  }

  /** Whether they are one name, and the values of its first part have the same letters too. */
  public static boolean isSpelledAlike(Dn one, Dn other) {
    return one.equals(other)
        && one.rdn().avas().stream()
            .allMatch(ava ->
                other.rdn().avas().stream()
                    .anyMatch(same -> Arrays.equals(ava.value(), same.value())));
  }

  public ParsedWrite addition(ParsedWrite.Original original) {
    List<Mod> mods = new ArrayList<>();
    attributes.forEach((attr, values) -> mods.add(new Mod(Mod.Kind.ADD, attr, values)));
    for (Attr attr : lostLimits) {
      mods.add(new Mod(Mod.Kind.ADD, attr, List.of(RuleLimit.SCOPE.nothing())));
    }
    return new ParsedWrite.Add(dn, mods, original);
  }

  /** The entries that an update of this copy means by its names, apart from members. */
  public Map<Long, Dn> namesIn(ParsedWrite update) {
    Map<Long, Dn> meant = new HashMap<>(update instanceof ParsedWrite.Add ? parentName : Map.of());
    update.mods().forEach(mod -> meant.putAll(names.getOrDefault(mod.attr(), Map.of())));
    return meant;
  }

  /**
   * A replace of each wanted attribute that differs. An entry's objectSid never changes, and
   * neither does an attribute that the schema lacks, which the copy has left out.
   */
  public List<Mod> differences(Entry live, Predicate<Attr> wanted) {
    Set<Attr> all = new LinkedHashSet<>(attributes.keySet());
    // Listing a large group takes seconds, so it is read once.
    Map<Attr, List<byte[]>> shown = new LinkedHashMap<>();
    live.writtenAttributes()
        .forEach(attribute -> shown.put(asCopied(attribute.attr(), live), attribute.values()));
    all.addAll(shown.keySet());
    List<Mod> mods = new ArrayList<>();
    for (Attr attr : all) {
      List<byte[]> values = attributes.getOrDefault(attr, List.of());
      List<byte[]> liveValues = shown.computeIfAbsent(attr, live::values);
      AttributeType type = attr.type();
      if (partial.get(attr) instanceof CopiedValues part) {
        List<byte[]> held =
            liveValues.stream()
                .filter(value -> CopiedValues.partOf(attr, value, part.parts()) == part.part())
                .toList();
        editIfAny(Mod.Kind.DELETE, attr, held, values, mods);
        editIfAny(Mod.Kind.ADD, attr, values, held, mods);
      } else if (wanted.test(attr)
          && type.known()
          && !type.equals(Types.OBJECT_SID)
          && !type.equals(Types.MODIFIERS_NAME)
          && !distinct(type, values).equals(distinct(type, liveValues))) {
        // Removals go first: one of an attribute also removes it with or without ;binary.
        mods.add(values.isEmpty() ? 0 : mods.size(), new Mod(Mod.Kind.REPLACE, attr, values));
      }
    }
    return mods;
  }

  /** A write keeps the encoding that an attribute has, so {@code ;binary} is no difference. */
  private Attr asCopied(Attr held, Entry live) {
    if (!held.type().syntax().binary()
        || ReadAccess.secret(held.type())
        || attributes.containsKey(held)) {
      return held;
    }
    Attr other = held.inOtherEncoding();
    return attributes.containsKey(other) && live.storedAttribute(other) == null ? other : held;
  }

  private void editIfAny(
      Mod.Kind kind, Attr attr, List<byte[]> values, List<byte[]> except, List<Mod> mods) {
    Set<ByteBuffer> known = distinct(attr.type(), except);
    List<byte[]> rest =
        values.stream().filter(value -> !known.contains(keyOf(attr.type(), value))).toList();
    if (!rest.isEmpty()) {
      mods.add(new Mod(kind, attr, rest));
    }
  }

  /** For an entry that no longer shows the name which the copy had as a conflict's loser. */
  public void dropConflictMark() {
    if (UnmarkedLoser.of(dn.rdn(), uuid.toString(), attributes) instanceof UnmarkedLoser loser) {
      attributes.putAll(loser.attributes());
    }
  }

  /** A dynamic group's class need not allow the members that the old server computes for it. */
  public void allowComputedValues() {
    if (attributes.entrySet().stream()
        .noneMatch(each -> DynamicGroups.isSearch(each.getKey().name(), each.getValue()))) {
      return;
    }
    Attr objectClass = Types.OBJECT_CLASS.attr();
    List<byte[]> classes = new ArrayList<>(values(objectClass));
    classes.add("extensibleObject".getBytes(UTF_8));
    Map<Attr, List<byte[]>> extensible = new HashMap<>(attributes);
    extensible.put(objectClass, classes);
    if (schema.faults(dn.rdn(), extensible).size() < schema.faults(dn.rdn(), attributes).size()) {
      set(objectClass, classes);
    }
  }

  public List<Attr> attributeNames() {
    return List.copyOf(attributes.keySet());
  }

  public List<byte[]> values(Attr attr) {
    return attributes.getOrDefault(attr, List.of());
  }

  public void set(Attr attr, List<byte[]> values) {
    attributes.put(attr, values);
  }

  /** Replaces clear text by its hash, which is one of these if it has been copied before. */
  public void hashPasswords(List<byte[]> held) {
    attributes.computeIfPresent(
        Types.USER_PASSWORD.attr(),
        (_, values) -> values.stream().map(value -> hashOf(value, held)).toList());
  }

  private static byte[] hashOf(byte[] value, List<byte[]> held) {
    if (!(StoredPassword.parse(value) instanceof StoredPassword.Clear clear)
        || clear.text().length == 0) {
      return value;
    }
    for (byte[] hash : held) {
      StoredPassword stored = StoredPassword.parse(hash);
      if (stored.costMillis() == 0 && stored.matches(clear.text())) {
        return hash;
      }
    }
    return Passwords.hashQuickly(clear.text());
  }

  /** What the copy has and the directory cannot take; empty for nothing. */
  public String remarks() {
    return leftOut.isEmpty() ? "" : "left out " + String.join("; ", leftOut);
  }

  public static String describe(Stream<Attr> written) {
    return written.map(Attr::name).distinct().collect(Collectors.joining(", ", "set ", ""));
  }

  /** Whether the copy has the values of that name. */
  public boolean holds(Rdn rdn) {
    return rdn.avas().stream()
        .allMatch(ava -> {
          AttributeType type = schema.type(ava.type().name());
          return attributes.getOrDefault(type.attr(), List.of()).stream()
              .anyMatch(value -> Arrays.equals(type.normalize(value), type.normalize(ava.value())));
        });
  }

  /** Whether the attribute is a part of that name. */
  public boolean names(Attr attr, Rdn rdn) {
    return rdn.avas().stream().anyMatch(ava -> schema.attr(ava.type().name()).equals(attr));
  }

  private Set<ByteBuffer> distinct(AttributeType type, List<byte[]> values) {
    return values.stream().map(value -> keyOf(type, value)).collect(Collectors.toSet());
  }

  private ByteBuffer keyOf(AttributeType type, byte[] value) {
    boolean anySpelling = type.holdsNames() || type.equals(Types.OBJECT_CLASS);
    return anySpelling ? schema.identity(type, value) : ByteBuffer.wrap(value);
  }
}
