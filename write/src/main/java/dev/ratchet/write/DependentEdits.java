package dev.ratchet.write;

import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Places a conditional write directly after the values that its condition read. Its edits of those
 * attributes keep the version of the replace that they follow, and win by their time. So a plain
 * write that the owner has not seen comes after them. And a deposed owner's write, which followed
 * the same replace at an earlier time, is overwritten whole.
 */
final class DependentEdits {
  /** A larger set is not repeated in each change, and merges by value. */
  private static final int MOST_RESTATED_BYTES = 4096;

  private final Entry before;
  private final Stamp stamp;
  private final Schema schema;
  private long leadMillis = -1;

  /** {@code stamp} is the change's own. */
  DependentEdits(Entry before, Stamp stamp, Schema schema) {
    this.before = before;
    this.stamp = stamp;
    this.schema = schema;
  }

  /** The edits that go into the change in place of those. */
  List<Edit> placed(List<Edit> edits, WriteJob job, Stamping stamping) {
    List<Edit> placed = new ArrayList<>();
    Map<String, List<Edit>> dependent = new LinkedHashMap<>();
    Predicate<AttributeType> wasRead = readBy(job);
    for (Edit edit : edits) {
      if (attributeOf(edit) instanceof String name
          && wasRead.test(schema.attr(name).type())
          && hasPlainVersions(schema.attr(name).type(), stamping)) {
        dependent.computeIfAbsent(name, _ -> new ArrayList<>()).add(edit);
      } else {
        placed.add(edit);
      }
    }
    dependent.forEach((name, own) -> placed.addAll(restated(name, own)));
    return placed;
  }

  /** Whether the clock has yet to pass a write that the placed edits must follow. */
  boolean isTooSoon() {
    return leadMillis >= 0 && leadMillis <= Attempt.OTHER_CLOCKS_LEAD_MILLIS;
  }

  static Predicate<AttributeType> readBy(WriteJob job) {
    Set<AttributeType> read = job.counters();
    if (job.assertion() instanceof Filter assertion) {
      for (Filter.Leaf term : assertion.leaves().toList()) {
        read.add(term.attr().type());
        if (term.attr().type().view() instanceof View view) {
          view.sources().forEach(read::add);
        }
      }
    }
    return read.contains(Types.USN_CHANGED) || read.contains(Types.MODIFY_TIMESTAMP)
        ? _ -> true
        : read::contains;
  }

  /** The versions of the others are also compared with renames, sign-ins or each other. */
  static boolean hasPlainVersions(AttributeType type, Stamping stamping) {
    return !type.operational()
        && type.view() == null
        && !stamping.secret().test(type)
        && !Catalog.followsNames(type)
        && !isDatedByVersion(type)
        && !Edit.perValue(type.name())
        && MemberKind.of(type.name()) == null;
  }

  /** What such a value means depends on its version, which must stay the clock's. */
  static boolean isDatedByVersion(AttributeType type) {
    return type.equals(Types.MEMBER_END)
        || type.equals(BoundUrls.ATTR.type())
        || type.name().equalsIgnoreCase("oathSecret")
        || type.name().equalsIgnoreCase("oathTOTPTimeStepDrift");
  }

  private static @Nullable String attributeOf(Edit edit) {
    return switch (edit) {
      case Edit.Replace it -> it.attribute();
      case Edit.Value it -> it.attribute();
      case Edit.RemovedSpellings it -> it.attribute();
      default -> null;
    };
  }

  /** A replace with the least version that ends every edit which the attribute has had. */
  private Edit afterAll(String name, List<byte[]> values) {
    return before.state().attribute(name) instanceof AttributeState.Whole whole
        ? after(whole.stamp(), name, values)
        : new Edit.Restate(name, before.version(name) + 1, values);
  }

  private Edit after(Stamp replaced, String name, List<byte[]> values) {
    Edit kept = new Edit.Restate(name, Math.max(1, replaced.version()), values);
    if (kept.stampIn(stamp).beats(replaced)) {
      return kept;
    }
    leadMillis = Math.max(leadMillis, replaced.timeMillis() - stamp.timeMillis());
    return new Edit.Restate(name, replaced.version() + 1, values);
  }

  /** Edits the values of the last replace, and so ends no value that another server has added. */
  private List<Edit> restated(String name, List<Edit> edits) {
    AttributeState held = before.state().attribute(name);
    if (held != null
        && held.values().stream().mapToLong(value -> value.length).sum() > MOST_RESTATED_BYTES) {
      return edits.getFirst() instanceof Edit.Replace replace
          ? List.of(afterAll(name, replace.values()))
          : edits;
    }
    Stamp replaced = EntryState.IMPORTED;
    Set<ByteBuffer> values = new LinkedHashSet<>();
    Set<ByteBuffer> addedSince = new LinkedHashSet<>();
    if (held instanceof AttributeState.Whole whole) {
      replaced = whole.stamp();
      whole.values().forEach(value -> values.add(ByteBuffer.wrap(value)));
    } else if (held instanceof StampedValues set) {
      replaced = Objects.requireNonNullElse(set.replaced(), replaced);
      for (StampedValues.Element each : set.elements()) {
        if (each.present()) {
          (each.stamp().beats(replaced) ? addedSince : values).add(ByteBuffer.wrap(each.value()));
        }
      }
    }
    List<Edit> placed = new ArrayList<>();
    for (Edit edit : edits) {
      if (edit instanceof Edit.Replace replace) {
        values.clear();
        replace.values().forEach(value -> values.add(ByteBuffer.wrap(value)));
        addedSince.stream()
            .filter(value -> !values.contains(value))
            .forEach(value -> placed.add(new Edit.Value(name, bytes(value), false)));
      } else if (edit instanceof Edit.Value(_, byte[] bytes, boolean present, _, _)) {
        ByteBuffer value = ByteBuffer.wrap(bytes);
        if (present) {
          values.add(value);
        } else if (!values.remove(value) && addedSince.contains(value)) {
          placed.add(edit);
        }
      }
    }
    boolean endsAllAdded = placed.size() == addedSince.size();
    placed.add(after(replaced, name, values.stream().map(DependentEdits::bytes).toList()));
    if (!(held instanceof StampedValues set)) {
      return placed;
    }
    // Removals have later versions: a deposed owner's could end a value that was added since, an
    // old one could end a new value, and forgetting them would end the replace.
    List<byte[]> wanted = result(name, edits);
    if (endsAllAdded
        && result(name, placed).size() == wanted.size()
        && !Forgetting.mayBeUnderWay(set)) {
      return placed;
    }
    return edits.getFirst() instanceof Edit.Replace || (endsAllAdded && wanted.size() == 1)
        ? List.of(afterAll(name, wanted))
        : edits;
  }

  /** Without the values under the attribute's {@link OtherNames}, which have their own edits. */
  private List<byte[]> result(String name, List<Edit> edits) {
    return Objects.requireNonNull(before.after(new Op.Modify(before.id(), edits), stamp))
        .without(held -> !held.name().equalsIgnoreCase(name))
        .values(schema.attr(name));
  }

  private static byte[] bytes(ByteBuffer value) {
    byte[] bytes = new byte[value.capacity()];
    value.get(0, bytes);
    return bytes;
  }
}
