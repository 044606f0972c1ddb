package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Write;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.WriteGuard;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives several entries new numbers in one change. Each may get one that another of them gives up,
 * so even a ring of numbers turns without two entries ever sharing one.
 */
final class RenumberOperation implements WriteOperation {
  private final List<Op> ops = new ArrayList<>();
  private final List<Provenance.Overwritten> overwritten = new ArrayList<>();
  private final Entry first;
  private long seenVersion;

  RenumberOperation(ParsedWrite.Renumber renumber, WriteGuard guard, Reads reads)
      throws LDAPException {
    Directory directory = reads.directory();
    Attr attr = renumber.attr();
    PosixNumber number = Objects.requireNonNull(PosixNumber.of(attr.name()));
    Set<Long> moving =
        renumber.moves().stream().map(ParsedWrite.Renumber.Move::id).collect(Collectors.toSet());
    Set<ReadKey> given = new HashSet<>();
    first = require(renumber.moves().getFirst(), reads);
    for (ParsedWrite.Renumber.Move move : renumber.moves()) {
      Entry entry = require(move, reads);
      guard.allow(entry);
      directory.schema().checkValues(attr, List.of(move.to()));
      if (entry.dn().rdn().avas().stream().anyMatch(ava -> ava.type().equals(attr.type()))) {
        throw Refusal.of(ResultCode.NOT_ALLOWED_ON_RDN, entry.dn() + " is named by its " + attr);
      }
      ReadKey key = ReadKey.number(attr.type(), move.to());
      if (!given.add(key)
          || number.holder(directory, move.to(), other -> !moving.contains(other.id())) != null) {
        throw Refusal.of(
            ResultCode.CONSTRAINT_VIOLATION, number.taken(new String(move.to(), UTF_8)));
      }
      reads.dependOn(key);
      List<Edit> edits =
          new ArrayList<>(List.of(new Edit.Replace(attr.name(), List.of(move.to()))));
      if (entry.has(Types.MODIFIERS_NAME.attr())) {
        edits.add(new Edit.Replace(Types.MODIFIERS_NAME.name(), List.of()));
      }
      overwritten.add(
          new Provenance.Overwritten(ops.size(), null, new OldValues(reads).of(entry, edits)));
      ops.add(new Op.Modify(entry.id(), edits));
      seenVersion = Math.max(seenVersion, entry.version(attr.name()));
    }
  }

  private static Entry require(ParsedWrite.Renumber.Move move, Reads reads) throws Refusal {
    reads.dependOn(ReadKey.place(move.id()));
    if (reads.directory().get(move.id()) instanceof Entry entry) {
      return entry;
    }
    throw Refusal.of(ResultCode.NO_SUCH_OBJECT, move.dn() + " was deleted meanwhile");
  }

  @Override
  public @Nullable Entry target() {
    return null;
  }

  @Override
  public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) {
    return new Plan(first, List.of(), List.of(), seenVersion);
  }

  @Override
  public List<Provenance.Overwritten> overwritten(Plan plan) {
    return overwritten;
  }

  @Override
  public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) {
    return ops;
  }
}
