package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.dynamic.DynamicGroup;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.OverruledValues;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.model.Lists;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.RemovalRules;
import dev.ratchet.state.RemovedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plays modifications on one entry, checks the result against the schema, and gives net edits. */
final class EntryEditor {
  /** Stands for a number yet to be given, or for a member attribute's values, in a schema check. */
  private static final List<byte[]> SOME_VALUE = List.of(new byte[] {'0'});

  private static final Attr OBJECT_CLASS = Types.OBJECT_CLASS.attr();
  private static final byte[] TIMED_CLASS = MemberEnd.CLASS.getBytes(UTF_8);

  private final Reads reads;
  private final Schema schema;
  private final Supplier<Schema> latestSchema;
  private final @Nullable Entry entry;
  private final Map<ReadKey, PendingEntry.Member> pendingMembers;

  private final Map<Attr, AttributeEditor> touched = new LinkedHashMap<>();
  private final Map<MemberKind, MemberEditor> members = new EnumMap<>(MemberKind.class);
  private final Map<Attr, Set<Long>> unbound = new HashMap<>(0);
  private final List<PosixNumber> wanted = new ArrayList<>(0);
  private @Nullable EndEditor ends;
  private @Nullable Rdn checkedRdn;
  private @Nullable Schema redefined;
  private Predicate<Attr> hasOwnVersion = _ -> false;

  /** The entry is null for an add, and otherwise includes {@code pending}'s attribute edits. */
  EntryEditor(Reads reads, @Nullable Entry entry, @Nullable PendingEntry pending) {
    this(reads, entry, pending, reads.directory()::schema);
  }

  EntryEditor(
      Reads reads,
      @Nullable Entry entry,
      @Nullable PendingEntry pending,
      Supplier<Schema> latestSchema) {
    this.latestSchema = latestSchema;
    this.reads = reads;
    this.schema = latestSchema.get();
    this.entry = entry;

    this.pendingMembers = pending == null ? Map.of() : pending.members();
  }

  EntryEditor modify(List<Mod> mods, boolean permissive) throws LDAPException {
    for (Mod mod : mods) {
      try {
        modify(mod, permissive);
      } catch (Refusal refusal) {
        schema.checkSyntax(mod.attr(), mod.values());
        throw refusal;
      }
    }
    return this;
  }

  private void modify(Mod mod, boolean permissive) throws Refusal {
    MemberKind kind = MemberKind.of(mod.attr().name());
    if (kind != null) {
      members(kind).modify(mod, permissive);
    } else if (mod.attr().equals(EndEditor.ATTR)) {
      ends().modify(mod, permissive);
    } else if (MemberKind.of(mod.attr().type().name()) != null
        && mod.kind() != Mod.Kind.DELETE
        && !mod.values().isEmpty()) {
      throw Refusal.of(
          ResultCode.UNDEFINED_ATTRIBUTE_TYPE, mod.attr() + ": a group's members take no options");
    } else if (mod.kind() != Mod.Kind.DISCARD || !after(mod.attr()).isEmpty()) {
      if (!mod.unbound().isEmpty()) {
        unbound.put(mod.attr(), mod.unbound());
      }
      AttributeEditor editor =
          touched.computeIfAbsent(
              encoding(mod.attr()),
              attr -> new AttributeEditor(attr, inBothEncodings(attr), schema));
      editor.modify(
          HeldSpellings.of(mod, () -> before(mod.attr()), editor.after(), schema), permissive);
    }
  }

  /** Null unless the attribute can be written with and without {@code ;binary}. */
  private @Nullable Attr otherEncoding(Attr attr) {
    return attr.type().syntax().binary()
            && attr.type().userModifiable()
            && !Edit.perValue(attr.type().name())
            && !reads.stamping().secret().test(attr.type())
        ? attr.inOtherEncoding()
        : null;
  }

  /** An attribute keeps its encoding while it has values, so that edits merge by value. */
  private Attr encoding(Attr attr) {
    return otherEncoding(attr) instanceof Attr other
            && !touched.containsKey(attr)
            && (touched.containsKey(other)
                || (!before(other).isEmpty() && (other.isBinary() || before(attr).isEmpty())))
        ? other
        : attr;
  }

  private List<byte[]> inBothEncodings(Attr attr) {
    if (!(otherEncoding(attr) instanceof Attr other) || before(other).isEmpty()) {
      return before(attr);
    }
    List<byte[]> both = new ArrayList<>(before(attr));
    before(other).stream()
        .filter(value -> ValueList.indexOf(attr, both, value) < 0)
        .forEach(both::add);
    return both;
  }

  /**
   * Adds the edits of the touched attributes, and gives the highest version that they overwrite.
   */
  private long addEdits(@Nullable Rdn renamedTo, List<Edit> edits) throws Refusal {
    Map<Attr, List<String>> formerNames =
        entry == null || touched.isEmpty() ? Map.of() : OtherNames.formerNames(entry, schema);
    long version = 0;
    for (Map.Entry<Attr, AttributeEditor> change : touched.entrySet()) {
      Attr attr = change.getKey();
      if (entry == null) {
        edits.addAll(
            bound(attr, change.getValue().finish(reads.stamping(), null, null, List.of())));
        continue;
      }
      OtherNames others = new OtherNames(attr, otherEncoding(attr), entry, formerNames);
      List<Edit> own =
          change.getValue().finish(reads.stamping(), entry, renamedTo, others.values());
      List<Edit> stored = new ArrayList<>(bound(attr, own));
      if (attr.type().id() < 0) {
        stored.addAll(NameBinder.removalsInOtherForm(attr, entry, own, resolver()));
        recordRule(attr, stored);
      }
      edits.addAll(others.removals(stored, reads.idleEdits()));
      edits.addAll(stored);
      if (!hasOwnVersion.test(attr) && !reads.stamping().isPlaced(attr.type())) {
        long overwritten = OverwrittenVersion.of(entry, attr, stored);
        version = Math.max(version, Math.max(others.version(), overwritten));
      }
    }
    return version;
  }

  /** Leaves the versions of these attributes out of the plan's. */
  EntryEditor withOwnVersions(Predicate<Attr> attributes) {
    hasOwnVersion = attributes;
    return this;
  }

  /** Makes no edit of those of these attributes that end up without values. */
  EntryEditor keepingAbsent(Predicate<Attr> attributes) {
    touched
        .entrySet()
        .removeIf(it -> it.getValue().after().isEmpty() && attributes.test(it.getKey()));
    return this;
  }

  Plan finish() throws Refusal {
    return finish(null);
  }

  /** {@code renamedTo} is the new RDN, for a rename. */
  Plan finish(@Nullable Rdn renamedTo) throws Refusal {
    reads.idleEdits().clear();
    checkNumbers();
    EntrySize.check(entry, touched, reads.stamping().forgetting());
    if (touched.containsKey(DynamicGroup.URL) || touched.containsKey(OBJECT_CLASS)) {
      UrlLimits.check(memberUrls(this::before), memberUrls(this::after), reads);
    }
    // Only an import sets it, and from now on it would name the wrong person.
    modify(Mod.discard(Types.MODIFIERS_NAME), false);
    List<Edit> edits = new ArrayList<>();
    long version = addEdits(renamedTo, edits);
    if (redefined != null) {
      edits.addAll(SchemaChange.ruleNotes(reads.directory().schema(), redefined));
    }
    if (entry != null && !touched.isEmpty()) {
      Forgetting forgetting = reads.stamping().forgetting();
      edits.addAll(
          RemovedValues.tidying(entry.state(), schema, set -> forgetting.settled(entry, set)));
      List<Edit> endings = OverruledValues.endings(entry, reads.directory().published());
      edits.addAll(endings);
      reads.idleEdits().addAll(endings);
      // Forgetting would restate those values, so it waits for the next write.
      if (endings.isEmpty()) {
        forgetting.addTo(edits, entry, schema);
      }
    }
    for (PosixNumber number : wanted) {
      version = Math.max(version, version(number.type().name()));
    }
    Map<ReadKey, Stamp> memberStamps = new HashMap<>(0);
    for (MemberEditor editor : members.values()) {
      version = Math.max(version, editor.finish(edits, reads.idleEdits()));
      if (reads.stamping().condition().reads(editor.attr().type())
          || reads.stamping().condition().backdated()) {
        editor.noteStamps(memberStamps);
      }
    }
    reads.seenMoves().addTo(edits);
    if (ends != null) {
      version = Math.max(version, ends.finish(edits));
    }
    return new Plan(entry, edits, wanted, version, memberStamps);
  }

  /**
   * For an attribute that is not built in, whose rule can change. One that was never defined has
   * none.
   */
  private void recordRule(Attr attr, List<Edit> edits) {
    List<byte[]> removed = new ArrayList<>(0);
    for (Edit edit : edits) {
      if (edit instanceof Edit.Value value && !value.present()) {
        removed.add(value.value());
      }
    }
    if (!removed.isEmpty() && attr.type().ruleSinceMillis() < Long.MAX_VALUE) {

      edits.add(RemovalRules.record(attr, removed));
    }
  }

  private List<Edit> bound(Attr attr, List<Edit> edits) throws Refusal {
    if (attr.equals(BoundUrls.ATTR)) {
      return new UrlBinder(reads, entry, Objects.requireNonNull(checkedRdn)).bind(edits);
    } else if (StrayReferences.possibleIn(attr.type())) {
      return NameBinder.unbind(attr, entry, edits);
    } else if (!Catalog.followsNames(attr.type())) {
      return edits;
    }
    if (!Schema.standard().type(attr.type().name()).known()) {
      // The definition may have changed since the request was read, or be about to.
      reads.dependOn(ReadKey.DEFINITIONS);
      if (!Catalog.followsNames(latestSchema.get().type(attr.type().name()))) {
        throw Refusal.of(ResultCode.BUSY, attr + " was redefined meanwhile; nothing was written");
      }
    }
    return new NameBinder(
            attr,
            entry,
            Objects.requireNonNull(checkedRdn),
            unbound.getOrDefault(attr, Set.of()),
            resolver())
        .bind(edits);
  }

  private NameResolver resolver() {
    return new NameResolver(new EntryFinder(reads.directory().published()));
  }

  private long version(String attribute) {
    return entry == null ? 0 : entry.version(attribute);
  }

  private List<byte[]> before(Attr attr) {
    return entry != null && entry.storedAttribute(attr) instanceof Attribute held
        ? held.values()
        : List.of();
  }

  private List<byte[]> after(Attr attr) {
    return touched.get(attr) instanceof AttributeEditor editor ? editor.after() : before(attr);
  }

  private List<byte[]> memberUrls(Function<Attr, List<byte[]>> values) {
    List<byte[]> urls = values.apply(DynamicGroup.URL);
    return urls.isEmpty() || DynamicGroup.isAmong(values.apply(OBJECT_CLASS), schema)
        ? urls
        : List.of();
  }

  private MemberEditor members(MemberKind kind) {
    return members.computeIfAbsent(kind, this::newEditor);
  }

  private MemberEditor newEditor(MemberKind kind) {
    return new MemberEditor(
        reads.members(entry, kind), pendingMembers, ends()::hasEnded, ends().now());
  }

  EndEditor ends() {
    if (ends == null) {
      ends = new EndEditor(reads, entry);
    }
    return ends;
  }

  private void settleEnds() throws Refusal {
    // Ends are found by the class. It stays for good, since another server may be adding one.
    boolean keepsClass =
        entry != null
            && touched.containsKey(OBJECT_CLASS)
            && entry.hasClass(MemberEnd.CLASS)
            && (!reads.copiesValues() || ends().needsClass());
    if (ends != null) {
      for (MemberKind kind : MemberKind.OF_ENTRIES) {
        if (entry != null && (entry.row().hasMembers(kind) || ends.concernsAny())) {
          var _ = members(kind);
        }
      }
      ends.settle(
          MemberKind.OF_ENTRIES.stream()
              .flatMap(kind -> Stream.ofNullable(members.get(kind)))
              .toList());
      List<Mod> mods = ends.storedMods();
      if (!mods.isEmpty()) {
        AttributeEditor editor = new AttributeEditor(EndEditor.ATTR, ends.storedValues(), schema);
        touched.put(EndEditor.ATTR, editor);
        for (Mod mod : mods) {
          editor.modify(mod, true);
        }
      }
      keepsClass |= ends.needsClass();
    }
    if (keepsClass && ValueList.indexOf(OBJECT_CLASS, after(OBJECT_CLASS), TIMED_CLASS) < 0) {
      modify(new Mod(Mod.Kind.ADD, OBJECT_CLASS, List.of(TIMED_CLASS)), true);
    }
  }

  private boolean gainsClass(PosixNumber number) {
    return touched.containsKey(OBJECT_CLASS)
        && number.appliesTo(after(OBJECT_CLASS), schema)
        && !number.appliesTo(before(OBJECT_CLASS), schema);
  }

  private void findMissingNumbers() {
    for (PosixNumber number : PosixNumber.ALL) {
      if (after(number.type().attr()).isEmpty() && gainsClass(number)) {
        touched.remove(number.type().attr());
        wanted.add(number);
      }
    }
  }

  private void checkNumbers() throws Refusal {
    for (PosixNumber number : PosixNumber.ALL) {
      Attr attr = number.type().attr();
      if (!touched.containsKey(attr) && !touched.containsKey(OBJECT_CLASS)) {
        continue;
      }
      for (byte[] value : after(attr)) {
        boolean changes =
            touched.containsKey(attr) && ValueList.indexOf(attr, before(attr), value) < 0;
        if (changes ? number.appliesTo(after(OBJECT_CLASS), schema) : gainsClass(number)) {
          reads.requireFree(number, value, entry == null ? EntryId.NONE : entry.id());
        }
      }
    }
  }

  /** Must come between the last {@link #modify} and {@link #finish}. */
  EntryEditor check(Rdn rdn) throws LDAPException {
    checkedRdn = rdn;
    settleEnds();
    if (keepsShape(rdn)) {
      return this;
    }
    findMissingNumbers();
    Map<Attr, List<byte[]>> before = new HashMap<>();
    if (entry != null) {
      entry.attributes().forEach(attribute -> before.put(attribute.attr(), attribute.values()));
    }
    Map<Attr, List<byte[]>> after = new HashMap<>(before);
    touched.forEach((attr, editor) -> {
      after.put(attr, editor.after());
      if (otherEncoding(attr) instanceof Attr other) {
        after.remove(other);
      }
    });
    for (PosixNumber number : wanted) {
      after.put(number.type().attr(), SOME_VALUE);
    }
    // Whether the last member with an option may go depends on those without one.
    for (Attr attr : touched.keySet()) {
      if (MemberKind.of(attr.type().name()) instanceof MemberKind kind) {
        var _ = members(kind);
      }
    }
    // An untouched member attribute is left out of both sides, unless the classes change.
    boolean classesChange = entry != null && touched.containsKey(OBJECT_CLASS);
    for (MemberKind kind : classesChange ? List.of(MemberKind.values()) : members.keySet()) {
      MemberEditor editor = members(kind);
      boolean any = editor.anyLeft();
      after.put(editor.attr(), any ? SOME_VALUE : List.of());
      boolean had = classesChange ? hadMembers(kind) : editor.removedAny();
      before.put(editor.attr(), had ? SOME_VALUE : List.of());
    }
    if (entry == null) {
      schema.checkEntry(rdn, after);
    } else if (entry.id() == EntryId.SCHEMA) {
      checkDefinitions();
    } else {
      checkChange(rdn, before, after);
    }
    return this;
  }

  /** In place of the check, for an entry that the directory has held: a group may be empty. */
  void keepFaults(Rdn rdn) throws LDAPException {
    checkedRdn = rdn;
    settleEnds();
    findMissingNumbers();
  }

  /** Only a fault makes it worth reading whether the entry had members, and so that fault. */
  private void checkChange(Rdn rdn, Map<Attr, List<byte[]>> before, Map<Attr, List<byte[]>> after)
      throws LDAPException {
    try {
      schema.checkChange(rdn, before, after);
    } catch (LDAPException perhapsOld) {
      members.forEach(
          (kind, editor) -> before.put(editor.attr(), hadMembers(kind) ? SOME_VALUE : List.of()));
      schema.checkChange(rdn, before, after);
    }
  }

  private boolean hadMembers(MemberKind kind) {
    return newEditor(kind).anyLeft();
  }

  /**
   * Whether the write only gives other values to attributes that the entry has and keeps, which is
   * nearly every write. Only new faults are refused, and such a write cannot make one.
   */
  private boolean keepsShape(Rdn rdn) {
    if (entry == null || entry.id() == EntryId.SCHEMA) {
      return false;
    }
    for (Map.Entry<Attr, AttributeEditor> change : touched.entrySet()) {
      AttributeType type = change.getKey().type();
      int count = change.getValue().after().size();
      if (count == 0 && change.getValue().before().isEmpty()) {
        // As when a password reset ends a lockout or a key that only another server may have.
        continue;
      }
      if (count == 0
          || (count > 1 && type.singleValued())
          || type.equals(Types.OBJECT_CLASS)
          || ((!type.operational() || change.getKey().hasOptions())
              && change.getValue().before().isEmpty())
          || Lists.any(rdn.avas(), ava -> schema.type(ava.type().name()).equals(type))) {
        return false;
      }
    }
    return members.isEmpty();
  }

  private void checkDefinitions() throws LDAPException {
    Attr types = Types.ATTRIBUTE_TYPES.attr();
    Attr classes = Types.OBJECT_CLASSES.attr();
    if (!members.isEmpty() || !Set.of(types, classes).containsAll(touched.keySet())) {
      throw Refusal.of(
          ResultCode.UNWILLING_TO_PERFORM,
          "only attributeTypes and objectClasses can be changed here");
    }
    Schema next = SchemaChange.check(before(types), before(classes), after(types), after(classes));
    SchemaChange.checkStoredValues(reads, next);
    redefined = next;
  }

  /** The schema that a checked change to the definitions gives, or null for any other. */
  @Nullable Schema redefined() {
    return redefined;
  }
}
