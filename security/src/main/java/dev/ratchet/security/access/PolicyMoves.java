package dev.ratchet.security.access;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.ValueList;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whom one of the {@link SignInWrites} moves into or out of a group that chooses a policy. */
record PolicyMoves(ParsedWrite update, @Nullable Entry target, List<Mod> edits, Guarded guarded) {
  private static final Filter GROUPS =
      new Filter.Or(
          List.of(
              new Filter.Present(Types.MEMBER.attr()),
              new Filter.Present(Types.UNIQUE_MEMBER.attr())));

  boolean reachGuarded() {
    Configuration configuration = guarded.configuration();
    if (!configuration.hasPoliciesForGroups()) {
      return false;
    } else if (target == null) {
      return edits.stream().anyMatch(MemberEndEdits::editsMembers)
          && isAwaited(update.dn())
          && editsGuardedMember();
    } else if (update instanceof ParsedWrite.Delete) {
      return configuration.choosesPolicy(target) && holdsGuarded(target);
    }
    return (edits.stream().anyMatch(MemberEndEdits::editsMembers)
            && configuration.choosesPolicy(target)
            && editsGuardedMember())
        || (update instanceof ParsedWrite.Rename rename && movesToAwaitedName(target, rename));
  }

  private boolean movesToAwaitedName(Entry top, ParsedWrite.Rename rename) {
    return (joins(top, rename.newDn()) && isOrHoldsGuarded(top))
        || (top.hasChildren()
            && guarded.anyEntry(
                top.dn(),
                GROUPS,
                group ->
                    joins(group, RdnRules.moved(group.dn(), top.dn(), rename.newDn()))
                        && isOrHoldsGuarded(group)));
  }

  private boolean joins(Entry entry, Dn newName) {
    return !newName.equals(entry.dn()) && isAwaited(newName);
  }

  /** Whether such a group lists the name, and so gains whoever takes it. */
  private boolean isAwaited(Dn name) {
    Filter listing =
        new Filter.Or(
            List.of(
                Filter.Equal.of(Types.MEMBER.attr(), name),
                Filter.Equal.of(Types.UNIQUE_MEMBER.attr(), name)));
    return guarded.anyEntry(directory().base(), listing, guarded.configuration()::choosesPolicy);
  }

  private boolean editsGuardedMember() {
    for (Mod mod : edits) {
      if (MemberEndEdits.editsMembers(mod)
          && changed(mod)
              .anyMatch(value ->
                  memberIn(mod, value) instanceof Entry member && isOrHoldsGuarded(member))) {
        return true;
      }
    }
    return false;
  }

  /** Tools write back the members that they have read, which moves nobody. */
  private Stream<byte[]> changed(Mod mod) {
    if (target == null || (mod.kind() != Mod.Kind.REPLACE && !mod.values().isEmpty())) {
      return mod.values().stream();
    }
    Map<ByteBuffer, byte[]> differing = new HashMap<>();
    mod.values().forEach(value -> differing.put(ValueList.normal(mod.attr(), value), value));
    for (byte[] held : target.values(mod.attr())) {
      ByteBuffer key = ValueList.normal(mod.attr(), held);
      if (differing.remove(key) == null) {
        differing.put(key, held);
      }
    }
    return differing.values().stream();
  }

  private @Nullable Entry memberIn(Mod mod, byte[] value) {
    if (MemberKind.of(mod.attr().name()) instanceof MemberKind kind) {
      return kind.namesEntries() && Dn.parseOrNull(UidValue.nameIn(kind, value)) instanceof Dn dn
          ? directory().get(dn)
          : null;
    }
    return EndedMembers.parse(value, directory().published()) instanceof MemberEnd end
        ? directory().get(end.member())
        : null;
  }

  private boolean isOrHoldsGuarded(Entry member) {
    return guarded.isAccount(member) || holdsGuarded(member);
  }

  private boolean holdsGuarded(Entry group) {
    return group.row().isGroup()
        && guarded.anyEntry(
            directory().base(),
            new Filter.InChain(Types.MEMBER_OF.attr(), group.dn()),
            guarded::isAccount);
  }

  private Directory directory() {
    return guarded.configuration().directory();
  }
}
