package dev.ratchet.directory.apply;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.Change;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Encodes a change that would not fit on the heap as one {@link LiveBatch}: an edit of very many
 * members or entries. Each slice is handed on at once.
 */
final class SlicedChange {
  /** So many operations and edits take some tens of megabytes as one batch. */
  private static final int MANY_PARTS = 1 << 15;

  private static final int SLICE_PARTS = 1 << 13;
  private static final int SLICE_BYTES = 1 << 20;

  private final Consumer<EncodedChanges> out;
  private final Map<Long, EntryState> states = new HashMap<>();
  private EncodedChanges slice;
  private int parts;
  private int bytes;

  SlicedChange(Catalog catalog, long nowSeconds, Consumer<EncodedChanges> out) {
    this.out = out;
    slice = new EncodedChanges(catalog, nowSeconds, 0);
  }

  /** It decodes one operation at a time. */
  static boolean isNeededFor(Change change) {
    if (change.control()) {
      return false;
    } else if (change.payload().length > ChangeSize.MAX_BYTES) {
      return true;
    }
    long[] parts = {0};
    Payload.forEach(
        new ByteReader(change.payload()),
        new PlainOp(),
        (_, _, _, op) -> parts[0] += op == null ? 1 : 1 + ChangeSize.editsOf(op).size());
    return parts[0] > MANY_PARTS;
  }

  void encode(Change change, long usn) {
    byte[] payload = change.payload();
    Payload.forEach(
        new ByteReader(payload),
        new PlainOp(),
        (id, start, end, decoded) -> {
          Op op =
              decoded != null
                  ? decoded
                  : Payload.readOp(id, new ByteReader(payload, start, end - start));
          for (Op piece : piecesOf(op)) {
            slice.apply(piece, change.stamp(), usn, stateOf(id));
            EncodedChanges.linksOf(piece, change.stamp(), this::link);
            count(1 + ChangeSize.editsOf(piece).size());
          }
          bytes += end - start;
        });
    endSlice();
  }

  /** Members live outside their group's record, so they can follow as edits of their own. */
  private static List<Op> piecesOf(Op op) {
    if (ChangeSize.editsOf(op).size() <= SLICE_PARTS) {
      return List.of(op);
    }
    List<Edit> own = new ArrayList<>();
    List<Edit> members = new ArrayList<>();
    for (Edit edit : ChangeSize.editsOf(op)) {
      (edit instanceof Edit.Member || edit instanceof Edit.MemberName ? members : own).add(edit);
    }
    List<Op> pieces = new ArrayList<>();
    pieces.add(
        switch (op) {
          case Op.Add add -> new Op.Add(op.id(), add.uuid(), add.name(), own);
          case Op.Rename rename -> rename.with(own);
          default -> new Op.Modify(op.id(), own);
        });
    for (int from = 0; from < members.size(); from += SLICE_PARTS) {
      pieces.add(
          new Op.Modify(
              op.id(), members.subList(from, Math.min(members.size(), from + SLICE_PARTS))));
    }
    return pieces;
  }

  private void link(long member, MemberLink link) {
    slice.link(member, link, stateOf(member));
  }

  private EntryState stateOf(long id) {
    return states.computeIfAbsent(id, _ -> new EntryState());
  }

  private void count(int more) {
    parts += more;
    if (parts >= SLICE_PARTS || bytes >= SLICE_BYTES) {
      endSlice();
    }
  }

  private void endSlice() {
    states.forEach(slice::append);
    out.accept(slice);
    slice = new EncodedChanges(slice.catalog, slice.nowSeconds, 0);
    states.clear();
    parts = 0;
    bytes = 0;
  }
}
