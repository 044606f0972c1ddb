package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.model.Stamp;
import dev.ratchet.platform.Wording;
import dev.ratchet.reconcile.api.EntryValue;
import dev.ratchet.reconcile.plan.SchemaCheck;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.BarAttributes;
import dev.ratchet.security.policy.BoundValues;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Mod;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The edits that are due in one entry, and what there is to say of the rest. */
final class EntryEdits {
  /** One write, and the highest version that it overwrites. */
  record Part(List<Mod> mods, long version) {}

  /** Those of all attributes but the members, apart from the next. */
  final List<Mod> mods = new ArrayList<>();

  /** Those of the values of its present name and of its new one, which go with the rename. */
  final List<Mod> naming = new ArrayList<>(0);

  /** Additions come first, because a group may need a member at all times. */
  final List<Part> memberParts = new ArrayList<>(0);

  /** The entries that the values name, by ID. */
  final Map<Long, Dn> names = new HashMap<>();

  /** What stays on purpose. */
  final List<String> left = new ArrayList<>(0);

  /** What should go back, and cannot. */
  final List<String> problems = new ArrayList<>(0);

  private final Entry entry;
  private final Directory directory;
  private final LongPredicate isLive;
  private final EventText text;

  /** {@code isLive} says which entries a value can name by the time of the write. */
  EntryEdits(Entry entry, Directory directory, LongPredicate isLive) {
    this.entry = entry;
    this.directory = directory;
    this.isLive = isLive;
    text = new EventText(directory);
  }

  /**
   * As a client would write them, without those whose entries stay deleted or would gain a right.
   */
  List<byte[]> shown(Attr attr, List<byte[]> stored, boolean added) {
    List<byte[]> values = new ArrayList<>();
    for (byte[] value : stored) {
      long id = text.entryIn(attr.type(), value);
      if (id == EntryId.NONE || (isLive.test(id) && !(added && wouldGainRight(attr, value)))) {
        values.add(text.shown(attr.type(), value));
        if (id != EntryId.NONE
            && Dn.parseOrNull(EntryValue.partsOf(attr, values.getLast()).name()) instanceof Dn dn) {
          names.put(id, dn);
        }
      }
    }
    if (added && values.size() < stored.size()) {
      left.add(
          "left out %d of %s, whose entries are deleted or newer than the values"
              .formatted(stored.size() - values.size(), attr));
    }
    return values;
  }

  /**
   * Written again, a value that was older than its entry could give that a right. One with a UID
   * gives none.
   */
  boolean wouldGainRight(Attr attr, byte[] stored) {
    return BoundValues.ATTRIBUTES.contains(attr)
        && EntryValue.partsOf(attr, stored).uid().isEmpty()
        && !BoundValues.isBound(attr, stored, directory);
  }

  void keptFor(Attr attr, Event later) {
    left.add("kept the change of " + attr + " " + byWhom(later.author(), later.stamp(), text));
  }

  void doubt(Attr attr, String why) {
    problems.add("left " + attr + ", " + why + "; set it by hand, or use ratchet recover");
  }

  static String byWhom(Author author, Stamp stamp, EventText text) {
    return "by %s at %s"
        .formatted(text.nameOf(author), Wording.time(Instant.ofEpochMilli(stamp.timeMillis())));
  }

  /**
   * What the edits amount to for people, with those of the attributes that were written earlier.
   */
  String description(List<Attr> earlier) {
    Map<Boolean, List<Attr>> bySecret =
        Stream.concat(
                Stream.concat(earlier.stream(), mods.stream().map(Mod::attr))
                    .sorted(Comparator.comparing(Attr::name, String.CASE_INSENSITIVE_ORDER)),
                memberParts.stream().flatMap(part -> part.mods.stream()).map(Mod::attr))
            .distinct()
            .collect(Collectors.partitioningBy(attr -> ReadAccess.declaredSecret(attr.type())));
    List<Attr> plain = bySecret.getOrDefault(false, List.of());
    return Stream.concat(
            plain.isEmpty() ? Stream.empty() : Stream.of(CopiedEntry.describe(plain.stream())),
            bySecret.getOrDefault(true, List.of()).stream().map(attr -> "voided " + attr))
        .collect(Collectors.joining(", and "));
  }

  /** Takes out the edits that would lift a bar, and lists them. */
  void keepBars() {
    for (Attr attr : mods.stream().map(Mod::attr).distinct().toList()) {
      if (BarAttributes.lifts(
          attr.type(), entry.values(attr), SchemaCheck.after(entry, attr, mods))) {
        mods.removeIf(mod -> mod.attr().equals(attr));
        left.add("left the bar in " + attr + "; --lift-bars lifts it");
      }
    }
  }

  /**
   * Someone's later value may need a class that a void change added. {@code check} gives refusals.
   */
  void dropWhatWouldBeRefused(Function<List<Mod>, @Nullable String> check) {
    if (mods.isEmpty() || check.apply(mods) == null) {
      return;
    }
    Map<Attr, List<Mod>> byAttribute =
        mods.stream()
            .collect(Collectors.groupingBy(Mod::attr, LinkedHashMap::new, Collectors.toList()));
    String ofAll = check.apply(mods);
    mods.clear();
    byAttribute.forEach((attr, edits) -> {
      if (check.apply(Stream.concat(mods.stream(), edits.stream()).toList())
          instanceof String refusal) {
        problems.add("left " + attr + ": " + refusal);
      } else {
        mods.addAll(edits);
      }
    });
    if (problems.stream().noneMatch(problem -> problem.endsWith(": " + ofAll))) {
      problems.add(String.valueOf(ofAll));
    }
  }

  /**
   * After a refusal, keeps only the edits that shut someone out, which must not wait for the
   * others. False if that leaves nothing new to try.
   */
  boolean keepOnlyWhatShutsOut() {
    List<Mod> all = List.copyOf(mods);
    boolean dropped =
        mods.removeIf(mod ->
            !ReadAccess.declaredSecret(mod.attr().type())
                && !BarAttributes.lifts(
                    mod.attr().type(),
                    SchemaCheck.after(entry, mod.attr(), all),
                    entry.values(mod.attr())));
    dropped |= memberParts.removeIf(part -> part.mods.getFirst().kind() == Mod.Kind.ADD);
    return dropped && !(mods.isEmpty() && memberParts.isEmpty());
  }

  /**
   * The {@link #mods} by version, the newest first. A part that the schema would refuse joins the
   * next.
   */
  List<Part> parts(ToLongFunction<Attr> versionOf, boolean asOne) {
    NavigableMap<Long, List<Mod>> byVersion =
        mods.stream()
            .collect(
                Collectors.groupingBy(
                    mod -> versionOf.applyAsLong(mod.attr()), TreeMap::new, Collectors.toList()));
    List<Part> parts = new ArrayList<>(1);
    List<Mod> taken = new ArrayList<>();
    int written = 0;
    for (List<Mod> next : byVersion.descendingMap().values()) {
      taken.addAll(next);
      if (taken.size() == mods.size() || (!asOne && SchemaCheck.refusalOf(entry, taken) == null)) {
        parts.add(
            new Part(
                List.copyOf(taken.subList(written, taken.size())),
                versionOf.applyAsLong(taken.get(written).attr())));
        written = taken.size();
      }
    }
    return parts;
  }
}
