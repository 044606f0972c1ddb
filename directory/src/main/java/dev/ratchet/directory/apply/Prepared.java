package dev.ratchet.directory.apply;

import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.change.Name;
import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.change.Payload;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Grams;
import dev.ratchet.directory.index.Postings;
import dev.ratchet.directory.state.EntryState;
import dev.ratchet.directory.state.Link;
import dev.ratchet.directory.state.NamedMember;
import dev.ratchet.directory.state.StateCodec;
import dev.ratchet.directory.storage.Batch;
import dev.ratchet.directory.storage.Family;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.model.Change;
import dev.ratchet.model.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Changes turned into sorted writes, one for each entry, without any read of the store. */
@SuppressWarnings("BadInstanceof")
final class Prepared {
  /** What a batch appends to one entry's record. */
  record Fragment(long id, byte[] bytes) {}

  /** An entry asks for a name. */
  record Claim(long id, Name name) {}

  /** An edit of a member value that is kept as a name. */
  record NamedEdit(long group, Edit.MemberName edit, Stamp stamp) {
    NamedMember state() {
      return new NamedMember(edit.value(), edit.present(), stamp);
    }
  }

  final Catalog catalog;
  final List<Fragment> fragments = new ArrayList<>();
  final List<byte[]> postings = new ArrayList<>();
  final Batch grams = new Batch();
  final List<Claim> claims = new ArrayList<>();
  final List<NamedEdit> namedEdits = new ArrayList<>();
  final Ids created = new Ids();
  final Ids renamed = new Ids();
  final Ids deleted = new Ids();
  boolean marks;
  boolean memberEdits;
  long latestArrivalSeconds;

  Prepared(Catalog catalog, long firstUsn, List<Change> changes, long nowSeconds) {
    this.catalog = catalog;
    Map<Long, EntryState> states = HashMap.newHashMap(changes.size());
    long usn = firstUsn;
    for (Change change : changes) {
      if (!change.control()) {
        for (Op op : Payload.decode(change.payload())) {
          EntryState state = states.computeIfAbsent(op.id(), _ -> new EntryState());
          state.apply(op, change.stamp());
          state.arrived(usn, nowSeconds);
          latestArrivalSeconds = Math.max(latestArrivalSeconds, state.arrivedSeconds());
          note(op, change.stamp(), states);
        }
      }
      usn++;
    }
    encode(states);
  }

  private void note(Op op, Stamp stamp, Map<Long, EntryState> states) {
    switch (op) {
      case Op.Add add -> members(add.id(), add.edits(), stamp, states);
      case Op.Modify modify -> members(modify.id(), modify.edits(), stamp, states);
      case Op.Rename rename -> {
        renamed.add(rename.id());
        members(rename.id(), rename.edits(), stamp, states);
      }
      case Op.Delete delete -> deleted.add(delete.id());
      case Op.Mark _ -> marks = true;
    }
  }

  private void members(long group, List<Edit> edits, Stamp stamp, Map<Long, EntryState> states) {
    for (Edit edit : edits) {
      if (edit instanceof Edit.Member member) {
        states
            .computeIfAbsent(member.target(), _ -> new EntryState())
            .put(new Link(group, member.kind(), member.present(), stamp));
        memberEdits = true;
      } else if (edit instanceof Edit.MemberName named) {
        namedEdits.add(new NamedEdit(group, named, stamp));
        memberEdits = true;
      }
    }
  }

  private void encode(Map<Long, EntryState> states) {
    Grams pieces = new Grams();
    states.forEach((id, state) -> {
      fragments.add(new Fragment(id, StateCodec.encode(state)));
      Postings.of(catalog, id, state, postings::add, pieces);
      if (state.name() instanceof Name name && !state.deleted()) {
        claims.add(new Claim(id, name));
      }
      if (state.live()) {
        created.add(id);
      }
    });
    pieces.drain((key, list) -> grams.append(Family.INDEX, key, list));
    sort();
  }

  /** Takes in the slices that follow this one. */
  Prepared join(List<Prepared> later) {
    for (Prepared next : later) {
      fragments.addAll(next.fragments);
      postings.addAll(next.postings);
      grams.addAll(next.grams);
      claims.addAll(next.claims);
      namedEdits.addAll(next.namedEdits);
      created.addAll(next.created.toArray());
      renamed.addAll(next.renamed.toArray());
      deleted.addAll(next.deleted.toArray());
      marks |= next.marks;
      memberEdits |= next.memberEdits;
      latestArrivalSeconds = Math.max(latestArrivalSeconds, next.latestArrivalSeconds);
    }
    sort();
    return this;
  }

  /** Neighbouring keys share their path through the memtable. */
  private void sort() {
    fragments.sort((a, b) -> Long.compare(a.id, b.id));
    postings.sort(Arrays::compareUnsigned);
  }

  /** Adds the appends to entries, and returns those entries in order. */
  long[] appendTo(Batch batch) {
    Ids ids = new Ids();
    for (int i = 0; i < fragments.size(); ) {
      long id = fragments.get(i).id;
      byte[] bytes = fragments.get(i++).bytes;
      while (i < fragments.size() && fragments.get(i).id == id) {
        bytes = Keys.join(bytes, fragments.get(i++).bytes);
      }
      batch.append(Family.ENTRIES, Keys.number(id), bytes);
      ids.add(id);
    }
    return ids.toArray();
  }
}
