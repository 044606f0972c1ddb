package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.apply.PurgedEntries;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.CarriedMembers;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.tree.ReturningGroups;
import dev.ratchet.directory.tree.ReturningGroups.Unfinished;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.write.request.WriteOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/**
 * Sends the members of {@link ReturningGroups}. The server that undeleted a group does so at once.
 * Any other that had not purged it takes over when no step has been made for a while, and two at a
 * time do no harm.
 *
 * <p>A server may also have purged edits that the undelete's server had not seen. So it asks for
 * each entry that comes back after its purge, with a promise that it leaves to the others. Whoever
 * has that request has every change before it, and answers with the entry and its members.
 */
final class ReturningMembers {
  /**
   * A request names a random version below this, which is before every delete. So each request is a
   * promise of its own, and only a server that never purged the entry keeps it.
   */
  private static final long REQUEST_VERSIONS = 1L << 32;

  private final Writer writer;
  private final Directory directory;
  private final CachedStore store;
  private final Set<Long> undeletedHere = ConcurrentHashMap.newKeySet();
  private Set<Unfinished> lastSeen = Set.of();

  ReturningMembers(Writer writer, Directory directory) {
    this.writer = writer;
    this.directory = directory;
    store = directory.published().store();
  }

  /** Once the undelete is applied. Any thread. */
  void undeleted(long id) {
    undeletedHere.add(id);
  }

  void sendOwn() throws InterruptedException, ExecutionException {
    Set<Long> own = Set.copyOf(undeletedHere);
    if (undeletedHere.removeAll(own)) {
      send(unfinished -> own.contains(unfinished.group()));
    }
  }

  void askForReturned() throws InterruptedException, ExecutionException {
    for (long id : PurgedEntries.returns(store.database())) {
      long version = ThreadLocalRandom.current().nextLong(REQUEST_VERSIONS);
      if (directory.get(id) instanceof Entry entry && save(entry, version, true, List.of())) {
        KeyValueBatch batch = new KeyValueBatch();
        PurgedEntries.forgetReturn(id, batch);
        directory.published().asWriter(() -> store.write(batch));
      }
    }
  }

  /** For one thread at a time. It sends those for which nothing was done since the last call. */
  void takeOverStalled() throws InterruptedException, ExecutionException {
    send(lastSeen::contains);
    lastSeen = Set.copyOf(ReturningGroups.unfinished(store));
  }

  private void send(Predicate<Unfinished> wanted) throws InterruptedException, ExecutionException {
    for (Unfinished each : ReturningGroups.unfinished(store)) {
      if (wanted.test(each)
          && !PurgedEntries.anyDeleteSince(store.database(), each.group(), each.deleteVersion())
          && directory.get(each.group()) instanceof Entry group) {
        send(group, each.deleteVersion());
      }
    }
  }

  /** It gives up if the group is deleted meanwhile, since folding then moves its links. */
  private void send(Entry group, long deleteVersion)
      throws InterruptedException, ExecutionException {
    CarriedMembers members = new CarriedMembers(store, group.id());
    boolean saved =
        deleteVersion >= REQUEST_VERSIONS
            || save(group, deleteVersion, true, Tombstone.carrying(group.id(), group.state()));
    while (saved && members.hasMore()) {
      List<Op> step = members.nextStep();
      saved = save(group, deleteVersion, members.hasMore(), step);
    }
  }

  private boolean save(Entry group, long deleteVersion, boolean moreFollows, List<Op> carried)
      throws InterruptedException, ExecutionException {
    var event = moreFollows ? Op.HeldName.Event.MEMBERS_FOLLOW : Op.HeldName.Event.MEMBERS_END;
    List<Op> step = new ArrayList<>(carried);
    step.addFirst(new Op.HeldName(group.id(), group.name(), deleteVersion, event));
    return directory.get(group.id()) instanceof Entry now
        && now.state().deletions().equals(group.state().deletions())
        && writer.writeOwn(new OwnOperation(now, step), WriteOptions.NONE).get().saved();
  }
}
