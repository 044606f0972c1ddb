package dev.ratchet.simulator.world;

import dev.ratchet.model.Change;
import dev.ratchet.replication.record.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Every change that ever reached a journal, in any timeline. */
public final class Facts {
  private final List<Fact> facts = new ArrayList<>();
  private final Map<Position, Fact> byName = new HashMap<>();
  private boolean realPayloads;

  public int size() {
    return facts.size();
  }

  public Fact get(int index) {
    return facts.get(index);
  }

  /** The first change that had this one's name. */
  public @Nullable Fact firstNamedLike(Change change) {
    return byName.get(new Position(change.origin(), change.originUsn()));
  }

  /** The first of the wanted changes that is not held. */
  public @Nullable Fact firstMissing(BitSet wanted, BitSet held) {
    return firstMissing(wanted, held, _ -> false);
  }

  /** The first of the wanted changes that is neither held nor excused. */
  public @Nullable Fact firstMissing(BitSet wanted, BitSet held, Predicate<Fact> excused) {
    BitSet missing = (BitSet) wanted.clone();
    missing.andNot(held);
    return missing.stream().mapToObj(facts::get).filter(excused.negate()).findFirst().orElse(null);
  }

  /** The fact for a change that is about to follow {@code journal}; a new one if its content is. */
  Fact enter(Change change, List<Fact> journal) {
    Fact known = firstNamedLike(change);
    if (known != null && sameContent(known.change(), change)) {
      return known;
    }
    boolean atOrigin = change.originUsn() == journal.size() + 1L;
    int from = (int) Math.max(0, change.previousUsn() - 1);
    IndexRanges causes =
        new IndexRanges(atOrigin ? journal.subList(from, journal.size()) : List.of());
    SimEdit edit = change.control() ? null : editOf(change);
    Fact fact = new Fact(facts.size(), change, causes, edit);
    facts.add(fact);
    byName.putIfAbsent(new Position(change.origin(), change.originUsn()), fact);
    return fact;
  }

  void holdRealPayloads() {
    realPayloads = true;
  }

  private SimEdit editOf(Change change) {
    return realPayloads
        ? new SimEdit(facts.size(), SimEdit.Kind.MODIFY, 0)
        : SimEdit.decode(change.payload());
  }

  private static boolean sameContent(Change a, Change b) {
    return a.stamp().equals(b.stamp())
        && a.previousUsn() == b.previousUsn()
        && Arrays.equals(a.payload(), b.payload());
  }
}
