package dev.ratchet.directory.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.change.Removals;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.MemberTexts;
import dev.ratchet.directory.request.RdnRules;
import dev.ratchet.schema.Dn;
import java.util.ArrayList;
import java.util.List;

/**
 * What a delete or a rename does under formats 1 and 2 for the member values that hold its DNs as
 * text. Those that this server has become references, so they follow the entry. Those that are
 * still on their way end. Either way the next entry of that name inherits nothing.
 */
final class Departures {
  private final Reads reads;
  private final List<Op> ops = new ArrayList<>(1);
  private long seenVersion;

  Departures(Reads reads) {
    this.reads = reads;
  }

  /** The entry is losing its DN. */
  void add(Entry entry) {
    byte[] key = MemberTexts.key(entry.dn());
    reads.dependOn(ReadKey.memberText(key));
    MemberTexts.standingFor(reads.directory().published(), entry)
        .forEach(held -> refer(held, entry));
    if (!reads.stamping().firstFormat()) {
      ops.add(new Op.Vacate(entry.id(), Removals.hash(key)));
    }
  }

  /** So are all below it, since it is moving to {@code newDn}. */
  void addBelow(Entry top, Dn newDn) {
    boolean vacates = !reads.stamping().firstFormat() && top.hasChildren();
    for (MemberTexts.Held held : MemberTexts.standingBelow(reads.directory().published(), top)) {
      reads.dependOn(ReadKey.memberText(held.value().key()));
      if (held.holder() instanceof Entry holder) {
        refer(held, holder);
      } else if (vacates) {
        carry(held, top.dn(), newDn);
      }
    }
    if (vacates) {
      ops.add(new Op.Vacate(top.id(), Removals.hash(MemberTexts.keyBelow(top.dn()))));
    }
  }

  List<Op> ops() {
    return ops;
  }

  long seenVersion() {
    return seenVersion;
  }

  /** The reference keeps the text's version, so that it cannot undo a removal made meanwhile. */
  private void refer(MemberTexts.Held held, Entry holder) {
    MemberKind kind = held.value().kind();
    long linkVersion = held.group().version(kind, holder);
    Long version =
        reads.stamping().firstFormat() ? null : Math.max(held.version(), linkVersion + 1);
    ops.add(
        new Op.Modify(
            held.group().id(),
            List.of(
                MemberValue.of(held.value()).with(false).edit(),
                new Edit.Member(kind, holder.id(), true, version))));
    seenVersion = Math.max(seenVersion, Math.max(held.version(), linkVersion));
  }

  /** A value that names no entry moves too, because its entry may be on its way here. */
  private void carry(MemberTexts.Held held, Dn from, Dn to) {
    Edit.MemberName old = held.value();
    Dn spelled = Dn.parseOrNull(old.value());
    if (spelled == null || !spelled.isWithin(from)) {
      return;
    }
    Dn moved = RdnRules.moved(spelled, from, to);
    byte[] key = MemberTexts.key(moved);
    ops.add(
        new Op.Modify(
            held.group().id(),
            List.of(
                MemberValue.of(old).with(false).edit(),
                new Edit.MemberName(old.kind(), key, moved.toString().getBytes(UTF_8), true))));
    long overwritten =
        Math.max(
            held.group().version(old.kind(), key),
            MemberTexts.vacated(reads.directory().published(), key));
    seenVersion = Math.max(seenVersion, Math.max(held.version(), overwritten));
  }
}
