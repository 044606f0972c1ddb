package dev.ratchet.reconcile.plan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Finds the strongly connected parts of a graph by Tarjan's method, however long its paths are. */
final class Rings<T> {
  /** How many steps are made in one change to save time, though they could be made one by one. */
  static final int STEPS_A_CHANGE = 1024;

  private static final int DONE = Integer.MAX_VALUE;

  /** A node on the way down. {@code lowest} is the lowest place in the stack that it reaches. */
  private final class Visit {
    final int place;
    final Iterator<T> next;
    int lowest;

    Visit(int place, Iterator<T> next) {
      this.place = place;
      this.next = next;
      lowest = place;
    }
  }

  private final Map<T, List<T>> edges;
  private final Map<T, Integer> places = new HashMap<>();
  private final List<T> stack = new ArrayList<>();
  private final Deque<Visit> way = new ArrayDeque<>();
  private final List<List<T>> rings = new ArrayList<>();

  private Rings(Map<T, List<T>> edges) {
    this.edges = edges;
  }

  /** Each comes after all that it has edges to. A node that is in no ring is one by itself. */
  static <T> List<List<T>> of(Map<T, List<T>> edges) {
    Rings<T> search = new Rings<>(edges);
    for (T start : edges.keySet()) {
      if (!search.places.containsKey(start)) {
        search.from(start);
      }
    }
    return search.rings;
  }

  /** The wanted nodes in the same order, in lists of a good size that split no ring. */
  static <T> List<List<T>> inChanges(Map<T, List<T>> edges, Predicate<T> wanted) {
    List<List<T>> changes = new ArrayList<>();
    for (List<T> whole : of(edges)) {
      List<T> ring = whole.stream().filter(wanted).toList();
      if (ring.isEmpty()) {
        continue;
      }
      if (changes.isEmpty() || changes.getLast().size() + ring.size() > STEPS_A_CHANGE) {
        changes.add(new ArrayList<>());
      }
      changes.getLast().addAll(ring);
    }
    return changes;
  }

  private void from(T start) {
    enter(start);
    while (way.peek() instanceof Visit visit) {
      if (visit.next.hasNext()) {
        T node = visit.next.next();
        if (places.get(node) instanceof Integer place) {
          visit.lowest = Math.min(visit.lowest, place);
        } else {
          enter(node);
        }
      } else {
        leave(way.pop());
      }
    }
  }

  private void enter(T node) {
    places.put(node, stack.size());
    way.push(new Visit(stack.size(), edges.getOrDefault(node, List.of()).iterator()));
    stack.add(node);
  }

  private void leave(Visit visit) {
    if (visit.lowest == visit.place) {
      List<T> ring = stack.subList(visit.place, stack.size());
      ring.forEach(node -> places.put(node, DONE));
      rings.add(List.copyOf(ring));
      ring.clear();
    } else {
      way.element().lowest = Math.min(way.element().lowest, visit.lowest);
    }
  }
}
