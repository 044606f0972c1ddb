package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.ControlFlags;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.directory.entry.OverruledValues;
import dev.ratchet.directory.entry.UrlRemovals;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.history.Event;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.change.KeptValues;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.request.Mod;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Works out the edits that give an entry its values without the void changes, but for its members.
 */
final class ValueUndo {
  static final String UNEXPLAINED = "which has a change that the history does not show";

  final EntryEdits edits;
  final EndUndo ends;

  private final Subject subject;
  private final Entry entry;
  private final Directory directory;
  private final UndoRun run;

  ValueUndo(Subject subject, UndoRun run, LongPredicate isLive) {
    this.subject = subject;
    this.run = run;
    directory = run.directory();
    entry = subject.entry();
    edits = new EntryEdits(entry, directory, isLive);
    ends = new EndUndo(subject, directory, run.writes().security().timeMillis(), isLive);
    subject.past().words().forEach((name, words) -> plan(directory.schema().attr(name), words));
    SecretUndo.voidKeysWithNewestPassword(subject, edits.mods);
    keepIdleStart();
    if (!run.liftsBars()) {
      edits.keepBars();
    }
  }

  /** A limit that came back without its start would count from now, and wake the dormant. */
  private void keepIdleStart() {
    Attr start = Types.IDLE_SINCE.attr();
    if (entry.has(start)
        && edits.mods.stream().anyMatch(mod -> mod.attr().name().equals(EntryPast.IDLE_LIMIT))
        && edits.mods.stream().noneMatch(mod -> mod.attr().equals(start))) {
      edits.mods.add(new Mod(Mod.Kind.REPLACE, start, entry.values(start)));
    }
  }

  private void plan(Attr attr, List<Word> words) {
    if (SecretUndo.covers(attr, words)) {
      new SecretUndo(subject, edits, attr, words).plan(run.scope().sinceMillis);
    } else if (MemberKind.of(attr.name()) == null
        && attr.type().userModifiable()
        && (!subject.past().life.isAdded() || attr.name().equals(KeptValues.KEYS))
        && subject.past().attribute(attr.name()) instanceof AttributePast past) {
      if (past.doubt() instanceof String doubt) {
        edits.doubt(attr, doubt);
      } else {
        putBack(attr, past);
      }
      if (past.overruledBy() instanceof Event later) {
        edits.keptFor(attr, later);
      }
    }
  }

  private void putBack(Attr attr, AttributePast past) {
    Meanings meanings = past.meanings();
    Map<Object, List<byte[]>> held =
        standing(attr, meanings).stream().collect(Collectors.groupingBy(meanings::of));
    List<byte[]> going = new ArrayList<>();
    List<byte[]> coming = new ArrayList<>();
    boolean isWrittenSince = false;
    for (Cell cell : past.due()) {
      List<byte[]> forms = held.getOrDefault(cell.meaning, List.of());
      for (byte[] form : meanings.hasStoredForms() ? forms : List.<byte[]>of()) {
        cell.found(form);
      }
      if (cell.isWanted && isAsWanted(attr, meanings, cell.value, forms)) {
        continue;
      } else if (!forms.isEmpty() && (cell.isWanted || !mustStay(attr, cell.value))) {
        going.add(forms.getFirst());
        isWrittenSince |=
            mergesByValue(attr)
                && subject
                    .past()
                    .isUnexplained(
                        NamedValues.versionOf(entry, attr, forms.getFirst()), cell.voidVersion);
        held.remove(cell.meaning);
      }
      if (cell.isWanted && !ends.isOfOutsider(attr, cell.value)) {
        coming.add(withoutStaleFlag(attr, cell.value));
      }
    }
    if (meanings.isUrl()) {
      // A write names a URL by how it shows, and two can show alike.
      Set<ByteBuffer> staying =
          held.values().stream()
              .map(forms -> meanings.asShown(forms.getFirst()))
              .collect(Collectors.toSet());
      going.removeIf(value -> staying.contains(meanings.asShown(value)));
      coming.removeIf(value -> staying.contains(meanings.asShown(value)));
    }
    boolean isDue = !going.isEmpty() || !coming.isEmpty();
    if (isWrittenSince
        || past.contested().stream()
            .anyMatch(cell -> held.containsKey(cell.meaning) != cell.isWanted)
        || (isDue
            && mergesByValue(attr)
            && subject.past().isUnexplained(subject.version(attr), past.lastVoidVersion()))) {
      edits.doubt(attr, UNEXPLAINED);
    } else if (isDue) {
      write(attr, meanings, going, coming);
    }
  }

  private static boolean mergesByValue(Attr attr) {
    return !attr.type().singleValued() && !attr.type().operational();
  }

  /** A record may keep a value that a removal of another spelling or form has ended. */
  private List<byte[]> standing(Attr attr, Meanings meanings) {
    List<byte[]> stored = subject.stored(attr);
    if (meanings.isUrl()) {
      return UrlRemovals.standing(entry, stored);
    } else if (Catalog.followsNames(attr.type())) {
      return OverruledValues.without(
          stored,
          entry.state().attribute(attr.name()),
          new NameResolver(new EntryFinder(directory.published())));
    } else if (!mergesByValue(attr) || meanings.hasStoredForms() || entry.conflicted()) {
      return stored;
    }
    Set<Object> shown = entry.values(attr).stream().map(meanings::of).collect(Collectors.toSet());
    return stored.stream().filter(value -> shown.contains(meanings.of(value))).toList();
  }

  /** A name is, in any form, unless only a void change has given its entry a right by it. */
  private boolean isAsWanted(Attr attr, Meanings meanings, byte[] wanted, List<byte[]> forms) {
    if (!meanings.hasStoredForms() || forms.isEmpty()) {
      return forms.stream().anyMatch(form -> Arrays.equals(form, wanted));
    }
    return !edits.wouldGainRight(attr, wanted)
        || forms.stream().allMatch(form -> edits.wouldGainRight(attr, form));
  }

  private boolean mustStay(Attr attr, byte[] value) {
    if (ends.deletedMember(attr, value) instanceof UUID member) {
      edits.left.add("kept the end of the deleted member " + member);
      return true;
    }
    // Others' ends, also those that have yet to arrive, count only while the group has their class.
    return ends.isOfOutsider(attr, value)
        || (attr.type().equals(Types.OBJECT_CLASS)
            && MemberEnd.CLASS.equalsIgnoreCase(new String(value, UTF_8)))
        || NamedValues.isPartOf(Rdn.of(finalName().rdn()), attr.type(), value);
  }

  private Name finalName() {
    return Objects.requireNonNullElse(subject.newName(), entry.name());
  }

  private void write(Attr attr, Meanings meanings, List<byte[]> going, List<byte[]> coming) {
    Predicate<byte[]> ofName =
        value ->
            subject.newName() instanceof Name name
                && !name.rdn().equals(entry.name().rdn())
                && (meanings.isPartOf(name, value) || meanings.isPartOf(entry.name(), value));
    edit(
        attr,
        going.stream().filter(ofName).toList(),
        coming.stream().filter(ofName).toList(),
        edits.naming);
    edit(
        attr,
        going.stream().filter(ofName.negate()).toList(),
        coming.stream().filter(ofName.negate()).toList(),
        attr.type().singleValued() && going.stream().anyMatch(ofName) ? edits.naming : edits.mods);
  }

  private void edit(Attr attr, List<byte[]> going, List<byte[]> coming, List<Mod> mods) {
    List<byte[]> removed = edits.shown(attr, going, false);
    List<byte[]> added = edits.shown(attr, coming, true);
    if ((attr.type().holdsNames() || attr.equals(BoundUrls.ATTR))
        ? added.isEmpty() && removed.isEmpty()
        : Arrays.deepEquals(added.toArray(), removed.toArray())) {
      return;
    }
    // An entry may show a single value otherwise than it stores it, as with userAccountControl.
    if (attr.type().singleValued()) {
      mods.add(new Mod(Mod.Kind.REPLACE, attr, added));
    } else if (attr.type().equality() == null) {
      // LDAP cannot name one of such values, as of a photo or a fax number.
      Set<ByteBuffer> gone = removed.stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
      Stream<byte[]> staying =
          entry.values(attr).stream().filter(value -> !gone.contains(ByteBuffer.wrap(value)));
      mods.add(new Mod(Mod.Kind.REPLACE, attr, Stream.concat(staying, added.stream()).toList()));
    } else {
      Stream.of(new Mod(Mod.Kind.DELETE, attr, removed), new Mod(Mod.Kind.ADD, attr, added))
          .filter(mod -> !mod.values().isEmpty())
          .forEach(mods::add);
    }
  }

  /**
   * A stored userAccountControl may have the flag of a disable that was lifted long ago. Written
   * again it would count, which is right only if it was a void change that lifted it.
   */
  private byte[] withoutStaleFlag(Attr attr, byte[] value) {
    if (attr.type().view() != View.CONTROL_FLAGS
        || (subject.past().attribute(Types.NS_ACCOUNT_LOCK.name()) instanceof AttributePast lock
            && lock.overruledBy() == null)) {
      return value;
    }
    return Long.toString(ControlFlags.of(List.of(value)) & ~ControlFlags.DISABLED).getBytes(UTF_8);
  }
}
