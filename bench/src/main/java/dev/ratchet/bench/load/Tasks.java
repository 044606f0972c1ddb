package dev.ratchet.bench.load;

import dev.ratchet.bench.history.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns one session's jobs into tasks, from what that session has written so far. */
final class Tasks {
  /**
   * Beyond this many cover duties for each job in flight, a group edit ends the oldest instead of
   * starting one.
   */
  private static final int MAX_COVERS = 16;

  private final Worker worker;
  private final int share;
  private final Queue<Key> covers = new ArrayDeque<>();
  private final Set<Key> covering = new HashSet<>();
  private final List<Key> devices = new ArrayList<>();
  private @Nullable Key lastWritten;
  private @Nullable Key lastWatched;

  Tasks(Worker worker, int share) {
    this.worker = worker;
    this.share = share;
  }

  Task create(Session session, Job job) {
    return switch (job) {
      case FIND_BY_UID, FIND_UNLESS_BUSY, FIND_BY_MAIL -> new Lookup(session, job, anyUser());
      case READ_DEVICE -> new Lookup(session, job, worker.keys.anyDevice(worker.random));
      case SIGN_IN, AUTHENTICATE_BY_NAME, AUTHENTICATE, AUTHENTICATE_ON_NEW_CONNECTION ->
          new SignIn(session, job, anyUser());
      case WATCH -> new WatchTask(session, toWatch());
      case RESET_PASSWORD -> new WriteTask.Reset(session, own(Key.Kind.PASSWORD, false), true);
      // Nobody resets a busy account many times a second in earnest, so these are spread evenly.
      case RESET_PASSWORD_IN_CLEAR ->
          new WriteTask.Reset(session, own(Key.Kind.PASSWORD, true), false);
      case EDIT_GROUP -> editGroup(session);
      case ADD_DEVICE -> new WriteTask.AddDevice(session);
      case DELETE_DEVICE ->
          devices.isEmpty()
              ? new WriteTask.AddDevice(session)
              : new WriteTask.DeleteDevice(session, takeDevice());
    };
  }

  void saved(Key key, long value) {
    lastWritten = key;
    if (key.kind() != Key.Kind.COVER) {
      worker.lastWritten = key;
    }
    if (key.kind() == Key.Kind.DEVICE && value == Key.PRESENT) {
      devices.add(key);
    }
  }

  private Task editGroup(Session session) {
    Key key = own(Key.Kind.COVER, true);
    if (covers.size() < MAX_COVERS * session.depth() && covering.add(key)) {
      covers.add(key);
      return new WriteTask.EditGroup(session, key, Key.PRESENT);
    }
    Key oldest = covers.remove();
    covering.remove(oldest);
    return new WriteTask.EditGroup(session, oldest, Key.ABSENT);
  }

  /** Its own last write, another session's, or what it read before. */
  private Key toWatch() {
    Key key =
        switch (worker.random.nextInt(3)) {
          case 0 -> lastWritten;
          case 1 -> worker.lastWritten;
          default -> lastWatched;
        };
    lastWatched = key == null ? own(Key.Kind.PASSWORD, false) : key;
    return lastWatched;
  }

  private Key takeDevice() {
    Key key = devices.set(worker.random.nextInt(devices.size()), devices.getLast());
    devices.removeLast();
    return key;
  }

  private int anyUser() {
    return worker.keys.anyUser(worker.random);
  }

  private Key own(Key.Kind kind, boolean evenly) {
    return new Key(kind, worker.keys.ownUser(worker.random, share, evenly));
  }
}
