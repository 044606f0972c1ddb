package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Fact.How;
import dev.ratchet.reference.model.Fact.Named;
import dev.ratchet.reference.model.Fact.Value;
import dev.ratchet.reference.model.Fact.Wiped;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The merge of values: the last write that speaks of a value decides. */
final class Values {
  /**
   * What one write says of one value.
   *
   * @param written as the request had it, or null for a wipe
   * @param spelling null if it removes the value
   * @param sure whether it is known to count
   * @param since the writes that made {@code written} stand for this value
   */
  private record Word(
      Write write,
      @Nullable String written,
      @Nullable String spelling,
      boolean sure,
      List<Write> since) {}

  private final Facts facts;
  private final Meanings meanings;

  Values(Facts facts, Meanings meanings) {
    this.facts = facts;
    this.meanings = meanings;
  }

  /** By key. Entries that are deleted, and members whose time is up, are among them. */
  Map<String, Cell> of(String entry, Attribute attribute) {
    Map<String, List<Word>> words = new LinkedHashMap<>();
    for (Said<Value> said : facts.of(entry, Value.class)) {
      Truth counts = said.fact().attribute() == attribute ? counts(said) : Truth.NO;
      if (counts == Truth.NO) {
        continue;
      }
      String written = said.fact().value();
      Meanings.Meaning meaning =
          attribute.syntax == Attribute.Syntax.ENTRY
              ? meanings.of(written, said.write())
              : new Meanings.Meaning(List.of(written), List.of());
      boolean sure = counts == Truth.YES && meaning.targets().size() == 1;
      for (String target : meaning.targets()) {
        String spelling = said.fact().isPresent() ? target : null;
        words
            .computeIfAbsent(attribute.key(target), _ -> new ArrayList<>())
            .add(new Word(said.write(), attribute.key(written), spelling, sure, meaning.since()));
      }
    }
    for (Said<Wiped> wipe : facts.of(entry, Wiped.class)) {
      if (wipe.fact().attribute() == attribute) {
        words.values().forEach(it -> it.add(new Word(wipe.write(), null, null, true, List.of())));
      }
    }
    Map<String, Cell> cells = new LinkedHashMap<>();
    words.forEach((key, all) -> cells.put(key, decide(attribute, all)));
    cells.values().removeIf(cell -> cell.truth() == Truth.NO);
    return cells;
  }

  /** A rename that loses takes its new value with it. Whether its old one returns is open. */
  private Truth counts(Said<Value> said) {
    How how = said.fact().how();
    if (how == How.KEPT) {
      return isRaced(said) ? Truth.MAYBE : Truth.YES;
    }
    List<Said<Named>> namings = facts.of(said.fact().entry(), Named.class);
    List<Write> later =
        namings.stream().map(Said::write).filter(it -> it.isAfter(said.write())).toList();
    if ((how != How.RENAMED_TO && how != How.RENAMED_FROM)
        || later.stream().allMatch(rename -> rename.saw(said.write()))) {
      return Truth.YES;
    }
    return how == How.RENAMED_TO && later.stream().noneMatch(rename -> rename.saw(said.write()))
        ? Truth.NO
        : Truth.MAYBE;
  }

  /** Whether a write of the entry that it had not seen, or that had not seen it, is known. */
  private boolean isRaced(Said<Value> said) {
    return facts.of(said.fact().entry(), Fact.class).stream()
        .anyMatch(it -> !it.write().saw(said.write()) && !said.write().saw(it.write()));
  }

  private static Cell decide(Attribute attribute, List<Word> words) {
    List<Word> standing =
        words.stream()
            .filter(other -> words.stream().noneMatch(word -> beats(attribute, word, other)))
            .toList();
    List<String> spellings =
        standing.stream().map(Word::spelling).filter(it -> it != null).distinct().toList();
    boolean sure =
        standing.stream().anyMatch(Word::sure)
            && standing.stream().allMatch(word -> word.spelling != null);
    return new Cell(spellings.isEmpty() ? Truth.NO : sure ? Truth.YES : Truth.MAYBE, spellings);
  }

  private static boolean beats(Attribute attribute, Word word, Word other) {
    if (!word.sure || other.write.isAfter(word.write)) {
      return false;
    }
    if (!word.write.isAfter(other.write)) {
      return other.written == null && word.written != null;
    }
    boolean seen = word.write.saw(other.write);
    boolean bothAdd = word.spelling != null && other.spelling != null;
    if (!seen && (bothAdd || word.write.tested().contains(attribute))) {
      return false;
    }
    // Two values that have come to mean one entry may each keep their own fate.
    return word.written == null
        || other.written == null
        || (word.written.equals(other.written) && word.since.equals(other.since))
        || (seen && word.since.isEmpty() && other.since.stream().allMatch(word.write::saw));
  }
}
