package dev.ratchet.directory.write;

import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.PasswordDate;
import dev.ratchet.directory.state.AttributeState;
import dev.ratchet.directory.state.StampedValues;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Places the edits of a conditional write that {@link DependentEdits} cannot, since their versions
 * must rise: members, keys, classes, DN values, secrets and account state. Those that its condition
 * read get the least version that beats all that the owner has seen. A plain write has the clock's,
 * so one that the owner has not seen comes after them.
 */
final class LeastVersions {
  private final Entry before;
  private final Plan plan;
  private final WriteJob job;
  private final Stamping stamping;
  private final long clockVersion;
  private final Predicate<AttributeType> wasRead;

  LeastVersions(Entry before, Plan plan, WriteJob job, Stamping stamping, long clockVersion) {
    this.before = before;
    this.plan = plan;
    this.job = job;
    this.stamping = stamping;
    this.clockVersion = clockVersion;
    wasRead = DependentEdits.readBy(job).and(type -> !DependentEdits.hasPlainVersions(type, stamping));
  }

  /** The change's own, which is that of every edit of a single value. */
  long ofChange(List<Edit> edits) {
    boolean anyRead = false;
    long seen = plan.memberVersions().stream().max(Long::compare).orElse(0L);
    for (Edit edit : edits) {
      if (setOf(edit) instanceof String name) {
        anyRead |= wasRead.test(type(name));
        seen = Math.max(seen, seenUnder(edit, name));
      }
    }
    return anyRead ? above(seen) : clockVersion;
  }

  /** The attribute of which an edit adds or removes one value. */
  static @Nullable String setOf(Edit edit) {
    return edit instanceof Edit.Value value
        ? value.attribute()
        : MemberValue.of(edit) instanceof MemberValue member ? member.kind().attribute() : null;
  }

  /** A key or a class has one stored form. Any other value must also end its other spellings. */
  private long seenUnder(Edit edit, String name) {
    if (!(edit instanceof Edit.Value(_, byte[] value, _))
        || !Edit.perValue(name)
        || !(before.state().attribute(name) instanceof StampedValues set)) {
      return before.version(name);
    }
    long hash = set.hash(value);
    return set.elements().stream()
        .filter(each -> set.hash(each.value()) == hash)
        .mapToLong(each -> each.stamp().version())
        .reduce(Math.max(set.condensed().highestVersion(), set.replaced() instanceof Stamp floor ? floor.version() : 0), Math::max);
  }

  /** The edits, with a version of its own for each replace that is not to have the change's. */
  List<Edit> placed(List<Edit> edits, long changeVersion) {
    boolean movesAccount =
        edits.stream()
            .anyMatch(edit -> edit instanceof Edit.Replace it && isOfAccount(type(it.attribute())) && wasRead.test(type(it.attribute())));
    List<Edit> placed = new ArrayList<>();
    for (Edit edit : edits) {
      if (edit instanceof Edit.Replace(String name, List<byte[]> values)) {
        long version = versionOf(name, movesAccount);
        placed.add(version == changeVersion ? edit : new Edit.Restate(name, version, values));
        if (version != clockVersion && name.equals(Types.USER_PASSWORD.name())) {
          placed.add(PasswordDate.mark(before, clockVersion));
        }
      } else {
        placed.add(edit);
      }
    }
    return placed;
  }

  /** What the server writes along with a password, such as its keys, must win or lose with it. */
  private long versionOf(String name, boolean movesAccount) {
    AttributeType type = type(name);
    if (type.equals(Types.LOCKOUT_END)) {
      // Lockouts are ordered by their times: see LaterLockout.
      return clockVersion;
    } else if (movesAccount && isOfAccount(type)) {
      return above(Math.max(before.version(name), accountVersion()));
    }
    boolean goesAlong = movesAccount && job.update().mods().stream().noneMatch(mod -> mod.attr().type().equals(type));
    return goesAlong || wasRead.test(type) ? above(before.version(name)) : clockVersion;
  }

  /** Sign-ins ask whether a secret, or a stored view of the state, is newer than another. */
  private long accountVersion() {
    return before.state().attributes().stream()
        .filter(held -> isSecretOrView(type(held.name())))
        .mapToLong(AttributeState::version)
        .max()
        .orElse(0);
  }

  private boolean isOfAccount(AttributeType type) {
    return type.operational() || isSecretOrView(type);
  }

  private boolean isSecretOrView(AttributeType type) {
    return stamping.secret().test(type) || type.view() != null;
  }

  private long above(long seen) {
    return Math.min(job.guard().version(before, seen, 0), clockVersion);
  }

  private AttributeType type(String name) {
    return before.schema().attr(name).type();
  }
}
