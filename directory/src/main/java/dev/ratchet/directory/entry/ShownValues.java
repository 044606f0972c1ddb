package dev.ratchet.directory.entry;

import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.Ber;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.LaterLockout;
import dev.ratchet.state.Spellings;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Name;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Puts right, as an entry is read, what merging left wrong in it. Nothing is written, so the order
 * in which the changes arrived cannot matter.
 */
public final class ShownValues {
  private ShownValues() {}

  /**
   * Leaves one spelling of each value, the earliest since it was last removed in any, and adds the
   * naming values that are missing. A {@link LaterLockout} shows in place of the stored lock.
   */
  static void mend(List<Attribute> attributes, EntryState state, Name name, Schema schema) {
    attributes.replaceAll(attribute -> standing(attribute, state));
    attributes.removeIf(attribute -> Ber.count(attribute.ber(), attribute.berOffset()) == 0);
    attributes.replaceAll(ShownValues::distinct);
    if (LaterLockout.start(state) instanceof AttributeState start) {
      Attr lock = Types.PWD_ACCOUNT_LOCKED_TIME.attr();
      attributes.removeIf(attribute -> attribute.attr().equals(lock));
      if (!start.values().isEmpty()) {
        attributes.add(Attribute.of(lock, start.values()));
      }
    }
    for (Rdn.Ava ava : Dn.of(name.rdn()).rdn().avas()) {
      Attr attr = schema.type(ava.type().name()).attr();
      int at = position(attributes, attr);
      if (at < 0) {
        attributes.add(Attribute.of(attr, List.of(ava.value())));
      } else {
        List<byte[]> values = attributes.get(at).values();
        if (values.stream().noneMatch(value -> same(attr.type(), value, ava.value()))) {
          if (attr.type().singleValued()) {
            values.clear();
          }
          values.add(ava.value());
          attributes.set(at, Attribute.of(attr, values));
        }
      }
    }
  }

  /**
   * Makes one attribute of those that were stored under names which a definition has joined. A
   * single-valued one is won whole by the later write.
   */
  static void join(List<Attribute> attributes, Entry entry) {
    for (int at = attributes.size() - 1; at > 0; at--) {
      Attr attr = attributes.get(at).attr();
      int first = attr.type().id() < 0 ? position(attributes, attr) : at;
      if (first < at) {
        attributes.set(first, joined(attributes.get(first), attributes.remove(at), entry.state()));
      }
    }
  }

  private static Attribute joined(Attribute one, Attribute other, EntryState state) {
    if (one.attr().type().singleValued()
        && stored(one, state) instanceof AttributeState.Whole first
        && stored(other, state) instanceof AttributeState.Whole second
        && !first.stamp().equals(second.stamp())) {
      return first.stamp().beats(second.stamp()) ? one : other;
    }
    List<byte[]> values = one.values();
    values.addAll(other.values());
    return distinct(Attribute.of(one.attr(), values));
  }

  private static @Nullable AttributeState stored(Attribute attribute, EntryState state) {
    return state.attribute(Ber.name(attribute.ber(), attribute.berOffset()));
  }

  /** A loser's naming value is marked too, so that a search for the plain one finds one entry. */
  static void mark(List<Attribute> attributes, Name name, Rdn shown, Schema schema) {
    Rdn.Ava plain = Dn.of(name.rdn()).rdn().avas().getFirst();
    byte[] marked = shown.avas().getFirst().value();
    AttributeType type = schema.type(plain.type().name());
    attributes.replaceAll(attribute -> {
      if (!attribute.attr().equals(type.attr())) {
        return attribute;
      }
      List<byte[]> values = attribute.values();
      values.removeIf(
          value -> Arrays.equals(value, marked) || same(plain.type(), value, plain.value()));
      values.addFirst(marked);
      return Attribute.of(attribute.attr(), values);
    });
  }

  private static Attribute standing(Attribute attribute, EntryState state) {
    if (!(stored(attribute, state) instanceof StampedValues set)) {
      return attribute;
    }
    List<StampedValues.Element> standing = Spellings.standing(set, attribute.attr().type());
    return standing.size() == Ber.count(attribute.ber(), attribute.berOffset())
        ? attribute
        : Attribute.of(
            attribute.attr(), standing.stream().map(StampedValues.Element::value).toList());
  }

  private static Attribute distinct(Attribute attribute) {
    List<byte[]> values = attribute.values();
    if (values.size() == 1 || Edit.perValue(attribute.attr().name())) {
      return attribute;
    }
    Set<ByteBuffer> seen = new HashSet<>();
    AttributeType type = attribute.attr().type();
    return values.removeIf(value -> !seen.add(ByteBuffer.wrap(type.normalize(value))))
        ? Attribute.of(attribute.attr(), values)
        : attribute;
  }

  private static int position(List<Attribute> attributes, Attr attr) {
    for (int i = 0; i < attributes.size(); i++) {
      if (attributes.get(i).attr().equals(attr)) {
        return i;
      }
    }
    return -1;
  }

  public static boolean same(AttributeType type, byte[] a, byte[] b) {
    return Arrays.equals(type.normalize(a), type.normalize(b));
  }
}
