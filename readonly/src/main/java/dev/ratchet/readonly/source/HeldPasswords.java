package dev.ratchet.readonly.source;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.readonly.link.HeldPassword;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Removals;
import dev.ratchet.store.Ids;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Keeps one follower's passwords as {@link Redaction#passwordOf} has them. It looks again only at
 * the accounts that a change may concern. For one thread at a time.
 */
public final class HeldPasswords {
  /** For what no change shows, such as a membership whose time is over. */
  private static final Duration REVIEW_EVERY = Duration.ofMinutes(1);

  private static final int REVIEWS_A_TURN = 256;

  private final Directory directory;
  private final Configuration configuration;
  private final long enrolment;
  private final Lock turns;
  private final LongSupplier clock;

  /** A digest of each password that the follower holds. */
  private final Map<Long, Long> sent = new HashMap<>();

  /** The enrolment and its members, to any depth. */
  private final Set<Long> members = new HashSet<>();

  /** The groups among those, and all groups that those are in. */
  private final Set<Long> groups = new HashSet<>();

  /** The members that the present periodic review has yet to reach. */
  private final Deque<Long> unreviewed = new ArrayDeque<>();

  private boolean listed;
  private long configVersion;
  private long reviewDueNanos = System.nanoTime();

  /** All of a source's followers share {@code turns}, which is fair. */
  HeldPasswords(
      Directory directory,
      Configuration configuration,
      long enrolment,
      Lock turns,
      LongSupplier clock) {
    this.clock = clock;
    this.turns = turns;
    this.directory = directory;
    this.configuration = configuration;
    this.enrolment = enrolment;
  }

  void reviewAll() {
    listed = false;
  }

  boolean holds(long account) {
    return sent.containsKey(account);
  }

  int count() {
    return sent.size();
  }

  /** What to send along with these changes, which are applied here. */
  List<HeldPassword> after(List<Redacted> changes) {
    Set<Long> concerned = new HashSet<>();
    boolean all = !listed || configVersion != directory.configVersion();
    for (Redacted change : changes) {
      for (Op op : change.ops()) {
        all |= concernsAll(op, concerned);
      }
    }
    if (all) {
      listMembers();
      concerned.addAll(members);
      concerned.addAll(sent.keySet());
    } else {
      addDue(concerned);
    }
    List<HeldPassword> news = new ArrayList<>();
    if (all) {
      inTurns(new ArrayDeque<>(concerned), id -> review(id, news));
    } else {
      concerned.forEach(id -> review(id, news));
    }
    return news;
  }

  private void addDue(Set<Long> concerned) {
    if (unreviewed.isEmpty() && System.nanoTime() - reviewDueNanos >= 0) {
      reviewDueNanos = System.nanoTime() + REVIEW_EVERY.toNanos();
      unreviewed.addAll(members);
    }
    for (int left = REVIEWS_A_TURN; left > 0 && !unreviewed.isEmpty(); left--) {
      concerned.add(unreviewed.remove());
    }
  }

  private boolean concernsAll(Op op, Set<Long> concerned) {
    if (members.contains(op.id())) {
      concerned.add(op.id());
    }
    for (Edit edit : ChangeSize.editsOf(op)) {
      if (edit instanceof Edit.Member link) {
        long target = link.target();
        if (groups.contains(target) || (members.contains(op.id()) && isGroup(target))) {
          return true;
        } else if (members.contains(op.id()) || members.contains(target)) {
          members.add(target);
          concerned.add(target);
        }
      }
    }
    return switch (op) {
      case Op.HideTree _ -> true;
      case Op.Undelete _, Op.Merge _ -> {
        if (directory.get(op.id()) instanceof Entry back
            && Ids.contains(back.nestedGroups(), enrolment)) {
          members.add(op.id());
          concerned.add(op.id());
        }
        yield isGroup(op.id());
      }
      case Op.Delete _ -> groups.contains(op.id());
      default -> false;
    };
  }

  private boolean isGroup(long id) {
    return directory.get(id) instanceof Entry entry && entry.row().isGroup();
  }

  private void listMembers() {
    listed = true;
    configVersion = directory.configVersion();
    reviewDueNanos = System.nanoTime() + REVIEW_EVERY.toNanos();
    members.clear();
    groups.clear();
    Deque<Long> left = new ArrayDeque<>(List.of(enrolment));
    inTurns(
        left,
        id -> {
          if (members.add(id)
              && directory.get(id) instanceof Entry entry
              && entry.row().isGroup()) {
            groups.add(id);
            for (MemberKind kind : List.of(MemberKind.MEMBER, MemberKind.UNIQUE_MEMBER)) {
              for (Edit value : entry.members(kind, Integer.MAX_VALUE)) {
                if (value instanceof Edit.Member link) {
                  left.add(link.target());
                }
              }
            }
          }
        });
  }

  /** Hundreds of followers that arrive together take one core, and no large group holds them up. */
  private void inTurns(Deque<Long> ids, LongConsumer work) {
    while (!ids.isEmpty()) {
      turns.lock();
      try {
        for (int left = REVIEWS_A_TURN; left > 0 && !ids.isEmpty(); left--) {
          work.accept(ids.remove());
        }
      } finally {
        turns.unlock();
      }
    }
  }

  private void review(long id, List<HeldPassword> news) {
    HeldPassword password = HeldPassword.none(id);
    if (directory.get(id) instanceof Entry account) {
      LongStream.of(account.nestedGroups()).forEach(groups::add);
      password =
          Redaction.passwordOf(account, enrolment, directory, configuration, clock.getAsLong());
    }
    ByteWriter bytes = new ByteWriter();
    password.write(bytes);
    Long digest = Removals.hash(bytes.toArray());
    if (password.hashes().isEmpty()
        ? sent.remove(id) != null
        : !digest.equals(sent.put(id, digest))) {
      news.add(password);
    }
  }

  /** The same rule, for a follower that has no source to apply it. */
  public static boolean mayBeHeld(
      Entry account, long enrolment, Directory copy, Configuration configuration, long now) {
    return !Redaction.passwordOf(account, enrolment, copy, configuration, now).hashes().isEmpty();
  }
}
