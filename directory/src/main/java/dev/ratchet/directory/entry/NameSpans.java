package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where, among keys that are normalized values, lie all that may be shown under one name. Whatever
 * has become of the entries above it, such a value starts with an RDN that the entry has had, or is
 * the entry's ID.
 */
public final class NameSpans {
  private static final byte[] COMMA = {','};

  private final CachedStore store;
  private final Set<byte[]> firstRdns = new TreeSet<>(Arrays::compareUnsigned);

  public NameSpans(CachedStore store) {
    this.store = store;
  }

  /** For a normalized value, and the entry that has it as its name. */
  public static NameSpans of(CachedStore store, byte[] normalized, @Nullable Entry holder) {
    byte[] rdn = firstRdn(normalized);
    NameSpans spans = new NameSpans(store);
    spans.firstRdns.add(rdn);
    if (new String(rdn, UTF_8).equals(Tree.LOST_AND_FOUND)) {
      // Its ID is stored as text, and is shown even while there is no such entry.
      spans.firstRdns.add(BoundName.of(EntryId.LOST_AND_FOUND).bytes());
    }
    return holder == null ? spans : spans.add(holder.name().normalizedRdn()).addFormer(holder.id());
  }

  static byte[] firstRdn(byte[] normalized) {
    int end = 0;
    while (end < normalized.length && normalized[end] != ',') {
      end++;
    }
    return Arrays.copyOf(normalized, end);
  }

  public NameSpans add(String normalizedRdn) {
    firstRdns.add(normalizedRdn.getBytes(UTF_8));
    return this;
  }

  /** Every RDN that the entry has had, or is shown under. */
  NameSpans add(Entry entry) {
    return add(entry.dn().rdn().normalized())
        .add(entry.name().normalizedRdn())
        .addFormer(entry.id());
  }

  public NameSpans addFormer(long id) {
    new FormerNames(store)
        .firstOfEachName(id)
        .forEach(former -> add(former.name().normalizedRdn()));
    return this;
  }

  /** Takes keys in [from, to), and says whether to go on. */
  interface Visitor {
    boolean visit(byte[] from, byte[] to);
  }

  /** {@code keyOf} gives the start of the keys of the values with a given start. */
  boolean visit(UnaryOperator<byte[]> keyOf, Visitor visitor) {
    for (byte[] rdn : firstRdns) {
      if (!visitor.visit(keyOf.apply(rdn), Keys.after(keyOf.apply(Keys.join(rdn, COMMA))))) {
        return false;
      }
    }
    return true;
  }

  /** Adds candidates that hold such text in an attribute. False once they are over {@code max}. */
  public boolean collect(Index index, Ids ids, int max) {
    return visit(
        value -> Keys.prefix(index.number(), value),
        (from, to) -> store.collect(from, to, ids, max));
  }

  /** The same for the groups that hold such text as a member. */
  public boolean collect(MemberKind kind, Ids ids, int max) {
    return visit(
        value -> Keys.memberNamePrefix(kind, value),
        (from, to) -> store.collect(from, to, ids, max));
  }

  /** In their normal forms. */
  public List<byte[]> rdns() {
    return List.copyOf(firstRdns);
  }

  /** The term of the values that are an entry's ID. */
  public static byte[] boundTerm(Index index, long id) {
    return Keys.term(index.number(), BoundName.of(id).bytes());
  }
}
