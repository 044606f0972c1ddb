package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.IdSet;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Op;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deletes of one change, with all that goes with them. */
final class Deletes {
  /** A step of about 130 KB, which a replica applies in some tens of milliseconds. */
  static final int MAX_ENTRIES_PER_CHANGE = 4096;

  /** Only very long names fill a change before its entries do. */
  private static final int MAX_NAME_CHARS_PER_CHANGE = 2 << 20;

  private final Reads reads;
  private final long author;
  private final @Nullable Stamp tree;
  private final List<Op> ops = new ArrayList<>();
  private final IdSet deleted = new IdSet();
  private final NameRecords records;
  private List<Op> first = List.of();

  /** {@code tree} is the stamp of the large tree delete that they carry out, if any. */
  Deletes(Reads reads, long author, @Nullable Stamp tree) {
    this.reads = reads;
    this.author = author;
    this.tree = tree;
    records = new NameRecords(reads.directory());
  }

  boolean isFull() {
    return ops.size() >= MAX_ENTRIES_PER_CHANGE || records.nameChars() > MAX_NAME_CHARS_PER_CHANGE;
  }

  boolean contains(long id) {
    return deleted.contains(id);
  }

  /** A conflict's loser stays one, in the bin and between the steps of a tree delete. */
  void add(Entry entry) {
    if (records.ops().isEmpty()) {
      first = NameRecords.ifFirstMove(entry, reads);
    }
    add(entry.id());
    ops.addAll(reads.marksForFreeing(entry));
    if (entry.conflicted() && !entry.marked() && !holdsGivenName(entry)) {
      ops.add(new Op.Mark(entry.id(), entry.nameStamp()));
    }
    records.delete(entry);
  }

  /** For an entry that has no name to give up, since another request has deleted it too. */
  void add(long id) {
    deleted.add(id);
    ops.add(new Op.Delete(id, author, tree, tree == null));
  }

  /** An orphan may have lost only to another orphan, who is no rival once its parent is back. */
  private boolean holdsGivenName(Entry entry) {
    return reads.directory().holders(entry.name()).stream()
        .limit(1)
        .anyMatch(winner -> winner.id() == entry.id());
  }

  long seenVersion() {
    return records.seenVersion();
  }

  List<Op> ops() {
    return Stream.of(ops, records.ops(), first).flatMap(List::stream).toList();
  }
}
