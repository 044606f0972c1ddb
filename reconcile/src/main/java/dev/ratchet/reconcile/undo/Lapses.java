package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.history.ValueChange;
import dev.ratchet.schema.Types;
import dev.ratchet.state.MemberEnd;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows one group's ends, oldest first. A server's notice that a member has left is void if the
 * member had no end but from void changes.
 */
final class Lapses {
  private final Directory directory;

  /** By end, whether only void changes have given it. */
  private final Map<ByteBuffer, Boolean> isVoid = new HashMap<>(0);

  Lapses(Directory directory) {
    this.directory = directory;
  }

  static @Nullable ValueChange endsOf(Event event) {
    return event.values().stream()
        .filter(change -> change.attribute().equals(Types.MEMBER_END.name()))
        .findAny()
        .orElse(null);
  }

  static boolean isNotice(Event event) {
    return event.author().isServer() && endsOf(event) != null;
  }

  /** An undo only gives ends that were there before. */
  void take(Event event, boolean byVoid) {
    if (endsOf(event) instanceof ValueChange ends) {
      Stream.concat(ends.before().stream(), ends.addedAgain().stream())
          .forEach(end -> isVoid.putIfAbsent(ByteBuffer.wrap(end), false));
      boolean isNew = byVoid && !UndoSpan.isOfUndo(event) && event.kind() != Event.Kind.ADD;
      Stream.concat(ends.after().stream(), ends.addedAgain().stream())
          .forEach(end -> isVoid.merge(ByteBuffer.wrap(end), isNew, (was, _) -> was && byVoid));
    }
  }

  /** The words of a notice on the members that it takes out. */
  Stream<Word> words(Event notice, ValueChange members) {
    Map<Long, Boolean> byMember = new HashMap<>();
    for (byte[] value :
        endsOf(notice) instanceof ValueChange ends ? ends.before() : List.<byte[]>of()) {
      if (EndedMembers.parse(value, directory.published()) instanceof MemberEnd end
          && directory.get(end.member()) instanceof Entry member) {
        byMember.merge(
            member.id(), isVoid.getOrDefault(ByteBuffer.wrap(value), false), Boolean::logicalAnd);
      }
    }
    EventText text = new EventText(directory);
    Map<Boolean, List<byte[]>> byVoid =
        members.before().stream()
            .collect(
                Collectors.groupingBy(
                    value -> byMember.getOrDefault(text.entryIn(Types.MEMBER, value), false)));
    return byVoid.entrySet().stream()
        .map(some ->
            new Word(
                notice,
                new ValueChange(
                    members.attribute(),
                    members.form(),
                    some.getValue(),
                    List.of(),
                    members.detail()),
                some.getKey(),
                some.getKey(),
                null));
  }
}
