package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Write;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.WriteGuard;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Brings one entry back, under the name that it had or, if the request allows, another. A
 * conflict's loser stays one. A subtree comes back parents first.
 */
final class UndeleteOperation implements WriteOperation {
  private final Revival revival;
  private final List<Edit> numbers = new ArrayList<>(0);

  UndeleteOperation(ParsedWrite.Undelete undelete, WriteGuard guard, Reads reads)
      throws LDAPException {
    Directory directory = reads.directory();
    reads.dependOn(ReadKey.place(undelete.id()));
    Dn dn = undelete.dn();
    String missing = "undelete the parent first";
    long parent =
        undelete.mayMove()
            ? reads.requireParentOfReturning(dn.parent(), missing)
            : reads.requireParent(dn.parent(), missing).id();
    if (!(Tombstone.of(directory, undelete.id()) instanceof Tombstone kept)) {
      throw Refusal.of(ResultCode.NO_SUCH_OBJECT, "no such deleted entry is kept");
    }
    if (undelete.dn().rdn().equals(kept.markedRdn())) {
      kept.loseName();
    }
    Entry entry = kept.undeletedAnywhere();
    boolean sameRdn = directory.schema().isSameName(dn.parent().child(entry.dn().rdn()), dn);
    if (undelete.mayMove() ? entry.marked() && !sameRdn : entry.parentId() != parent || !sameRdn) {
      throw Refusal.of(
          ResultCode.NO_SUCH_OBJECT,
          "another entry has its parent's name; rename that one, and undelete the parent");
    }
    // An orphan keeps its deleted parent, so that it returns there if that is undeleted.
    reads.dependOn(ReadKey.place(kept.name().parent()));
    long above = entry.parentId() == parent ? kept.name().parent() : parent;
    Name name =
        sameRdn
            ? new Name(above, kept.name().rdn(), kept.name().normalizedRdn())
            : RdnRules.of(above, dn.rdn());
    if (!name.equals(kept.name())) {
      RdnRules.checkLevels(dn);
    }
    guard.allow(entry);
    Revival.requireGone(entry, reads);
    reads.requireFree(dn, name, entry.id());
    revival = new Revival(kept, entry, name, reads);
    for (PosixNumber number : PosixNumber.ALL) {
      if (number.appliesTo(entry.values(Types.OBJECT_CLASS.attr()), directory.schema())
          && entry.first(number.type().attr()) instanceof byte[] value) {
        Attr attr = number.type().attr();
        List<byte[]> values = undelete.numbers().getOrDefault(attr, List.of(value));
        if (undelete.numbers().containsKey(attr)) {
          directory.schema().checkValues(attr, values);
        }
        for (byte[] wanted : values) {
          reads.requireFree(number, wanted, entry.id());
        }
        numbers.add(
            undelete.numbers().containsKey(attr)
                ? new Edit.Replace(attr.name(), values)
                : revival.keeping(number));
      }
    }
  }

  @Override
  public @Nullable Entry target() {
    return null;
  }

  @Override
  public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) {
    return revival.plan(numbers);
  }

  @Override
  public long versionToPass() {
    return revival.versionToPass();
  }

  @Override
  public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) throws Refusal {
    revival.requireWithinReach(draft.timeMillis());
    return revival.ops(edits);
  }

  @Override
  public List<Op> stamped(List<Op> ops, Stamp stamp) {
    return revival.stamped(ops, stamp);
  }
}
