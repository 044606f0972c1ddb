package dev.ratchet.reconcile.undo;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A saved request of a random history. Entries go by their IDs in the first directory. */
sealed interface Request {
  long entry();

  /** The other entries that it gives as values or as a parent. */
  default List<Long> names() {
    return List.of();
  }

  record Add(long entry, long parent, String rdn, List<Edit> values) implements Request {
    @Override
    public List<Long> names() {
      return Stream.concat(Stream.of(parent), values.stream().flatMap(v -> v.names().stream()))
          .toList();
    }
  }

  record Delete(long entry) implements Request {}

  record Undelete(long entry) implements Request {}

  /** {@code dropped} is the old RDN if the request deleted that, and otherwise empty. */
  record Rename(long entry, long parent, String rdn, String dropped) implements Request {
    @Override
    public List<Long> names() {
      return List.of(parent);
    }
  }

  /**
   * One modification.
   *
   * @param values for an attribute that names entries, their IDs
   * @param hidden the deleted members that a replace could not see, and so has left
   */
  record Edit(long entry, String kind, String attribute, List<String> values, Set<Long> hidden)
      implements Request {
    /** The only classes that requests add and remove. */
    static final List<String> CLASSES = List.of("labeledURIObject", "pkiUser");

    /** Whether it deletes its first value, which is the entry's only one, and adds its second. */
    boolean corrects() {
      return kind.equals("correct");
    }

    String asCorrection() {
      return "delete: %1$s|%1$s: %2$s|-|add: %1$s|%1$s: %3$s"
          .formatted(attribute, values.getFirst(), values.getLast());
    }

    /** The lines by which a replace of classes keeps the rest. */
    String otherClasses(List<String> held) {
      return held.stream()
          .filter(name ->
              attribute.equals("objectClass") && kind.equals("replace") && !CLASSES.contains(name))
          .map(name -> "|objectClass: " + name)
          .collect(Collectors.joining());
    }

    static boolean namesEntries(String attribute) {
      return attribute.equals("member") || attribute.equals("manager");
    }

    @Override
    public List<Long> names() {
      return namesEntries(attribute) && !kind.equals("delete")
          ? values.stream().map(Long::valueOf).toList()
          : List.of();
    }
  }
}
