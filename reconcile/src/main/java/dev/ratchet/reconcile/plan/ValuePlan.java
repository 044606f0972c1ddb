package dev.ratchet.reconcile.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.api.Plans.Awaited;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.reconcile.write.EndChanges;
import dev.ratchet.reconcile.write.MemberChanges;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.signin.ImpliedByVersions;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.ValueList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The writes that give one entry its copy's values. A large group takes several. */
public final class ValuePlan {
  /**
   * An update.
   *
   * @param names the entries that it means by its names, by ID
   */
  public record Write(ParsedWrite update, Map<Long, Dn> names) {}

  /** Stands for any values, where only their presence counts. */
  private static final List<byte[]> SOME_VALUE = List.of(new byte[] {'0'});

  private final Schema schema;
  private final @Nullable Entry held;
  private final Dn dn;
  private final long createdSeconds;
  private final UnaryOperator<List<Mod>> keepingUnbound;
  private final CopiedEntry copy;
  private final MemberChanges members;
  private final EndChanges ends;
  private final List<String> remarks = new ArrayList<>(0);
  private final Predicate<Attr> written;
  private List<Mod> differences = List.of();

  /**
   * Plans for the entry that has, or is to have, the name {@code dn}.
   *
   * @param held null if the entry is to be added
   * @param settled the attributes to leave alone
   */
  public ValuePlan(
      EntryCopy given,
      @Nullable Entry held,
      Dn dn,
      List<String> settled,
      Directory directory,
      Schema schema,
      Policy policy) {
    this.held = held;
    this.dn = dn;
    createdSeconds = given.createdSeconds();
    this.schema = schema;
    Predicate<Attr> covered = attr -> policy.covers(attr.type());
    Namesakes safe = Namesakes.remove(given, held, directory, schema, covered);
    keepingUnbound = mods -> safe.keepingUnbound(mods, directory);
    copy = new CopiedEntry(safe.copy(), directory, schema, covered);
    remarks.add(copy.remarks());
    written = covered.and(attr -> held == null || policy.overwrites(attr, copy, held, dn.rdn()));
    if (held != null) {
      if (!dn.rdn().equals(copy.dn.rdn())) {
        copy.dropConflictMark();
      }
      keepClassOfEnds(copy, held);
      remarks.addAll(policy.withheld(copy, held));
      remarks.add(policy.wholeEntries() ? FittedClasses.fit(copy, held, schema, written) : "");
      differences =
          differencesIn(
              held, written.and(attr -> !goesInSteps(attr) && !settled.contains(attr.name())));
    }
    members = new MemberChanges(safe.copy(), held, directory, written);
    ends = new EndChanges(directory);
    if (written.test(EndChanges.ENDS)) {
      ends.plan(copy.values(EndChanges.ENDS), held);
    }
    remarks.addAll(safe.leftOut());
    remarks.removeIf(String::isEmpty);
  }

  /** A value that counts in the copy is written again if the entry's equal one would not. */
  private List<Mod> differencesIn(Entry entry, Predicate<Attr> wanted) {
    List<Mod> mods = new ArrayList<>(copy.differences(entry, wanted));
    List<Attr> differing = mods.stream().map(Mod::attr).toList();
    for (Attr attr : copy.attributeNames()) {
      if (ImpliedByVersions.isVoidAfter(entry, attr, differing) && wanted.test(attr)) {
        mods.add(new Mod(Mod.Kind.REPLACE, attr, copy.values(attr)));
      }
    }
    return mods;
  }

  private static boolean goesInSteps(Attr attr) {
    return MemberChanges.covers(attr) || attr.equals(EndChanges.ENDS);
  }

  /** Ends that stay, or have yet to arrive, count only while the group has their class. */
  private static void keepClassOfEnds(CopiedEntry copy, Entry held) {
    Attr attr = Types.OBJECT_CLASS.attr();
    byte[] timed = MemberEnd.CLASS.getBytes(UTF_8);
    List<byte[]> classes = new ArrayList<>(copy.values(attr));
    if (held.hasClass(MemberEnd.CLASS)
        && !classes.isEmpty()
        && ValueList.indexOf(attr, classes, timed) < 0) {
      classes.add(timed);
      copy.set(attr, classes);
    }
  }

  private List<Mod> nextMembers(int most, Map<Long, Dn> names) {
    List<Mod> mods = new ArrayList<>(members.take(most, names));
    mods.addAll(ends.take(mods, members.isEmpty()));
    return mods;
  }

  /** What the copy has and the entry will not get. */
  public List<String> remarks() {
    return remarks;
  }

  /** For an entry that is to be added. It has at most so many members, and the rest are edits. */
  public Write addition(ParsedWrite.Original original, int mostMembers) {
    List<Mod> mods = new ArrayList<>(copy.addition(original).mods());
    mods.removeIf(mod -> goesInSteps(mod.attr()));
    Attr idleSince = Types.IDLE_SINCE.attr();
    if (createdSeconds > 0
        && mods.stream().anyMatch(mod -> mod.attr().type().equals(Types.USER_PASSWORD))
        && mods.stream().noneMatch(mod -> mod.attr().equals(idleSince))) {
      // The add is dated now, which would wake a dormant account.
      mods.add(
          new Mod(
              Mod.Kind.ADD, idleSince, List.of(Times.text(1000 * createdSeconds).getBytes(UTF_8))));
    }
    Map<Long, Dn> names = copy.namesIn(new ParsedWrite.Modify(dn, mods));
    mods.addAll(nextMembers(mostMembers, names));
    return new Write(new ParsedWrite.Add(dn, keepingUnbound.apply(mods), original), names);
  }

  /** The next modify, which changes at most so many members. Null after the last. */
  public @Nullable Write nextEdit(int mostMembers) {
    List<Mod> mods = new ArrayList<>(differences);
    differences = List.of();
    Map<Long, Dn> names = copy.namesIn(new ParsedWrite.Modify(dn, mods));
    names.put(Objects.requireNonNull(held).id(), dn);
    do {
      mods.addAll(nextMembers(mostMembers, names));
    } while (mods.isEmpty() && !members.isEmpty());
    return mods.isEmpty()
        ? null
        : new Write(new ParsedWrite.Modify(dn, keepingUnbound.apply(mods)), names);
  }

  /** Makes the edits those that are due once the awaited values are back, for a rehearsal. */
  public void suppose(List<Awaited> awaited) {
    List<Mod> mods = new ArrayList<>(differences);
    for (Awaited values : awaited) {
      Attr attr = schema.attr(values.attribute());
      if (values.differ() && written.test(attr) && !MemberChanges.covers(attr)) {
        List<byte[]> all = new ArrayList<>(copy.values(attr));
        values.inCopy().forEach(name -> all.add(name.getBytes(UTF_8)));
        mods.removeIf(mod -> mod.attr().equals(attr));
        mods.add(new Mod(all.isEmpty() ? Mod.Kind.DELETE : Mod.Kind.REPLACE, attr, all));
      }
    }
    differences = mods;
  }

  /** Throws as the schema would refuse the edits, once the awaited values are back. */
  public void checkAgainstSchema(List<Awaited> awaited) throws LDAPException {
    Entry entry = Objects.requireNonNull(held);
    if (entry.id() == EntryId.SCHEMA) {
      return;
    }
    Map<Attr, List<byte[]>> before = new HashMap<>();
    entry.attributes().forEach(attribute -> before.put(attribute.attr(), attribute.values()));
    Map<Attr, List<byte[]>> after = new HashMap<>(before);
    differences.forEach(mod -> after.put(mod.attr(), mod.values()));
    for (MemberKind kind : MemberKind.values()) {
      Attr attr = schema.attr(kind.attribute());
      List<byte[]> shown = entry.members(kind, 1).isEmpty() ? List.of() : SOME_VALUE;
      before.put(attr, shown);
      after.put(attr, written.test(attr) ? copy.values(attr) : shown);
    }
    for (Awaited values : awaited) {
      if (values.inEntry()) {
        before.put(schema.attr(values.attribute()), SOME_VALUE);
      }
      if (!values.inCopy().isEmpty()) {
        after.put(schema.attr(values.attribute()), SOME_VALUE);
      }
    }
    schema.checkChange(dn.rdn(), before, after);
  }
}
