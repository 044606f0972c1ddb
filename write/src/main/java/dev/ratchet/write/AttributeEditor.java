package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.Edit;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plays one request's modifications on an attribute that is kept in its entry, and gives edits. */
final class AttributeEditor {
  private final Attr attr;
  private final Schema schema;
  private final List<byte[]> before;
  private List<byte[]> after;
  private boolean replaced;
  private final List<byte[]> added = new ArrayList<>(0);
  private final List<byte[]> deleted = new ArrayList<>(0);

  /** {@code before} is what the entry shows. */
  AttributeEditor(Attr attr, List<byte[]> before, Schema schema) {
    this.schema = schema;
    this.attr = attr;
    this.before = before;
    this.after = before;
  }

  List<byte[]> before() {
    return before;
  }

  List<byte[]> after() {
    return after;
  }

  void modify(Mod mod, boolean permissive) throws Refusal {
    after = ValueList.modify(after, mod, permissive, schema);
    if (mod.kind() == Mod.Kind.ADD) {
      added.addAll(mod.values());
    } else if (mod.kind() == Mod.Kind.DELETE && !mod.values().isEmpty()) {
      deleted.addAll(mod.values());
    } else {
      replaced = true;
    }
  }

  /**
   * @param entry null for an add
   * @param renamedTo the new RDN, for a rename
   * @param elsewhere the values that are stored under the attribute's {@link OtherNames}
   */
  List<Edit> finish(
      Stamping stamping, @Nullable Entry entry, @Nullable Rdn renamedTo, List<byte[]> elsewhere) {
    List<Edit> edits = new ArrayList<>(1);
    if (Edit.perValue(attr.name())) {
      difference(edits);
    } else if (entry == null
        || replaced
        || !stamping.byValue(attr.type())
        || swapsOnlyValue(stamping)) {
      edits.add(new Edit.Replace(attr.name(), after));
    } else {
      additions(renamedTo == null ? Set.of() : onlyForName(entry, renamedTo), edits);
      removals(entry, elsewhere, edits);
    }
    return edits;
  }

  /** Such a swap is a replace, so that a counter never merges into two values. */
  private boolean swapsOnlyValue(Stamping stamping) {
    return before.size() == 1
        && after.size() == 1
        && !deleted.isEmpty()
        && !added.isEmpty()
        && !attr.type().operational()
        && stamping.condition().reads(attr.type());
  }

  private void difference(List<Edit> edits) {
    Map<ByteBuffer, byte[]> gone = new LinkedHashMap<>();
    for (byte[] value : before) {
      gone.put(identity(value), value);
    }
    // What the request names is stamped even if it changes nothing here.
    Map<ByteBuffer, byte[]> named = new LinkedHashMap<>();
    added.forEach(value -> named.put(identity(value), value));
    deleted.forEach(value -> named.put(identity(value), value));
    for (byte[] value : after) {
      boolean isNew = gone.remove(identity(value)) == null;
      if (named.remove(identity(value)) != null || isNew) {
        edits.add(new Edit.Value(attr.name(), value, true));
      }
    }
    deleted.stream()
        .filter(value -> named.containsKey(identity(value)))
        .forEach(value -> gone.putIfAbsent(identity(value), value));
    for (byte[] value : gone.values()) {
      edits.add(new Edit.Value(attr.name(), value, false));
    }
  }

  private ByteBuffer identity(byte[] value) {
    return attr.equals(Types.OBJECT_CLASS.attr()) ? normal(value) : ByteBuffer.wrap(value);
  }

  /** A value that was there already is stamped again, so that it beats an earlier delete. */
  private void additions(Set<ByteBuffer> onlyForName, List<Edit> edits) {
    Set<ByteBuffer> wanted = normal(added);
    for (byte[] value : wanted.isEmpty() ? List.<byte[]>of() : after) {
      ByteBuffer normal = normal(value);
      if (wanted.remove(normal)) {
        edits.add(
            onlyForName.contains(normal)
                ? new Edit.NamingValue(attr.name(), value, true)
                : new Edit.Value(attr.name(), value, true));
      }
    }
  }

  /** Every stored spelling goes, and the client's too: another server may have added that one. */
  private void removals(Entry entry, List<byte[]> elsewhere, List<Edit> edits) {
    if (deleted.isEmpty()) {
      return;
    }
    Set<ByteBuffer> unwanted = normal(deleted);
    Set<ByteBuffer> settled = new HashSet<>();
    after.forEach(value -> settled.add(ByteBuffer.wrap(value)));
    List<byte[]> spellings = new ArrayList<>(deleted);
    spellings.addAll(elsewhere);
    if (entry.state().attribute(attr.name()) instanceof AttributeState stored) {
      spellings.addAll(stored.values());
    }
    for (byte[] value : spellings) {
      if (unwanted.contains(normal(value)) && settled.add(ByteBuffer.wrap(value))) {
        edits.add(new Edit.Value(attr.name(), value, false));
      }
    }
  }

  /** The new name's values, apart from those that the entry has for a reason of their own. */
  private Set<ByteBuffer> onlyForName(Entry entry, Rdn renamedTo) {
    Set<ByteBuffer> own = normal(before);
    own.removeAll(normal(Rdn.of(entry.name().rdn())));
    Set<ByteBuffer> naming = normal(renamedTo);
    naming.removeAll(own);
    return naming;
  }

  private Set<ByteBuffer> normal(Rdn rdn) {
    return normal(
        rdn.avas().stream()
            .filter(
                ava -> attr.type().names().stream().anyMatch(ava.type().name()::equalsIgnoreCase))
            .map(Rdn.Ava::value)
            .toList());
  }

  private Set<ByteBuffer> normal(List<byte[]> values) {
    Set<ByteBuffer> normal = HashSet.newHashSet(values.size());
    values.forEach(value -> normal.add(normal(value)));
    return normal;
  }

  private ByteBuffer normal(byte[] value) {
    return schema.identity(attr.type(), value);
  }
}
