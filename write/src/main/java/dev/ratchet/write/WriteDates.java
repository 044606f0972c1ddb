package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.ShownEnds;
import dev.ratchet.model.Change;
import dev.ratchet.model.Format;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.state.change.Provenance;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells whether a write that has waited would overwrite a newer one. A change's date is the arrival
 * of its request. That is about the time in its stamp, unless the change says otherwise. So the
 * writes that were ahead in a queue are not newer, however late and on whichever server they got
 * their stamps.
 *
 * <p>Confined to the replica's thread.
 */
final class WriteDates {
  /** A change that is forgotten seems newer than it is, which can only cost a refusal. */
  private static final int CHANGES_KEPT = 1 << 16;

  /** The other half of the time in which no client gives up is left for the clocks. */
  private static final long UNSAID_MILLIS = Pauses.GIVING_UP_MILLIS / 2;

  private record Dated(Stamp stamp, long entryId, long arrivedMillis) {}

  private record WholeSet(long entryId, String attribute) {}

  private final Deque<Dated> latestFirst = new ArrayDeque<>();

  /** The date of the newest write of each whole set, the least recently written first. */
  private final LinkedHashMap<WholeSet, Long> wholeSets = new LinkedHashMap<>();

  /** Any set may have been written whole until then. */
  private long unknownMillis;

  private final PlainOp scratch = new PlainOp();

  /** Whether a change's stamp would give a wrong idea of its date. */
  static boolean mustSay(long arrivedMillis, Stamp stamp) {
    return Math.max(stamp.version(), stamp.timeMillis()) - arrivedMillis > UNSAID_MILLIS;
  }

  void journaled(Change change, long nowMillis) {
    byte[] payload = change.payload();
    if (Payload.format(payload) >= Format.FIFTH
        && Payload.provenance(payload, scratch) instanceof Provenance said) {
      long arrived = change.stamp().timeMillis() - said.waitedMillis();
      long entryId = Payload.target(payload);
      for (String attribute : said.wholeSets()) {
        wroteWhole(new WholeSet(entryId, attribute), Math.min(arrived, nowMillis));
      }
      if (said.waitedMillis() > 0) {
        latestFirst.addFirst(new Dated(change.stamp(), entryId, arrived));
      }
      if (latestFirst.size() > CHANGES_KEPT) {
        latestFirst.removeLast();
      }
    }
  }

  /** Changes that came as layers say nothing of what they meant. */
  void journaledInBulk(long nowMillis) {
    unknownMillis = nowMillis;
  }

  private void wroteWhole(WholeSet set, long millis) {
    wholeSets.putLast(set, Math.max(millis, wholeSets.getOrDefault(set, 0L)));
    if (wholeSets.size() > CHANGES_KEPT) {
      unknownMillis = Math.max(unknownMillis, wholeSets.pollFirstEntry().getValue());
    }
  }

  /** The changes that a client could have made after giving up a write of that date. */
  Newer newerThan(long arrivedMillis, long nowMillis, ShownEnds ends) {
    return new Newer(
        arrivedMillis + Pauses.GIVING_UP_MILLIS,
        nowMillis + Attempt.OTHER_CLOCKS_LEAD_MILLIS,
        ends);
  }

  /** The changes of a span of dates. What lies beyond comes from a wrong clock or from a lock. */
  final class Newer {
    private final long afterMillis;
    private final long untilMillis;
    private final ShownEnds ends;

    private Newer(long afterMillis, long untilMillis, ShownEnds ends) {
      this.afterMillis = afterMillis;
      this.untilMillis = untilMillis;
      this.ends = ends;
    }

    /** Whether the plan overwrites one, in any attribute but those that a condition has judged. */
    boolean anyUnder(Plan plan, Set<AttributeType> judged, Schema schema) {
      Entry before = plan.before();
      boolean seenIsJudged = plan.memberVersions().contains(plan.seenVersion());
      if (before != null) {
        for (var edited : byAttribute(plan.edits()).entrySet()) {
          if (before.state().attribute(edited.getKey()) instanceof AttributeState held) {
            AttributeType type = schema.attr(edited.getKey()).type();
            if (!judged.contains(type) && anyUnder(edited.getValue(), held, type)) {
              return true;
            }
            seenIsJudged |= held.version() == plan.seenVersion();
          }
        }
        if (plan.edits().stream()
            .flatMap(edit -> Stream.ofNullable(LeastVersions.setOf(edit)))
            .distinct()
            .filter(name -> !judged.contains(schema.attr(name).type()))
            .anyMatch(name -> hasWhole(new WholeSet(before.id(), name)))) {
          return true;
        }
        if (plan.memberVersions().stream()
            .anyMatch(version -> has(version, id -> id == before.id()))) {
          return true;
        }
      }
      // A name's version may come from another entry that had the name.
      return !seenIsJudged && has(plan.seenVersion(), _ -> true);
    }

    /** The same for a delete, which overwrites every attribute in the entry's record. */
    boolean anyIn(Entry entry, Set<AttributeType> judged, Schema schema) {
      return entry.state().attributes().stream()
          .filter(held -> !judged.contains(schema.attr(held.name()).type()))
          .flatMap(WriteDates::stamps)
          .anyMatch(this::has);
    }

    private boolean hasWhole(WholeSet set) {
      return spans(wholeSets.getOrDefault(set, 0L)) || spans(unknownMillis);
    }

    private boolean anyUnder(List<Edit> edits, AttributeState held, AttributeType type) {
      return switch (held) {
        case AttributeState.Whole whole -> has(whole.stamp());
        case StampedValues set ->
            (set.replaced() instanceof Stamp replaced && has(replaced))
                || anyValueUnder(edits, set, type);
      };
    }

    private boolean anyValueUnder(List<Edit> edits, StampedValues set, AttributeType type) {
      boolean all = edits.stream().anyMatch(Edit.Replace.class::isInstance);
      boolean condensed = all;
      Set<ByteBuffer> values = new HashSet<>();
      for (Edit edit : edits) {
        if (edit instanceof Edit.Value it) {
          values.add(subject(it.value(), type));
          condensed |= set.condensed().covers(set.hash(it.value()), afterMillis + 1);
        }
      }
      return (condensed && has(set.condensed().highestVersion(), _ -> true))
          || set.elements().stream()
              .filter(each -> spans(each.stamp().timeMillis()))
              .filter(each -> all || values.contains(subject(each.value(), type)))
              .anyMatch(each -> has(each.stamp()));
    }

    /** What an edit of the value is about. All ends of one member are about the same. */
    private ByteBuffer subject(byte[] value, AttributeType type) {
      return ByteBuffer.wrap(
          type.equals(Types.MEMBER_END) && ends.whose(value) instanceof UUID member
              ? member.toString().getBytes(UTF_8)
              : type.prepare(value));
    }

    /** An edit may keep an older version, so only the rest of its stamp names its change. */
    boolean has(Stamp stamp) {
      return spans(stamp.timeMillis())
          && !isOlder(it ->
              it.stamp.originUsn() == stamp.originUsn()
                  && it.stamp.origin().equals(stamp.origin()));
    }

    private boolean has(long version, LongPredicate entry) {
      return spans(version)
          && !isOlder(it -> it.stamp.version() == version && entry.test(it.entryId));
    }

    private boolean spans(long millis) {
      return millis > afterMillis && millis <= untilMillis;
    }

    private boolean isOlder(Predicate<Dated> change) {
      return latestFirst.stream()
          .anyMatch(it -> it.arrivedMillis <= afterMillis && change.test(it));
    }
  }

  private static Stream<Stamp> stamps(AttributeState held) {
    return switch (held) {
      case AttributeState.Whole whole -> Stream.of(whole.stamp());
      case StampedValues set ->
          Stream.concat(
              Stream.ofNullable(set.replaced()),
              set.elements().stream().map(StampedValues.Element::stamp));
    };
  }

  private static Map<String, List<Edit>> byAttribute(List<Edit> edits) {
    Map<String, List<Edit>> grouped = new HashMap<>();
    for (Edit edit : edits) {
      String name =
          switch (edit) {
            case Edit.Replace it -> it.attribute();
            case Edit.Value it -> it.attribute();
            default -> null;
          };
      if (name != null) {
        grouped.computeIfAbsent(name, _ -> new ArrayList<>()).add(edit);
      }
    }
    return grouped;
  }
}
