package dev.ratchet.write;

import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.PasswordDate;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Removals;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for {@link ConditionalEdits} during the upgrade to format 6, while a server may be left
 * that knows no steps. The edits of what a condition has read get the least version that beats it.
 * A plain write has the clock's, so one that the owner has not seen comes afterwards.
 */
final class LeastVersions {
  private final Entry before;
  private final Plan plan;
  private final Condition condition;
  private final Stamp stamp;
  private final long leastOfAccount;
  private final boolean inConfiguration;

  /**
   * @param stamp the change's own
   * @param leastOfAccount see {@link LastWords#forAccount}
   * @param inConfiguration there the versions say whether a rule ever had a limit
   */
  LeastVersions(
      Plan plan, Condition condition, Stamp stamp, long leastOfAccount, boolean inConfiguration) {
    before = Objects.requireNonNull(plan.before());
    this.plan = plan;
    this.condition = condition;
    this.stamp = stamp;
    this.leastOfAccount = leastOfAccount;
    this.inConfiguration = inConfiguration;
  }

  /** The same edits in the same positions, and then any mark that they need. */
  List<Edit> placed(List<Edit> edits, List<Mod> asked) {
    boolean movesAccount = condition.movesAccount(edits, before.schema());
    Map<String, Long> sets = versionsOfSets(edits);
    List<Edit> placed = new ArrayList<>();
    List<Edit> marks = new ArrayList<>(0);
    for (Edit edit : edits) {
      if (setOf(edit) instanceof String name && sets.get(name) instanceof Long version) {
        placed.add(at(version, edit));
      } else if (edit instanceof Edit.Replace(String name, List<byte[]> values)
          && condition.placesReplace(type(name), movesAccount, asked)
          && mayHaveLowVersion(type(name))) {
        placed.add(restated(name, values));
        if (name.equals(Types.USER_PASSWORD.name())) {
          marks.add(PasswordDate.mark(before, stamp.version()));
        }
      } else {
        placed.add(edit);
      }
    }
    placed.addAll(marks);
    return placed;
  }

  private Edit restated(String name, List<byte[]> values) {
    long seen = before.version(name);
    if (condition.isOfAccount(type(name))) {
      return new Edit.Restate(name, above(Math.max(seen, accountVersion())), values);
    } else if (!isOrdinary(type(name))) {
      return new Edit.Restate(name, above(seen), values);
    }
    // It keeps the version and wins by its time, so a busy counter's does not rise.
    Edit kept = new Edit.Restate(name, Math.max(1, seen), values);
    return before.state().attribute(name) instanceof AttributeState held
            && !(held instanceof AttributeState.Whole whole
                && kept.stampIn(stamp).beats(whole.stamp()))
        ? new Edit.Restate(name, seen + 1, values)
        : kept;
  }

  /** By the name of each set that the condition has read, the version of all its edits. */
  private Map<String, Long> versionsOfSets(List<Edit> edits) {
    // Whether an end counts depends on how the members' versions compare with times.
    boolean timed =
        before.hasClass(MemberEnd.CLASS)
            || edits.stream().anyMatch(edit -> Types.MEMBER_END.name().equals(setOf(edit)));
    Map<String, Long> versions = new HashMap<>();
    edits.stream()
        .filter(edit ->
            setOf(edit) instanceof String name
                && condition.reads(type(name))
                && (timed ? isOrdinary(type(name)) : mayHaveLowVersion(type(name))))
        .collect(Collectors.groupingBy(edit -> Objects.requireNonNull(setOf(edit))))
        .forEach((name, own) -> versions.put(name, above(seenUnder(own, name))));
    return versions;
  }

  /** A key or a class has one stored form. Any other value must also end its other spellings. */
  private long seenUnder(List<Edit> edits, String name) {
    if (MemberKind.of(name) != null) {
      return plan.memberStamps().values().stream().mapToLong(Stamp::version).max().orElse(0);
    }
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

  /** The attribute of which an edit adds or removes single values. */
  private static @Nullable String setOf(Edit edit) {
    return switch (edit) {
      case Edit.Value it -> it.attribute();
      case Edit.RemovedSpellings it -> it.attribute();
      case Edit.Member it when it.kind() != MemberLink.BREAK -> it.kind().attribute();
      case Edit.MemberName it -> it.kind().attribute();
      default -> null;
    };
  }

  private static Edit at(long version, Edit edit) {
    return switch (edit) {
      case Edit.Value it -> new Edit.Value(it.attribute(), it.value(), it.present(), version);
      case Edit.RemovedSpellings it ->
          new Edit.Condense(it.attribute(), Removals.of(it.hashes(), version));
      case Edit.Member it ->
          new Edit.Member(it.kind(), it.target(), it.present(), version, it.began());
      case Edit.MemberName it ->
          new Edit.MemberName(it.kind(), it.key(), it.value(), it.present(), version);
      default -> edit;
    };
  }

  /** Sign-ins ask whether a secret, or a stored view of the state, is newer than another. */
  private long accountVersion() {
    return before.state().attributes().stream()
        .filter(held -> condition.isSecretOrView(type(held.name())))
        .mapToLong(AttributeState::version)
        .max()
        .orElse(0);
  }

  /** Leaves the next version to a backdated write, such as an undo's, which must lose. */
  private long above(long seen) {
    return Math.min(Math.max(seen + 2, leastOfAccount), stamp.version());
  }

  private boolean mayHaveLowVersion(AttributeType type) {
    return inConfiguration ? isOrdinary(type) : !isDatedByVersion(type);
  }

  /** Servers compare the versions of the others with renames, sign-ins or each other. */
  private boolean isOrdinary(AttributeType type) {
    return !condition.isOfAccount(type)
        && !Catalog.followsNames(type)
        && !isDatedByVersion(type)
        && !Edit.perValue(type.name())
        && MemberKind.of(type.name()) == null;
  }

  /** What such a value means depends on its version, which must stay the clock's. */
  private static boolean isDatedByVersion(AttributeType type) {
    return type.equals(Types.MEMBER_END)
        || type.equals(BoundUrls.ATTR.type())
        || type.name().equalsIgnoreCase("oathSecret")
        || type.name().equalsIgnoreCase("oathTOTPTimeStepDrift");
  }

  private AttributeType type(String name) {
    return before.schema().attr(name).type();
  }
}
