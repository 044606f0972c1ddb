package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Cell;
import dev.ratchet.model.Lift;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Step;
import dev.ratchet.model.Versions;
import dev.ratchet.model.Write;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.StampedValues.Element;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Removals;
import dev.ratchet.write.request.Mod;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives each edit of what a {@link Condition} has read the place that {@link Versions} chooses: the
 * write's date, or else one step after the stamp that it overwrites.
 */
final class ConditionalEdits {
  /**
   * Beyond this the owner reports one lift of the whole entry, which passes all that it may have.
   */
  private static final int MOST_LIFTS = 512;

  private final Entry before;
  private final Plan plan;
  private final Condition condition;
  private final Stamp stamp;
  private final long dateMillis;
  private final List<WriteNotice> shown;
  private final Map<String, LastWords> words = new HashMap<>();
  private final List<Edit> following = new ArrayList<>(0);
  private final List<Lift> lifts = new ArrayList<>();

  /** By attribute, the lowest version at which a removal has got a step. */
  private final Map<String, Long> steppedRemovals = new HashMap<>(0);

  /** {@code stamp} is the change's own. */
  ConditionalEdits(
      Plan plan, Condition condition, Stamp stamp, long dateMillis, Write.Draft draft) {
    before = Objects.requireNonNull(plan.before());
    this.plan = plan;
    this.condition = condition;
    this.stamp = stamp;
    this.dateMillis = dateMillis;
    shown = draft.notices();
  }

  /**
   * The same edits in the same positions, and then any that they need.
   *
   * @param leastOfAccount see {@link LastWords#forAccount}
   */
  List<Edit> placed(List<Edit> edits, List<Mod> asked, long leastOfAccount) {
    boolean movesAccount = condition.movesAccount(edits, before.schema());
    for (Edit edit : edits) {
      if (edit instanceof Edit.Value it
          && !it.present()
          && !Edit.perValue(it.attribute())
          && condition.reads(type(it.attribute()))) {
        words(it.attribute()).willRemove(it.value());
      }
    }
    List<Edit> placed = new ArrayList<>(edits.size());
    for (Edit edit : edits) {
      placed.add(
          edit instanceof Edit.Replace replace
              ? replaced(replace, movesAccount, asked, leastOfAccount)
              : edited(edit));
    }
    placed.replaceAll(this::withItsRemovals);
    placed.addAll(following);
    return placed;
  }

  List<Lift> lifts() {
    return lifts.size() <= MOST_LIFTS
        ? lifts
        : List.of(new Lift(Cells.all(before.id()), EntryState.IMPORTED, dateMillis));
  }

  private Edit replaced(
      Edit.Replace edit, boolean movesAccount, List<Mod> asked, long leastOfAccount) {
    String name = edit.attribute();
    AttributeType type = type(name);
    if (!condition.placesReplace(type, movesAccount, asked)) {
      return edit;
    }
    LastWords read = words(name);
    Step least =
        condition.isOfAccount(type) && read.sinceReplace().isEmpty()
            ? LastWords.forAccount(lastSecretOr(read.ofWhole()), leastOfAccount)
            : read.forReplace();
    Step place = place(Cells.of(before.id(), edit), read.ofWhole(), least);
    Stamp placed = place == null ? stamp : stamp.at(place);
    if (!least.equals(place)) {
      for (Element each : read.sinceReplace()) {
        lifts.add(
            new Lift(
                Cells.value(before.id(), name, each.value()), each.stamp(), placed.placeVersion()));
      }
    }
    finishByValue(edit, read, placed);
    return place == null ? edit : edit.at(place);
  }

  /** What the server writes along with a password, such as its keys, must win or lose with it. */
  private Stamp lastSecretOr(Stamp own) {
    return before.state().attributes().stream()
        .filter(held -> condition.isSecretOrView(type(held.name())))
        .map(held -> words(held.name()).ofWhole())
        .reduce(own, (one, other) -> one.beats(other) ? one : other);
  }

  /**
   * A replace that lies below later edits of single values overrules each of those by itself. So it
   * ends no value that the owner has not seen.
   */
  private void finishByValue(Edit.Replace edit, LastWords read, Stamp placed) {
    Set<ByteBuffer> kept = edit.values().stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
    for (Element each : read.sinceReplace()) {
      if (each.present()
          && each.stamp().beats(placed)
          && !kept.contains(ByteBuffer.wrap(each.value()))) {
        read.willRemove(each.value());
        following.add(edited(new Edit.Value(edit.attribute(), each.value(), false), read));
      }
    }
    for (byte[] value : edit.values()) {
      if (stamp.at(read.forAdd(value)).beats(placed)) {
        following.add(edited(new Edit.Value(edit.attribute(), value, true), read));
      }
    }
  }

  private Edit edited(Edit edit) {
    if (!Cells.hasChangesStamp(edit)
        || !(Cells.attributeOf(edit) instanceof String name)
        || !condition.reads(type(name))
        || (edit instanceof Edit.Member link && link.kind() == MemberLink.BREAK)) {
      return edit;
    } else if (edit instanceof Edit.Value value) {
      return edited(value, words(name));
    } else if (MemberValue.of(edit) instanceof MemberValue member
        && plan.memberStamps().get(member.key()) instanceof Stamp read
        && place(Cells.of(before.id(), edit), read, read.next()) instanceof Step place) {
      return edit.at(place);
    }
    return edit;
  }

  private Edit edited(Edit.Value edit, LastWords read) {
    Step least = edit.present() ? read.forAdd(edit.value()) : read.forRemoval(edit.value());
    Step place = place(Cells.of(before.id(), edit), read.of(edit.value()), least);
    if (place != null && !edit.present()) {
      steppedRemovals.merge(edit.attribute(), place.after().version(), Math::min);
    }
    return place == null ? edit : edit.at(place);
  }

  private @Nullable Step place(Cell cell, Stamp read, Step least) {
    long shownMillis = WriteNotice.latest(shown, cell);
    Step place = Versions.ofConditional(stamp.version(), dateMillis, least, shownMillis);
    if (!least.equals(place)) {
      lifts.add(new Lift(cell, read, place == null ? stamp.version() : place.after().version()));
    }
    return place;
  }

  /** At the change's version, the other spellings' removal would end values that are to follow. */
  private Edit withItsRemovals(Edit edit) {
    return edit instanceof Edit.RemovedSpellings(String name, List<Long> hashes)
            && steppedRemovals.get(name) instanceof Long version
        ? new Edit.Condense(name, Removals.of(hashes, version))
        : edit;
  }

  private LastWords words(String name) {
    return words.computeIfAbsent(name, _ -> new LastWords(before.state().attribute(name)));
  }

  private AttributeType type(String name) {
    return before.schema().attr(name).type();
  }
}
