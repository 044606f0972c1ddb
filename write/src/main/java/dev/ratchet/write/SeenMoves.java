package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.model.RunId;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Says in a write which renames its server had seen of the entries that its values name. Whether a
 * removal ends the same value in another form depends on that, and a stamp does not tell. A run
 * says it once for each rename. Every answer is remembered, so that a second check reads nothing
 * again.
 */
final class SeenMoves {
  /** A server that lacks an older move than these has been away for as long. */
  private static final int MAX_MOVES_AN_ENTRY = 64;

  private record Way(long parent, List<Long> unsaid) {}

  private final Directory directory;
  private final Stamping stamping;
  private final Map<Long, Way> ways = new HashMap<>();

  SeenMoves(Directory directory, Stamping stamping) {
    this.directory = directory;
    this.stamping = stamping;
  }

  /** Spares a second read of an entry that a value may name. */
  void note(Entry entry) {
    ways.computeIfAbsent(entry.id(), _ -> way(entry));
  }

  /** Adds the edit that says so, if one is needed. */
  void addTo(List<Edit> edits) {

    IdSet passed = new IdSet();
    SortedSet<Long> versions = new TreeSet<>();
    for (Edit edit : edits) {
      for (long named : namedBy(edit)) {
        for (long id = named; id >= EntryId.FIRST_IMPORTED && passed.add(id); ) {
          Way way = ways.computeIfAbsent(id, each -> way(directory.get(each)));
          versions.addAll(way.unsaid);
          id = way.parent;
        }
      }
    }
    if (!versions.isEmpty()) {
      edits.add(new Edit.SeenMoves(List.copyOf(versions)));
    }
  }

  private static long[] namedBy(Edit edit) {
    return switch (edit) {
      case Edit.Member member -> new long[] {member.target()};
      case Edit.MemberName text ->
          new long[] {BoundName.idIn(UidValue.nameIn(text.kind(), text.value()))};
      case Edit.Value value -> new long[] {BoundName.idIn(value.value())};
      case Edit.Replace replace -> {
        long[] ids = new long[replace.values().size()];
        Arrays.setAll(ids, i -> BoundName.idIn(replace.values().get(i)));
        yield ids;
      }
      default -> new long[0];
    };
  }

  private Way way(@Nullable Entry entry) {
    if (entry == null) {
      return new Way(EntryId.NONE, List.of());
    } else if (hasFirstName(entry)) {
      return new Way(entry.parentId(), List.of());
    }
    FormerNames names = new FormerNames(directory.published().store());
    RunId run = stamping.run().get();
    return new Way(
        entry.parentId(),
        LongStream.concat(
                names.of(entry.id()).stream().mapToLong(FormerNames.Former::version),
                Arrays.stream(names.returns(entry.id())))
            .boxed()
            .distinct()
            .sorted(Comparator.reverseOrder())
            .limit(MAX_MOVES_AN_ENTRY)
            .filter(version -> !names.isSeenBy(version, run))
            .toList());
  }

  /** An add writes the name and the objectSid, which nothing writes again. */
  private static boolean hasFirstName(Entry entry) {
    return entry.nameStamp().version() == entry.version(Types.OBJECT_SID.name());
  }
}
