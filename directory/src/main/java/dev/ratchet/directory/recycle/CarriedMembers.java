package dev.ratchet.directory.recycle;

import dev.ratchet.directory.apply.ParkedLinks;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.NamedMember;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Keys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists a group's members with their stamps, a change's worth at a time, for servers that had
 * purged the group before its undelete reached them. On other servers they change nothing.
 */
public final class CarriedMembers {
  /** A server applies so many in some tens of milliseconds. */
  public static final int MEMBERS_A_STEP = 4096;

  private static final int TEXT_BYTES_A_STEP = 1 << 20;

  private final CachedStore store;
  private final long group;
  private final Deque<MemberKind> kindsLeft = new ArrayDeque<>(List.of(MemberKind.values()));
  private long nextMember;
  private byte @Nullable [] nextName;

  public CarriedMembers(CachedStore store, long group) {
    this.store = store;
    this.group = group;
    nextName = Keys.namedMembers(group);
  }

  /** All members of a deleted group, or null if they need more than one change. */
  static @Nullable List<Op> ofDeleted(CachedStore store, long group) {
    CarriedMembers members = new CarriedMembers(store, group);
    List<Op> ops = members.nextStep();
    if (members.hasMore()) {
      return null;
    }
    // These come last, since folding moves links from the members' records to the parked ones.
    ParkedLinks.forEach(
        store.database(),
        group,
        (member, link) -> {
          if (ops.size() <= MEMBERS_A_STEP) {
            ops.add(merge(member, link));
          }
        });
    return ops.size() > MEMBERS_A_STEP ? null : ops;
  }

  public boolean hasMore() {
    return nextName != null;
  }

  /** The steps together have every member only if the group is live throughout. */
  public List<Op> nextStep() {
    List<Op> ops = new ArrayList<>();
    while (ops.size() < MEMBERS_A_STEP && kindsLeft.peek() instanceof MemberKind kind) {
      addLinks(kind, ops);
    }
    if (kindsLeft.isEmpty() && nextName != null) {
      addNames(nextName, ops);
    }
    return ops;
  }

  private void addLinks(MemberKind kind, List<Op> ops) {
    int room = MEMBERS_A_STEP - ops.size();
    long[] linked = store.postings(Keys.membersTerm(group, kind), nextMember, room);
    for (long member : linked) {
      nextMember = member + 1;
      if (store.uncachedRow(member) instanceof Row row
          && row.state().link(group, kind) instanceof MemberLink link) {
        ops.add(merge(member, link));
      }
    }
    if (linked.length < room) {
      kindsLeft.remove();
      nextMember = 0;
    }
  }

  private void addNames(byte[] from, List<Op> ops) {
    nextName = null;
    int[] bytes = {0};
    store
        .database()
        .scanNames(
            from,
            at -> {
              byte[] key = at.key();
              if (ops.size() >= MEMBERS_A_STEP || bytes[0] >= TEXT_BYTES_A_STEP) {
                nextName = key;
                return false;
              }
              NamedMember text = NamedMember.decode(at.value());
              bytes[0] += key.length + text.value().length;
              var name =
                  new Op.StampedName(
                      text.edit(Keys.kindOf(key), Keys.memberKeyOf(key)), text.stamp());
              return ops.add(new Op.Merge(group, Database.NONE, List.of(name)));
            });
  }

  private static Op merge(long member, MemberLink link) {
    EntryState state = new EntryState();
    state.put(link);
    return new Op.Merge(member, StateCodec.encode(state), List.of());
  }
}
