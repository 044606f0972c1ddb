package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.entry.Bars;
import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.history.ValueChange.Form;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.KeptValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each value of one attribute what its last change that is not void has left. If there is no
 * such change, it gets what the first one found.
 */
final class AttributePast {
  /** What one change found of a value, and what it left. Null stands for no value. */
  private record Said(byte[] value, byte @Nullable [] found, byte @Nullable [] left) {}

  /**
   * What the words do not show.
   *
   * @param stored the values that the entry has now
   * @param absent see {@link AbsentMembers#of}
   */
  record Surroundings(
      Supplier<List<byte[]>> stored, Function<Word, List<byte[]>> absent, boolean mayLackChanges) {}

  private final Meanings meanings;
  private final List<Word> words;
  private final Surroundings surroundings;
  private final Map<Object, Cell> cells = new LinkedHashMap<>();

  /** Whether the cells have every value that would be there. */
  private boolean isWhole;

  /** Whether a replace that counts has removed values that the history does not list. */
  private boolean isWiped;

  /** The members that a replace has missed, with whichever UIDs they had. */
  private final Set<Long> missed = new HashSet<>(0);

  /** Whether the undo bears on any of the void changes so far. */
  private boolean hasBegun;

  /** Whether any change has found other values than those before it had left. */
  private boolean hasBreak;

  /** Whether the values rest on the order of changes that count and had not seen each other. */
  private boolean hasRivals;

  private boolean isOrderKnown = true;
  private long lastVoidVersion;
  private @Nullable String doubt;
  private @Nullable Event overruledBy;

  private AttributePast(List<Word> words, Meanings meanings, Surroundings surroundings) {
    this.words = words;
    this.meanings = meanings;
    this.surroundings = surroundings;
  }

  /** The words come in the order of their changes. Rivals may merge in another, by their edits. */
  static AttributePast of(List<Word> words, Meanings meanings, Surroundings surroundings) {
    AttributePast past = new AttributePast(words, meanings, surroundings);
    words.forEach(past::take);
    if (past.hasBreak
        && past.isOrderKnown
        && words.stream().anyMatch(word -> !word.place().equals(word.event().stamp()))) {
      MergeOrder order = new MergeOrder(words, meanings);
      past = new AttributePast(order.words(), meanings, surroundings);
      for (Word word : order.words()) {
        past.take(word);
        if (word.counts() && order.isPresumed(word)) {
          past.isOrderKnown = false;
          past.hasRivals = true;
        }
      }
    }
    return past;
  }

  private void take(Word word) {
    Event event = word.event();
    ValueChange change = word.change();
    if (event.kind() == Event.Kind.UNDELETE && event.newName() == null && !word.isVoid()) {
      // It may have given the entry another name or number, and does not say so.
      isWhole &= !cells.values().removeIf(cell -> cell.byVoid == null);
    } else if (Lapses.isNotice(event) && !(word.isVoid() && meanings.areMembers())) {
      for (byte[] lapsed : change.before()) {
        cells.computeIfPresent(meanings.of(lapsed), (_, cell) -> cell.differs() ? cell : null);
      }
    } else {
      hasBegun |= word.isConcerned() && !word.counts();
      Map<Object, Said> said = saidBy(change);
      noteOrder(word, isStale(change, said));
      said.forEach((meaning, one) -> {
        boolean found = one.found != null;
        cells.computeIfAbsent(
            meaning, _ -> new Cell(meaning, one.value, found, found && !wouldBeGone(one.value)));
      });
      if (meanings.hasStoredForms() && change.form() != Form.SECRET) {
        noteForms(change);
      }
      if (!word.counts()) {
        byVoid(word, said);
      } else if ((event.author().isServer() && hasBegun) || missesPermanentLock(change)) {
        // What a server does by itself, such as a lockout, is nobody's word against the undo.
        write(said, replacesAll(change), (cell, left) -> cell.isThere = left != null);
      } else {
        byValid(word, said);
      }
    }
  }

  private boolean wouldBeGone(byte[] value) {
    return isWiped || (!missed.isEmpty() && meanings.entriesIn(value).anyMatch(missed::contains));
  }

  private void noteForms(ValueChange change) {
    change.before().forEach(form -> cellOf(form).found(form));
    for (List<byte[]> forms : List.of(change.after(), change.addedAgain())) {
      forms.forEach(form -> cellOf(form).noteForm(form));
    }
  }

  private Cell cellOf(byte[] form) {
    return Objects.requireNonNull(cells.get(meanings.of(form)));
  }

  private Map<Object, Said> saidBy(ValueChange change) {
    Map<Object, Said> said = new LinkedHashMap<>();
    BinaryOperator<Said> both =
        (one, other) ->
            new Said(
                one.value,
                one.found != null ? one.found : other.found,
                one.left != null ? one.left : other.left);
    if (change.form() != Form.SECRET) {
      change.before().forEach(it -> said.merge(meanings.of(it), new Said(it, it, null), both));
    }
    change.addedAgain().forEach(it -> said.merge(meanings.of(it), new Said(it, it, it), both));
    change.after().forEach(it -> said.merge(meanings.of(it), new Said(it, null, it), both));
    change
        .removedAgain()
        .forEach(it -> said.merge(meanings.of(it), new Said(it, null, null), both));
    return said;
  }

  /** Members merge one by one, so a replace does nothing to those that it has not seen. */
  private boolean replacesAll(ValueChange change) {
    return !meanings.areMembers() && change.form() != Form.EDITED && change.form() != Form.RELISTED;
  }

  /** Whether it is a replace that edits only the values that differ, and says which it kept. */
  private boolean listsAllOfSet(ValueChange change) {
    return meanings.areMembers()
        ? change.form() == Form.REPLACED
        : change.form() == Form.RELISTED && !areKeys() && !change.addedAgain().isEmpty();
  }

  private boolean areKeys() {
    return meanings.type().name().equals(KeptValues.KEYS);
  }

  private boolean isStale(ValueChange change, Map<Object, Said> said) {
    if (change.form() == Form.SECRET || change.form() == Form.REPLACED_UNKNOWN) {
      return false;
    }
    Stream<Cell> read =
        replacesAll(change)
            ? cells.values().stream()
            : said.keySet().stream().flatMap(meaning -> Stream.ofNullable(cells.get(meaning)));
    return read.anyMatch(
        cell -> cell.isThere != (said.get(cell.meaning) instanceof Said one && one.found != null));
  }

  private void noteOrder(Word word, boolean isStale) {
    ValueChange change = word.change();
    isOrderKnown &=
        change.detail() != null
            && (!meanings.areMembers() || word.place().equals(word.event().stamp()));
    if (word.isOfUndo() || meanings.type().equals(Types.MEMBER_END)) {
      return;
    }
    hasBreak |= isStale;
    if (isStale && hasBegun && surroundings.mayLackChanges()) {
      doubt = "some of whose changes the history lacks";
    } else if (isStale && !word.counts() && hasRivals && !isOrderKnown) {
      doubt = "whose earlier changes had not seen each other";
    }
    hasRivals =
        word.counts()
            ? isStale || (hasRivals && !replacesAll(change))
            : hasRivals && (isStale || !replacesAll(change));
  }

  private void write(
      Map<Object, Said> said, boolean all, BiConsumer<Cell, byte @Nullable []> writer) {
    for (Object meaning : all ? cells.keySet() : said.keySet()) {
      writer.accept(
          Objects.requireNonNull(cells.get(meaning)),
          said.get(meaning) instanceof Said one ? one.left : null);
    }
  }

  private void byVoid(Word word, Map<Object, Said> said) {
    Form form = word.change().form();
    // An undo writes only values that other changes show, so nothing is lost with its own.
    if (form == Form.SECRET && !word.isOfUndo()) {
      doubt = "whose old values may have been secret";
    } else if (form == Form.REPLACED_UNKNOWN && !isWhole) {
      doubt = "whose old values were too large to keep";
    } else if (listsAllOfSet(word.change())) {
      said.values().removeIf(AttributePast::isKept);
    }
    Stamp stamp = word.event().stamp();
    boolean isNotice = Lapses.isNotice(word.event());
    lastVoidVersion = Math.max(lastVoidVersion, stamp.version());
    write(
        said,
        replacesAll(word.change()),
        (cell, left) -> {
          cell.setByVoid(left != null, stamp);
          cell.isByUndo = word.isOfUndo();
          cell.isByEnd = isNotice;
        });
    isWhole |= form == Form.REPLACED && !meanings.areMembers();
  }

  private static boolean isKept(Said said) {
    return said.found != null && said.left != null && Arrays.equals(said.found, said.left);
  }

  private void byValid(Word word, Map<Object, Said> said) {
    ValueChange change = word.change();
    BiConsumer<Cell, byte @Nullable []> set =
        (cell, left) -> {
          overruledBy = hasBegun && cell.differs() ? word.event() : overruledBy;
          cell.set(left);
        };
    if (replacesAll(change) || corrects(word)) {
      write(said, true, set);
      isWhole = change.form() != Form.SECRET;
      isWiped |= change.form() == Form.REPLACED_UNKNOWN;
      doubt = null;
    } else if (listsAllOfSet(change)) {
      // It has had its say on each value that it did not edit, if it saw that value as it was.
      write(
          said,
          true,
          (cell, left) -> {
            if ((said.get(cell.meaning) instanceof Said one && !isKept(one))
                || cell.isThere == (left != null)) {
              set.accept(cell, left);
            } else if (cell.isDue && cell.isByEnd && change.detail() == null) {
              // Format 5 lists a member as kept for as long as it is stored.
              set.accept(cell, null);
            } else if (cell.isDue && cell.isByUndo) {
              // It has crossed an undo's write, which must now be taken back.
              cell.isWanted = left != null;
            }
          });
    } else {
      write(said, false, set);
      if (change.form() == Form.RELISTED) {
        afterUnlisted(set);
      }
    }
    if (AbsentMembers.takesOut(change)) {
      takeOutAbsent(word, said);
    }
    followName(word);
  }

  private void takeOutAbsent(Word word, Map<Object, Said> said) {
    List<byte[]> absent = new ArrayList<>(surroundings.absent().apply(word));
    if (word.change().form() != Form.EDITED && !absent.isEmpty()) {
      Set<Long> entries =
          absent.stream().flatMapToLong(meanings::entriesIn).boxed().collect(Collectors.toSet());
      missed.addAll(entries);
      // An earlier run may have removed a value with a UID, which only the history then shows.
      cells.values().stream()
          .map(cell -> cell.value)
          .filter(value -> meanings.entriesIn(value).anyMatch(entries::contains))
          .forEach(absent::add);
    }
    for (byte[] member : absent) {
      Object meaning = meanings.of(member);
      if (!(said.get(meaning) instanceof Said one) || (one.found == null && one.left == null)) {
        cells
            .computeIfAbsent(meaning, _ -> new Cell(meaning, member, true, true))
            .missedBy(word.event().stamp());
      }
    }
  }

  /** The history does not say which values such a replace kept. No key comes back past one. */
  private void afterUnlisted(BiConsumer<Cell, byte @Nullable []> set) {
    for (Cell cell : cells.values()) {
      if (cell.differs() && !areKeys()) {
        doubt = "which has since been replaced by a list that was too long to keep";
      } else if (cell.differs() && cell.isWanted) {
        set.accept(cell, null);
      }
    }
  }

  /** A rename stands for its name's values, also where it has found them as it wanted them. */
  private void followName(Word word) {
    for (byte[] value : meanings.valuesOf(word.givenUp())) {
      Object meaning = meanings.of(value);
      Cell cell = cells.computeIfAbsent(meaning, _ -> new Cell(meaning, value, true, true));
      cell.isWanted = false;
      cell.isDue = cell.isThere;
    }
    for (byte[] value : meanings.valuesOf(word.event().newName())) {
      if (cells.get(meanings.of(value)) instanceof Cell cell && !cell.isWanted) {
        cell.set(value);
      }
    }
  }

  /**
   * Many clients replace an only value by deleting it and adding another. An end is one member's.
   */
  private boolean corrects(Word word) {
    ValueChange change = word.change();
    return !meanings.areMembers()
        && !meanings.type().equals(Types.MEMBER_END)
        && word.event().kind() == Event.Kind.MODIFY
        && change.before().size() == 1
        && !change.after().isEmpty()
        && cells.values().stream().filter(cell -> cell.isThere).toList() instanceof List<Cell> there
        && there.size() == 1
        && there.getFirst().differs()
        && there.getFirst().meaning.equals(meanings.of(change.before().getFirst()))
        && (isWhole || isOnly(word));
  }

  /** Whether no value was there that only a later change, or the entry itself, shows. */
  private boolean isOnly(Word correction) {
    Set<Object> known = new HashSet<>(cells.keySet());
    for (Word word : words.stream().dropWhile(it -> !it.equals(correction)).toList()) {
      for (Map.Entry<Object, Said> said : saidBy(word.change()).entrySet()) {
        if (known.add(said.getKey()) && said.getValue().found != null) {
          return false;
        }
      }
    }
    return surroundings.stored().get().stream().map(meanings::of).allMatch(known::contains);
  }

  /** A reset or an unlock ends a lockout, and would have left a permanent lock that it found. */
  private boolean missesPermanentLock(ValueChange change) {
    return meanings.type().equals(Types.PWD_ACCOUNT_LOCKED_TIME)
        && change.before().stream().noneMatch(Bars::isPermanent)
        && change.after().stream().noneMatch(Bars::isPermanent)
        && cells.values().stream()
            .anyMatch(cell -> cell.differs() && cell.isWanted && Bars.isPermanent(cell.value));
  }

  Meanings meanings() {
    return meanings;
  }

  /** The values on which a void change has had the last word. */
  List<Cell> due() {
    return cells.values().stream().filter(cell -> cell.isDue).toList();
  }

  /** Those on which a void change may have had the last word in a way that is not recorded. */
  List<Cell> contested() {
    return isOrderKnown || meanings.type().equals(Types.MEMBER_END)
        ? List.of()
        : cells.values().stream()
            .filter(
                cell -> !cell.isDue && cell.byVoid instanceof Boolean left && left != cell.isWanted)
            .toList();
  }

  /** All that would be there, of those that any change has touched. */
  List<byte[]> wanted() {
    return cells.values().stream().filter(cell -> cell.isWanted).map(cell -> cell.value).toList();
  }

  long lastVoidVersion() {
    return lastVoidVersion;
  }

  /** Null, or a clause that says why the history does not settle the values. */
  @Nullable String doubt() {
    return doubt;
  }

  /** The last change by which someone wrote over a void one. */
  @Nullable Event overruledBy() {
    return overruledBy;
  }
}
