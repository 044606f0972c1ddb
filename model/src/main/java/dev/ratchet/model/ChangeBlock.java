package dev.ratchet.model;

import java.util.List;

/** Consecutive changes of a journal, which may still be compressed. Safe on any thread. */
public interface ChangeBlock {
  /** Takes a change's parts. Its payload lies in {@code bytes}, which nothing may change. */
  interface Visitor {
    void visit(Stamp stamp, long previousUsn, boolean control, byte[] bytes, int start, int end);
  }

  int count();

  /** The sum of the changes' {@link Change#weight}. */
  int weight();

  /** May unpack them anew on each call, and throw {@link MalformedException}. */
  List<Change> changes();

  /** The same changes, without an array for each payload. It may throw after some of them. */
  default void forEach(Visitor visitor) {
    for (Change change : changes()) {
      byte[] payload = change.payload();
      visitor.visit(
          change.stamp(), change.previousUsn(), change.control(), payload, 0, payload.length);
    }
  }
}
