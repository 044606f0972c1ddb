package dev.ratchet.directory.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.load.Loader;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Removals;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The imported directory, and random changes to it. Few names and values are in play, so that
 * writes collide, and a few are common, so that searches are long.
 */
final class Workload {
  static final String BASE = "dc=x";
  static final int UNITS = 3;
  static final int GROUPS = 4;
  private static final int QUIET_GROUPS = 40;
  private static final List<String> INDEXES =
      List.of("title eq", "title sub", "memberOf eq", "hasSubordinates eq", "modifyTimestamp eq");

  /** If so, a server may purge only the tombstones that have {@link #expire}d. */
  boolean undeletes;

  private final Set<Long> expired = new HashSet<>();

  private final boolean calm;
  private final Random random;
  private final List<Op> imported = new ArrayList<>();
  private long created;

  Workload(Random random) {
    this.random = random;
    calm = random.nextBoolean();
    undeletes = random.nextBoolean();
  }

  /** Imports the entries into a new store. */
  void load(Path store, int people) throws IOException {
    Map<String, List<String>> entries = new LinkedHashMap<>();
    entries.put(BASE, List.of());
    for (int i = 0; i < UNITS; i++) {
      entries.put(unit(i), List.of());
    }
    for (int i = 0; i < GROUPS; i++) {
      entries.put(group(i), new ArrayList<>());
    }
    for (int i = 0; i < people; i++) {
      List<String> values = new ArrayList<>();
      for (String attribute : List.of("ou", "title", "mail", "uidNumber")) {
        values.add(attribute + "=" + value(attribute));
      }
      entries.put(person(i), values);
      entries.get(group(skewed(GROUPS))).add("member=" + person(i));
    }
    // No change edits these groups' members, so only what befalls the members can date them.
    for (int i = 0; i < QUIET_GROUPS; i++) {
      IntStream members = IntStream.range(7 * i, 7 * i + 7);
      entries.put(
          "cn=panel" + i + "," + BASE, members.mapToObj(k -> "member=" + person(k)).toList());
    }
    try (Loader loader = Loader.create(store, Dn.of(BASE), Schema.standard(), 1)) {
      entries.forEach((dn, values) -> loader.add(Dn.of(dn), attributes(dn, values), 0));
      assertThat(loader.finish(Schema.standard()).problems()).isEmpty();
    }
    try (Directory directory = Directory.open(store, StoreSettings.forMemory(0))) {
      entries.forEach((dn, values) -> imported.add(asAdd(directory, dn, values)));
    }
  }

  /** A model that holds the import. */
  Model newModel() {
    Model model = new Model();
    imported.forEach(op -> model.apply(op, new Stamp(0, 0, RunId.IMPORT, 0)));
    return model;
  }

  static String unit(int number) {
    return "cn=u" + number + "," + BASE;
  }

  static String group(int number) {
    return "cn=g" + number + "," + BASE;
  }

  static String person(int number) {
    return "cn=p" + number + "," + unit(number % UNITS);
  }

  /** The model's tombstones become too old to undelete. */
  void expire(Model model) {
    model.tombstones().forEach(node -> expired.add(node.id));
  }

  /** Adds or drops a definition. */
  Op schemaChange() {
    String definition =
        "( 1.3.6.1.4.1.32473.%d NAME 'own%<d' SUP %s )"
            .formatted(random.nextInt(3), pick(List.of("name", "distinguishedName")));
    Edit edit = new Edit.Value("attributeTypes", bytes(definition), random.nextInt(3) > 0);
    return new Op.Modify(EntryId.SCHEMA, List.of(edit));
  }

  /** The add and the delete of an entry whose name is longer than any index term. */
  List<List<Op>> longName(RunId origin) {
    long id = EntryId.created(origin, ++created);
    Name name = name(EntryId.BASE, "cn=" + "Long".repeat(20 + random.nextInt(200)));
    return List.of(
        List.of(
            new Op.Add(
                id,
                new UUID(1, created),
                name,
                List.of(topClass(), replace("cn", name.rdn().substring(3))))),
        List.of(new Op.Delete(id), new Op.HeldName(id, name, 1, Op.HeldName.Event.DELETE)));
  }

  /** An add, and so many edits of a few members that the store takes them as a layer. */
  List<Op> largeChange(Model model, RunId origin) {
    List<Edit> edits = new ArrayList<>(Collections.nCopies(60_000, uidEdit()));
    edits.add(replace("title", value("title")));
    return List.of(add(origin, EntryId.BASE), new Op.Modify(someGroup(model), edits));
  }

  /** Any entry can have members. */
  long someGroup(Model model) {
    return pick(model.tree().all().stream()
            .filter(entry -> entry.id > EntryId.LOST_AND_FOUND)
            .limit(GROUPS)
            .toList())
        .id;
  }

  Op uidChange(long group) {
    return new Op.Modify(group, List.of(uidEdit()));
  }

  private Edit uidEdit() {
    byte[] uid = bytes("u" + random.nextInt(6));
    return new Edit.MemberName(MemberKind.MEMBER_UID, uid, uid, random.nextInt(3) > 0);
  }

  /** Adds or drops an index. */
  Op indexChange() {
    Edit edit = new Edit.Value("ratchetIndex", bytes(pick(INDEXES)), random.nextBoolean());
    return new Op.Modify(EntryId.INDEXES, List.of(edit));
  }

  /**
   * The operations of some changes. Each makes sense in the model as it is, though not always after
   * the others, as if several servers had made them.
   */
  List<List<Op>> changes(Model model, RunId origin, long nowMillis, int count) {
    ExpectedTree tree = model.tree();
    List<Model.Node> tombstones =
        undeletes
            ? model.tombstones().stream().filter(node -> !expired.contains(node.id)).toList()
            : List.of();
    List<ExpectedEntry> entries =
        tree.all().stream().filter(entry -> entry.id > EntryId.LOST_AND_FOUND).toList();
    List<ExpectedEntry> prominent = entries.stream().filter(Workload::isProminent).toList();
    List<ExpectedEntry> groups =
        entries.stream().filter(entry -> !entry.dn.rdn().toString().startsWith("cn=p")).toList();
    List<List<Op>> changes = new ArrayList<>();
    if (!calm && !groups.isEmpty() && random.nextInt(6) == 0) {
      List<Model.Node> hiding = model.hiding();
      changes.add(
          List.of(
              hiding.isEmpty()
                  ? model.hide(pick(groups).id)
                  : new Op.Delete(pick(hiding).id, EntryId.BASE)));
    }
    while (changes.size() < count) {
      ExpectedEntry entry =
          pick(random.nextInt(10) == 0 && !prominent.isEmpty() ? prominent : entries);
      long other = pick(groups.isEmpty() ? entries : groups).id;
      long parent = random.nextInt(3) == 0 ? EntryId.BASE : other;
      long earlierVersion = nowMillis - 3_000 - random.nextInt(10_000);
      // In a calm history the caches and the large groups live long enough to go stale.
      int choice = calm && random.nextInt(8) > 0 ? 25 + random.nextInt(75) : random.nextInt(100);
      if (choice < 6) {
        changes.add(List.of(add(origin, parent)));
      } else if (choice < 12 && !tree.get(parent).isWithin(entry.id)) {
        changes.add(leaving(entry, rename(entry, random.nextBoolean() ? parent : stay(entry))));
      } else if (choice < 15) {
        Long author = random.nextInt(4) == 0 ? null : EntryId.BASE;
        changes.add(leaving(entry, new Op.Delete(entry.id, author)));
      } else if (choice < 17 && !tombstones.isEmpty()) {
        changes.add(undelete(pick(tombstones)));
      } else if (choice < 25 && entry.conflicted) {
        changes.add(List.of(new Op.Mark(entry.id, tree.nameStamp(entry.id))));
      } else if (choice < 40) {
        changes.add(List.of(new Op.Modify(other, List.of(memberEdit(entry, earlierVersion)))));
      } else {
        changes.add(List.of(new Op.Modify(entry.id, List.of(valueEdit(earlierVersion)))));
      }
    }
    return changes;
  }

  /** Those that are parents, groups, or named by a filter or a member value. */
  private static boolean isProminent(ExpectedEntry entry) {
    return entry.conflicted || entry.dn.rdn().toString().length() == "cn=p0".length();
  }

  private Op add(RunId origin, long parent) {
    String rdn = rdn();
    List<Edit> edits =
        List.of(topClass(), replace("cn", rdn.substring(3)), replace("ou", value("ou")));
    created++;
    return new Op.Add(
        EntryId.created(origin, created), new UUID(1, created), name(parent, rdn), edits);
  }

  private List<Op> leaving(ExpectedEntry entry, Op op) {
    if (random.nextBoolean()) {
      return List.of(op);
    }
    Op own = new Op.Vacate(entry.id, Model.hash(entry.dn.normalized()));
    return op instanceof Op.Rename && entry.attributes.get("hasSubordinates").contains("TRUE")
        ? List.of(op, own, new Op.Vacate(entry.id, Model.hash("," + entry.dn.normalized())))
        : List.of(op, own);
  }

  private static List<Op> undelete(Model.Node tombstone) {
    Edit naming = new Edit.Value("cn", bytes(tombstone.name.rdn().substring(3)), true);
    return List.of(
        new Op.Undelete(tombstone.id, List.copyOf(tombstone.deletes)),
        new Op.Rename(tombstone.id, tombstone.name, List.of(naming)));
  }

  private static long stay(ExpectedEntry entry) {
    return entry.parent.id == EntryId.LOST_AND_FOUND ? EntryId.BASE : entry.parent.id;
  }

  private Op rename(ExpectedEntry entry, long parent) {
    String rdn = rdn();
    String value = rdn.substring(3);
    Edit naming =
        random.nextBoolean() ? replace("cn", value) : new Edit.NamingValue("cn", bytes(value));
    return new Op.Rename(entry.id, name(parent, rdn), List.of(naming));
  }

  private String rdn() {
    return random.nextInt(3) == 0 ? "cn=g" + random.nextInt(GROUPS) : "cn=p" + random.nextInt(40);
  }

  private Edit valueEdit(long earlierVersion) {
    String attribute = pick(List.of("ou", "ou", "title", "mail", "uidNumber", "objectClass", "cn"));
    String value = value(attribute);
    int choice = attribute.equals("objectClass") ? 0 : random.nextInt(12);
    return switch (attribute.equals("uidNumber") ? Math.max(choice, 5) : choice) {
      case 0, 1, 2 -> new Edit.Value(attribute, bytes(value), random.nextBoolean());
      case 3 -> new Edit.Restate(attribute, earlierVersion, List.of(bytes(value)));
      case 4 ->
          new Edit.Condense(
              attribute, Removals.of(new TreeMap<>(Map.of(Model.hash(value), earlierVersion))));
      case 5 -> replace(attribute);
      default -> replace(attribute, value);
    };
  }

  private Edit memberEdit(ExpectedEntry member, long earlierVersion) {
    boolean present = random.nextInt(3) > 0;
    byte[] uid = bytes("u" + random.nextInt(3));
    String dn = random.nextBoolean() ? person(random.nextInt(6)) : group(random.nextInt(GROUPS));
    return switch (random.nextInt(8)) {
      case 0 -> new Edit.MemberName(MemberKind.MEMBER_UID, uid, uid, present);
      case 1 ->
          new Edit.MemberName(MemberKind.MEMBER, bytes(Dn.of(dn).normalized()), bytes(dn), present);
      case 2 -> new Edit.Member(MemberKind.MEMBER, member.id, true, earlierVersion);
      default -> new Edit.Member(MemberKind.MEMBER, member.id, present);
    };
  }

  private String value(String attribute) {
    return switch (attribute) {
      case "cn" -> rdn().substring(3);
      case "ou" -> "ward" + skewed(4);
      case "title" -> "grade" + skewed(4) + "nurse";
      case "mail" -> "m" + random.nextInt(50) + "@site" + skewed(3) + ".example";
      case "uidNumber" -> "" + random.nextInt(100);
      default -> pick(List.of("device", "person"));
    };
  }

  /** Each number is a third as likely as the one before. */
  private int skewed(int bound) {
    int number = 0;
    while (number < bound - 1 && random.nextInt(3) == 0) {
      number++;
    }
    return number;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static Map<Attr, List<byte[]>> attributes(String dn, List<String> values) {
    Map<Attr, List<byte[]>> attributes = new LinkedHashMap<>();
    Stream.concat(Stream.of("objectClass=top", Dn.of(dn).rdn().toString()), values.stream())
        .map(pair -> pair.split("=", 2))
        .forEach(pair ->
            attributes
                .computeIfAbsent(Schema.standard().attr(pair[0]), _ -> new ArrayList<>())
                .add(bytes(pair[1])));
    return attributes;
  }

  /** Takes only the IDs from the store, since the import chooses them. */
  private static Op asAdd(Directory directory, String dn, List<String> values) {
    List<Edit> edits = new ArrayList<>();
    attributes(dn, values)
        .forEach((attr, list) -> {
          for (byte[] value : list) {
            edits.add(
                attr.equals(Types.MEMBER.attr())
                    ? new Edit.Member(
                        MemberKind.MEMBER, directory.get(Dn.of(Model.text(value))).id(), true)
                    : Edit.perValue(attr.name())
                        ? new Edit.Value(attr.name(), value, true)
                        : new Edit.Replace(attr.name(), List.of(value)));
          }
        });
    Entry entry = directory.get(Dn.of(dn));
    long parent = dn.equals(BASE) ? EntryId.NONE : directory.get(Dn.of(dn).parent()).id();
    return new Op.Add(entry.id(), entry.uuid(), name(parent, Dn.of(dn).rdn().toString()), edits);
  }

  private static Name name(long parent, String rdn) {
    return new Name(parent, rdn, Rdn.of(rdn).normalized());
  }

  private static Edit topClass() {
    return new Edit.Value("objectClass", bytes("top"), true);
  }

  private static Edit replace(String attribute, String... values) {
    return new Edit.Replace(attribute, Stream.of(values).map(Workload::bytes).toList());
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
