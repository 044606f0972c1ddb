package dev.ratchet.directory.index;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.MatchingRule;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.Ber;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.NameCache;
import dev.ratchet.store.Database;
import dev.ratchet.store.Keys;
import dev.ratchet.store.Sections;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A schema and the indexes that go with it. Immutable; a change makes a new one. */
public final class Catalog {
  /** In the form of {@code ratchetIndex} values. Members, entryUUID and times have their own. */
  public static final List<String> DEFAULT_INDEXES =
      List.of(
          "objectClass eq",
          "uid sub",
          "cn sub",
          "sn sub",
          "givenName sub",
          "displayName sub",
          "mail sub",
          "ou eq",
          "uidNumber eq",
          "gidNumber eq",
          "objectSid eq",
          "employeeNumber eq",
          "serialNumber eq",
          "macAddress eq",
          "ipHostNumber eq",
          "ipNetworkNumber eq",
          "ipServicePort eq",
          "memberNisNetgroup eq",
          "nisNetgroupTriple eq",
          "sAMAccountName eq",
          "userPrincipalName eq",
          "sudoUser eq",
          "objectGUID eq",
          "krbPrincipalName eq",
          "ratchetCodeUse eq");

  /** The types, apart from members, that no record holds. An index of one would be empty. */
  public static final Set<AttributeType> COMPUTED =
      Set.of(
          Types.ENTRY_UUID,
          Types.CREATE_TIMESTAMP,
          Types.MODIFY_TIMESTAMP,
          Types.MEMBER_OF,
          Types.USN_CHANGED,
          Types.HAS_SUBORDINATES,
          Types.NUM_SUBORDINATES,
          Types.ENTRY_DN,
          Types.SUBSCHEMA_SUBENTRY,
          Types.STRUCTURAL_OBJECT_CLASS);

  private static final int MAX_INDEX_NUMBER = 0xFFFE;

  private final Schema schema;
  private final List<Index> indexes;
  private final int nextNumber;
  private final List<Index> ofNames;
  private final boolean ownAliases;
  private final BitSet numbersOfNames = new BitSet();
  private final Map<String, List<Index>> byAttribute = new HashMap<>();
  private final NameCache<Attr> attrs;

  private @Nullable PieceSizes pieceSizes;

  private Catalog(Schema schema, List<Index> indexes, int nextNumber) {
    this.schema = schema;
    attrs = new NameCache<>(schema::attr);
    this.indexes = List.copyOf(indexes);
    this.nextNumber = nextNumber;
    for (Index index : indexes) {
      byAttribute.computeIfAbsent(index.attribute(), _ -> new ArrayList<>()).add(index);
    }
    ofNames =
        indexes.stream()
            .filter(index -> !index.grams() && followsNames(schema.type(index.attribute())))
            .toList();
    ofNames.forEach(index -> numbersOfNames.set(index.number()));
    ownAliases = schema.types().stream().anyMatch(Catalog::hasOwnAliases);
  }

  /** Whether values may have been stored under several of its names before it was defined. */
  public static boolean hasOwnAliases(AttributeType type) {
    return type.id() < 0 && type.names().size() > 1;
  }

  /** The same for any type. */
  public boolean hasOwnAliases() {
    return ownAliases;
  }

  /** Whether a {@code ratchetIndex} value for the type has an effect. */
  public static boolean canIndex(AttributeType type) {
    return MemberKind.of(type.name()) == null && !COMPUTED.contains(type);
  }

  /** Whether its values follow the renames and deletes of the entries that they name. */
  public static boolean followsNames(AttributeType type) {
    return type.equality() == MatchingRule.DN
        && !type.operational()
        && !type.holdsDatedNames()
        && MemberKind.of(type.name()) == null;
  }

  /** The indexes of the attributes that {@link #followsNames follow names}, built or not. */
  public List<Index> ofNames() {
    return ofNames;
  }

  /** Whether the index with this number is one of {@link #ofNames}. */
  public boolean isOfNames(int number) {
    return numbersOfNames.get(number);
  }

  public static Catalog empty(Schema schema) {
    return new Catalog(schema, List.of(), Keys.FIRST_ATTRIBUTE_INDEX);
  }

  public static Catalog decode(Schema schema, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Catalog(schema, in.list(Index::read), in.varInt());
  }

  public byte[] encode() {
    return new ByteWriter().list(indexes, Index::write).varLong(nextNumber).toArray();
  }

  /**
   * The catalog for a schema and {@code ratchetIndex} values: an attribute, then {@code sub} if
   * infixes are wanted. Indexes that are still right are kept, and the others start unbuilt.
   */
  public Catalog reconcile(Schema newSchema, Collection<String> added) {
    List<String> wanted = new ArrayList<>(DEFAULT_INDEXES);
    wanted.addAll(added);
    newSchema.types().stream()
        .filter(Catalog::followsNames)
        .forEach(type -> wanted.add(type.name()));
    List<Index> result = new ArrayList<>();
    int next = nextNumber;
    for (String line : wanted) {
      List<String> words =
          Arrays.asList(line.strip().toLowerCase(Locale.ROOT).split("[\\s,]+", -1));
      AttributeType type = newSchema.type(words.getFirst());
      if (!canIndex(type)) {
        continue;
      }
      for (boolean grams : words.contains("sub") ? List.of(false, true) : List.of(false)) {
        if (find(result, type, grams) == null && next <= MAX_INDEX_NUMBER) {
          // A built index with older terms is migrated as the store opens.
          List<Index> kept =
              indexes.stream()
                  .filter(index ->
                      index.holds(type, grams) && (index.ready() || !index.keepsInvisibles(type)))
                  .toList();
          result.addAll(kept);
          if (kept.isEmpty()) {
            result.add(Index.unbuilt(next++, type, grams));
          }
        }
      }
    }
    Set<AttributeType> listed = new LinkedHashSet<>();
    for (Index values : result) {
      AttributeType type = newSchema.type(values.attribute());
      if (!values.grams() && type.singleValued() && type.ordering() != null && !type.holdsNames()) {
        listed.add(type);
      }
    }
    for (MemberKind kind : MemberKind.values()) {
      listed.add(newSchema.type(kind.attribute()));
    }
    for (AttributeType type : listed) {
      if (findSeveral(type) instanceof Index kept) {
        result.add(kept);
      } else if (next <= MAX_INDEX_NUMBER) {
        result.add(Index.ofSeveral(next++, type));
      }
    }
    return new Catalog(newSchema, result, next);
  }

  /** The indexes of format 3 whose terms may have characters that their rules drop. */
  public List<Index> keepingInvisibles() {
    List<Index> found = new ArrayList<>(0);
    for (Index index : indexes) {
      if (index.keepsInvisibles(schema.type(index.attribute()))) {
        found.add(index);
      }
    }
    return found;
  }

  /** The catalog once the terms of those indexes have been replaced. */
  public Catalog withoutInvisibles() {
    List<Index> outdated = keepingInvisibles();
    return new Catalog(
        schema,
        indexes.stream().map(index -> outdated.contains(index) ? index.asMapped() : index).toList(),
        nextNumber);
  }

  /** Adds an unbuilt index to replace this one, which is read until then. */
  public Catalog withSuccessor(Index old) {
    // Half of the numbers are left for the indexes that administrators add.
    if (!old.ready() || successor(old) != null || nextNumber > MAX_INDEX_NUMBER / 2) {
      return this;
    }
    List<Index> more = new ArrayList<>(indexes);
    more.add(new Index(nextNumber, old.attribute(), old.rule(), old.grams(), false));
    return new Catalog(schema, more, nextNumber + 1);
  }

  /** The catalog in which these indexes have to be built again. */
  public Catalog withUnready(Predicate<Index> lacking) {
    return new Catalog(
        schema,
        indexes.stream().map(index -> lacking.test(index) ? index.asUnready() : index).toList(),
        nextNumber);
  }

  /** The name of an index's section in a layer. It says all that decides the keys. */
  public String section(Index index) {
    AttributeType type = schema.type(index.attribute());
    return String.join(",", type.names()).toLowerCase(Locale.ROOT)
        + "/"
        + (index.listsSeveral()
            ? Index.SEVERAL
            : type.rule().name() + (followsNames(type) ? "/following" : ""))
        + (index.grams() ? Sections.PIECES : "");
  }

  public Sections sections() {
    return new Sections(
        indexes.stream().collect(Collectors.toMap(Index::number, this::section)), Grams::appends);
  }

  /** Drops the indexes that the built ones replace. */
  public Catalog withReady(Predicate<Index> built) {
    return new Catalog(
        schema,
        indexes.stream()
            .filter(index -> !(successor(index) instanceof Index next && built.test(next)))
            .map(index -> built.test(index) ? index.asReady() : index)
            .toList(),
        nextNumber);
  }

  private @Nullable Index successor(Index old) {
    for (Index index : indexes) {
      if (index.number() > old.number() && index.holds(old.attribute(), old.rule(), old.grams())) {
        return index;
      }
    }
    return null;
  }

  public Schema schema() {
    return schema;
  }

  /** Made on first use, which keeps its library out of a start. */
  synchronized PieceSizes pieceSizes() {
    if (pieceSizes == null) {
      pieceSizes = new PieceSizes();
    }
    return pieceSizes;
  }

  public List<Index> indexes() {
    return indexes;
  }

  /** The indexes that a value of this type is written to. */
  public List<Index> indexes(AttributeType type) {
    return byAttribute.getOrDefault(type.key(), List.of());
  }

  /** The index that a search may read. */
  public @Nullable Index ready(AttributeType type, boolean grams) {
    Index index = find(indexes(type), type, grams);
    return index != null && index.ready() ? index : null;
  }

  /** The term of the entries that may have several values of the type, if a search may read it. */
  public byte @Nullable [] termOfSeveral(AttributeType type) {
    return findSeveral(type) instanceof Index index && index.ready()
        ? Keys.term(index.number(), Database.NONE)
        : null;
  }

  private @Nullable Index findSeveral(AttributeType type) {
    return indexes(type).stream()
        .filter(index -> index.listsSeveral(type))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Index find(List<Index> among, AttributeType type, boolean grams) {
    for (Index index : among) {
      if (index.holds(type, grams)) {
        return index;
      }
    }
    return null;
  }

  /** The description of the stored attribute at {@code attribute}, usually from a cache. */
  public Attr attr(byte[] bytes, int attribute) {
    return Ber.name(bytes, attribute, attrs);
  }
}
