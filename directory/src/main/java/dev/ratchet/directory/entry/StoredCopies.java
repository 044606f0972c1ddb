package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts right, as an entry is read, the copies of its state that it stores under Active Directory's
 * names. An import leaves them, and so does a server of format 3. Such a server saves a bar in a
 * copy alone, so a bar that is newer than the state's own attribute counts as a write of that.
 */
record StoredCopies(List<Attribute> attributes, EntryState state) {
  static boolean involves(Attr attr) {
    View view = attr.view();
    return view != null && (view == View.CONTROL_FLAGS || isOutdated(view));
  }

  private static boolean isOutdated(@Nullable View view) {
    return view == View.ACCOUNT_EXPIRES || view == View.LOCKOUT_TIME || view == View.WHEN_CHANGED;
  }

  void mend() {
    for (Attribute copy : List.copyOf(attributes)) {
      if (copy.attr().view() == View.CONTROL_FLAGS) {
        mendFlags(copy);
      } else if (copy.attr().view() == View.ACCOUNT_EXPIRES && isNewer(copy, Types.PWD_END_TIME)) {
        endAt(ControlFlags.of(copy.values()));
      }
    }
    attributes.removeIf(copy -> isOutdated(copy.attr().view()));
  }

  private void mendFlags(Attribute copy) {
    long flags = ControlFlags.of(copy.values());
    if ((flags & ControlFlags.DISABLED) != 0 && isNewer(copy, Types.NS_ACCOUNT_LOCK)) {
      set(Types.NS_ACCOUNT_LOCK.attr(), "TRUE");
    }
    boolean disabled = values(Types.NS_ACCOUNT_LOCK).anyMatch(Bars::isTrue);
    set(
        copy.attr(),
        Long.toString(disabled ? flags | ControlFlags.DISABLED : flags & ~ControlFlags.DISABLED));
  }

  private void endAt(long ticks) {
    if (ticks > 0
        && Times.ofTicks(ticks).toEpochMilli() < Times.YEAR_10000
        && values(Types.PWD_END_TIME).allMatch(held -> ticks < Times.ticks(held))) {
      set(Types.PWD_END_TIME.attr(), Times.text(Times.ofTicks(ticks)));
    }
  }

  private boolean isNewer(Attribute copy, AttributeType own) {
    return version(copy.attr().name()) > version(own.name());
  }

  private long version(String attribute) {
    return state.attribute(attribute) instanceof AttributeState held ? held.version() : 0;
  }

  private Stream<byte[]> values(AttributeType type) {
    return attributes.stream()
        .filter(each -> each.attr().equals(type.attr()))
        .flatMap(each -> each.values().stream());
  }

  private void set(Attr attr, String value) {
    attributes.removeIf(each -> each.attr().equals(attr));
    attributes.add(Attribute.of(attr, List.of(value.getBytes(UTF_8))));
  }
}
