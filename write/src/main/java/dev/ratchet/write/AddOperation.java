package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.UnmarkedLoser;
import dev.ratchet.model.Stamp;
import dev.ratchet.model.Write;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An add. The new entry's key and objectSid share one number from the pool. A copy of an entry may
 * bring its entryUUID and objectSid, which no client can give. The copy of a conflict's loser is a
 * loser too.
 */
final class AddOperation implements WriteOperation {
  private final Name name;
  private final Plan plan;
  private final boolean first;
  private final boolean soleName;

  private final String domainSid;
  private final boolean hasSid;
  private final @Nullable CopyIdentity copy;
  private final boolean lostName;

  AddOperation(ParsedWrite.Add add, Reads reads) throws LDAPException {
    Dn dn = add.dn();
    RdnRules.checkLevels(dn);
    Directory directory = reads.directory();
    domainSid = directory.domainSid();
    if (!dn.parent().isWithin(directory.base()) && directory.get(dn) != null) {
      throw Refusal.of(ResultCode.ENTRY_ALREADY_EXISTS, "");
    }
    List<Mod> mods = add.mods();
    ParsedWrite.Original original = add.original();
    copy = original == null ? null : new CopyIdentity(original, reads);
    hasSid = mods.stream().anyMatch(mod -> mod.attr().type().equals(Types.OBJECT_SID));
    UnmarkedLoser loser = copy == null ? null : loser(add, copy.uuid);
    lostName = loser != null;
    Rdn rdn = loser == null ? dn.rdn() : loser.rdn();
    EntryEditor editor =
        new EntryEditor(reads, null, null)
            .modify(loser == null ? mods : additions(loser, mods), false);
    if (original != null && original.id() != EntryId.NONE) {
      editor.keepFaults(rdn);
    } else {
      editor.check(rdn);
    }
    String missing = "the parent does not exist";
    long parent =
        original != null && original.id() != EntryId.NONE
            ? reads.requireParentOfReturning(dn.parent(), missing)
            : reads.requireParent(dn.parent(), missing).id();
    name = RdnRules.of(parent, rdn);
    reads.requireFree(dn, name, EntryId.NONE);
    soleName = original == null && reads.requireNoLookAlike(parent, rdn, EntryId.NONE);
    if (original != null) {
      reads.requireNoRivalLookAlike(parent, rdn, original.id());
    }

    first = NameRecords.isFirstAdd(reads);
    plan = NameRecords.taking(name, editor.finish(), directory);
  }

  private static @Nullable UnmarkedLoser loser(ParsedWrite.Add add, UUID uuid) {
    Map<Attr, List<byte[]>> attributes = new LinkedHashMap<>();
    for (Mod mod : add.mods()) {
      attributes.computeIfAbsent(mod.attr(), _ -> new ArrayList<>()).addAll(mod.values());
    }
    return UnmarkedLoser.of(add.dn().rdn(), uuid.toString(), attributes);
  }

  private static List<Mod> additions(UnmarkedLoser loser, List<Mod> given) {
    Map<Attr, Set<Long>> unbound = new HashMap<>();
    given.forEach(mod -> unbound.put(mod.attr(), mod.unbound()));
    return loser.attributes().entrySet().stream()
        .map(each ->
            new Mod(
                Mod.Kind.ADD,
                each.getKey(),
                each.getValue(),
                unbound.getOrDefault(each.getKey(), Set.of())))
        .toList();
  }

  @Override
  public @Nullable Entry target() {
    return null;
  }

  @Override
  public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) {
    return plan;
  }

  @Override
  public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) {
    List<Edit> all = new ArrayList<>(edits);
    if (!hasSid) {
      byte[] sid = domainSid.concat("-").concat(Long.toString(number)).getBytes(UTF_8);
      all.add(new Edit.Replace(Types.OBJECT_SID.name(), List.of(sid)));
    }
    long id = copy != null ? copy.id : EntryId.created(draft.run(), number);
    UUID uuid = copy != null ? copy.uuid : EntryId.uuid(draft.run(), draft.usn());
    List<Op> ops = new ArrayList<>(List.of(new Op.Add(id, uuid, name, all)));
    if (copy != null) {
      ops.addAll(copy.erasures());
    }
    if (soleName) {
      ops.add(new Op.HeldName(id, name, 0, Op.HeldName.Event.SOLE_NAME));
    }
    if (first) {
      ops.add(new Op.HeldName(id, name, 0, Op.HeldName.Event.FIRST_ADD));
    }
    return ops;
  }

  @Override
  public List<Op> stamped(List<Op> ops, Stamp stamp) {
    return lostName ? NameRecords.asLoser(ops, name, stamp) : ops;
  }
}
