package dev.ratchet.reconcile.undo;

import dev.ratchet.history.ValueChange;
import dev.ratchet.history.ValueChange.Form;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The words on one attribute, in the order in which they merge. A conditional replace may have its
 * place below edits of single values. It then follows those that it has seen, and comes before the
 * others.
 */
final class MergeOrder {
  private final Meanings meanings;
  private final List<Word> edits;

  /** By edit, the first such replace that has seen it. */
  private final IdentityHashMap<Word, Word> seenBy = new IdentityHashMap<>();

  private final IdentityHashMap<Word, Boolean> presumes = new IdentityHashMap<>();
  private final List<Word> words;

  MergeOrder(List<Word> all, Meanings meanings) {
    this.meanings = meanings;
    Comparator<Word> byPlace = Comparator.comparing(Word::isOfUndo).thenComparing(Word::place);
    List<Word> placed = all.stream().sorted(byPlace).toList();
    edits =
        placed.stream()
            .filter(word -> word.change().form() == Form.EDITED && !word.isOfUndo())
            .toList();
    placed.stream()
        .filter(word -> word.change().form() == Form.REPLACED && !word.isOfUndo())
        .filter(word -> word.place().step() != null)
        .forEach(this::noteSeenBy);
    words =
        placed.stream()
            .sorted(
                Comparator.comparing((Word word) -> seenBy.getOrDefault(word, word), byPlace)
                    .thenComparing(word -> !seenBy.containsKey(word)))
            .toList();
  }

  /** It has not seen an edit if it found any value otherwise than that, or a later one, left it. */
  private void noteSeenBy(Word replace) {
    Set<Object> found =
        replace.change().before().stream().map(meanings::of).collect(Collectors.toSet());
    Set<Object> editedLater = new HashSet<>();
    for (Word edit : edits.reversed()) {
      if (!edit.place().beats(replace.place())) {
        return;
      } else if (seenBy.containsKey(edit) || edit.event().stamp().beats(replace.event().stamp())) {
        continue;
      }
      Map<Object, Boolean> left = leftBy(edit.change());
      if (!left.isEmpty()
          && left.entrySet().stream()
              .allMatch(it ->
                  editedLater.contains(it.getKey())
                      || it.getValue().equals(found.contains(it.getKey())))) {
        seenBy.put(edit, replace);
        editedLater.addAll(left.keySet());
        presumes.merge(
            replace,
            !edit.event().stamp().origin().equals(replace.event().stamp().origin()),
            Boolean::logicalOr);
      }
    }
  }

  private Map<Object, Boolean> leftBy(ValueChange change) {
    Map<Object, Boolean> left = new HashMap<>();
    for (List<byte[]> removed : List.of(change.before(), change.removedAgain())) {
      removed.forEach(value -> left.put(meanings.of(value), false));
    }
    for (List<byte[]> added : List.of(change.after(), change.addedAgain())) {
      added.forEach(value -> left.put(meanings.of(value), true));
    }
    return left;
  }

  List<Word> words() {
    return words;
  }

  /** Whether it follows an edit by another server, which may only have done the same as a third. */
  boolean isPresumed(Word word) {
    return presumes.getOrDefault(word, false);
  }
}
