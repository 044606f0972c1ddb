package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.PasswordDate;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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
    wasRead =
        DependentEdits.readBy(job)
            .and(type ->
                !DependentEdits.hasPlainVersions(type, stamping)
                    && !DependentEdits.isDatedByVersion(type));
  }

  /** The attribute of which an edit adds or removes one value. */
  static @Nullable String setOf(Edit edit) {
    return edit instanceof Edit.Value value
        ? value.attribute()
        : MemberValue.of(edit) instanceof MemberValue member && !isBreak(edit)
            ? member.kind().attribute()
            : null;
  }

  private static boolean isBreak(Edit edit) {
    return edit instanceof Edit.Member link && link.kind() == MemberLink.BREAK;
  }

  /** The same edits in the same places, and then any mark that they need. */
  List<Edit> placed(List<Edit> edits) {
    boolean movesAccount =
        edits.stream()
            .anyMatch(edit ->
                edit instanceof Edit.Replace it
                    && isOfAccount(type(it.attribute()))
                    && wasRead.test(type(it.attribute())));
    Map<String, Long> sets = seenInSets(edits);
    List<Edit> placed = new ArrayList<>();
    List<Edit> marks = new ArrayList<>(0);
    for (Edit edit : edits) {
      if (setOf(edit) instanceof String name && sets.get(name) instanceof Long seen) {
        placed.add(at(above(seen), edit));
      } else if (edit instanceof Edit.Replace(String name, List<byte[]> values)
          && versionOf(name, movesAccount) < clockVersion) {
        placed.add(new Edit.Restate(name, versionOf(name, movesAccount), values));
        if (name.equals(Types.USER_PASSWORD.name())) {
          marks.add(PasswordDate.mark(before, clockVersion));
        }
      } else {
        placed.add(edit);
      }
    }
    placed.addAll(marks);
    return placed;
  }

  /** The highest version under the edits of each set that the condition read. */
  private Map<String, Long> seenInSets(List<Edit> edits) {
    long underMembers = plan.memberVersions().stream().max(Long::compare).orElse(0L);
    Map<String, Long> seen = new HashMap<>();
    if (before.hasClass(MemberEnd.CLASS)
        || edits.stream().anyMatch(edit -> Types.MEMBER_END.name().equals(setOf(edit)))) {
      // Whether an end counts depends on how the members' versions compare with times.
      return seen;
    }
    edits.stream()
        .filter(edit -> setOf(edit) instanceof String name && wasRead.test(type(name)))
        .collect(Collectors.groupingBy(edit -> Objects.requireNonNull(setOf(edit))))
        .forEach((name, own) ->
            seen.put(name, MemberKind.of(name) == null ? seenUnder(own, name) : underMembers));
    for (Edit edit : edits) {
      if (edit instanceof Edit.RemovedSpellings removals) {
        // They have the change's version, and would end a value that came with a lower one.
        seen.remove(removals.attribute());
      }
    }
    return seen;
  }

  /** A key or a class has one stored form. Any other value must also end its other spellings. */
  private long seenUnder(List<Edit> edits, String name) {
    if (!Edit.perValue(name)
        || !(before.state().attribute(name) instanceof StampedValues set)
        || Forgetting.mayBeUnderWay(set)) {
      return before.version(name);
    }
    Set<Long> edited =
        edits.stream()
            .map(edit -> set.hash(((Edit.Value) edit).value()))
            .collect(Collectors.toSet());
    long floor = set.replaced() instanceof Stamp replaced ? replaced.version() : 0;
    return set.elements().stream()
        .filter(each -> edited.contains(set.hash(each.value())))
        .mapToLong(each -> each.stamp().version())
        .reduce(Math.max(set.condensed().highestVersion(), floor), Math::max);
  }

  static Edit at(long version, Edit edit) {
    return switch (edit) {
      case Edit.Value it -> new Edit.Value(it.attribute(), it.value(), it.present(), version);
      case Edit.Member it ->
          new Edit.Member(it.kind(), it.target(), it.present(), version, it.began());
      case Edit.MemberName it ->
          new Edit.MemberName(it.kind(), it.key(), it.value(), it.present(), version);
      default -> edit;
    };
  }

  /** What the server writes along with a password, such as its keys, must win or lose with it. */
  private long versionOf(String name, boolean movesAccount) {
    AttributeType type = type(name);
    if (type.equals(Types.LOCKOUT_END) || DependentEdits.isDatedByVersion(type)) {
      // Lockouts are ordered by their times: see LaterLockout.
      return clockVersion;
    } else if (movesAccount && isOfAccount(type)) {
      return above(Math.max(before.version(name), accountVersion()));
    }
    boolean goesAlong =
        movesAccount
            && job.update().mods().stream().noneMatch(mod -> mod.attr().type().equals(type));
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

  /** Leaves the next version to a backdated write, such as an undo's, which must lose. */
  private long above(long seen) {
    return Math.min(job.guard().version(before, seen + 1, 0), clockVersion);
  }

  private AttributeType type(String name) {
    return before.schema().attr(name).type();
  }
}
