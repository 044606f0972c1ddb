package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.directory.load.Loader;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Keys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Which values give a right: a role, a read rule, a milder policy, or the ownership of a group.
 * Only a value that is <i>bound</i> does, which means that it named its entry when it was written.
 * Any other stands for whoever takes that name, and a subtree administrator could take it.
 *
 * <p>Writing a value again binds it. So whatever copies values must keep an unbound one unbound, or
 * leave it out. That goes for every group, since any may be given a right later.
 */
public final class BoundValues {
  /** The attributes whose values can give a right. */
  public static final List<Attr> ATTRIBUTES =
      List.of(Types.MEMBER.attr(), Types.UNIQUE_MEMBER.attr(), Types.OWNER.attr());

  private BoundValues() {}

  /**
   * For a value of one of the {@link #ATTRIBUTES}, in the form that the history has. That has no
   * version, so text counts as imported.
   */
  public static boolean isBound(Attr attr, byte[] stored, Directory directory) {
    // An import links the members that it finds, but leaves every owner as text.
    return MemberKind.of(attr.name()) == null
        ? new NameResolver(new EntryFinder(directory.published())).isBound(stored, 0)
        : BoundName.isEntry(stored);
  }

  /** The values of one of the {@link #ATTRIBUTES} that name a {@code wanted} entry, unbound. */
  public static List<byte[]> unbound(
      Entry group, Attr attr, Directory directory, Predicate<Entry> wanted) {
    MemberKind kind = MemberKind.of(attr.name());
    List<byte[]> values = kind == null ? group.values(attr) : group.namedMembers(kind);
    if (values.isEmpty()) {
      return values;
    }
    Set<Long> bound = kind == null ? ownersOf(group, directory) : Set.of();
    return values.stream()
        .filter(value ->
            Dn.parseOrNull(value) instanceof Dn dn
                && directory.get(dn) instanceof Entry named
                && !bound.contains(named.id())
                && wanted.test(named))
        .toList();
  }

  /** The values of ratchetUnboundMember, by which an export tells an import what is unbound. */
  public static List<byte[]> notesForImport(Entry group, Directory directory) {
    List<byte[]> notes = new ArrayList<>(0);
    for (Attr attr : ATTRIBUTES) {
      for (byte[] value : unbound(group, attr, directory, _ -> true)) {
        notes.add(
            attr.equals(Types.OWNER.attr())
                ? Keys.join(Loader.UNBOUND_OWNER.getBytes(UTF_8), value)
                : value);
      }
    }
    return notes;
  }

  /** The IDs of the group's bound owners. */
  static Set<Long> ownersOf(Entry group, Directory directory) {
    Attr attr = Types.OWNER.attr();
    NameResolver resolver = new NameResolver(new EntryFinder(directory.published()));
    return group.named(attr).referents().stream()
        .filter(owner ->
            owner.namesEntry()
                && resolver.isBound(
                    owner.stored(), NamedValues.versionOf(group, attr, owner.stored())))
        .map(Referent::id)
        .collect(Collectors.toSet());
  }

  /**
   * Each group that bound values lead to, nearest first, with the member through which it was
   * reached.
   */
  static Map<Long, Long> groupsOf(Entry start, Directory directory) {
    Map<Long, Long> found = new LinkedHashMap<>();
    ArrayDeque<Entry> members = new ArrayDeque<>(List.of(start));
    for (Entry member = members.poll(); member != null; member = members.poll()) {
      for (long id : member.groups()) {
        Entry group = found.containsKey(id) ? null : directory.get(id);
        if (group != null
            && (group.hasMember(MemberKind.MEMBER, member)
                || group.hasMember(MemberKind.UNIQUE_MEMBER, member))) {
          found.put(id, member.id());
          members.add(group);
        }
      }
    }
    return found;
  }
}
