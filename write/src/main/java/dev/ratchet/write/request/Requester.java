package dev.ratchet.write.request;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.model.RequestStage;
import java.util.OptionalLong;

/** Whoever waits for a write. Its methods may run on the replica's thread, and must not block. */
public interface Requester {
  /** For a write that nobody can call back. */
  Requester STEADFAST = () -> {};

  static Refusal hasLeft() {
    return Refusal.of(
        ResultCode.UNAVAILABLE, "the client did not wait for the answer; nothing was written");
  }

  static Refusal waitedThroughPause() {
    return Refusal.of(
        ResultCode.UNAVAILABLE,
        "the server was frozen while this write waited; nothing was written");
  }

  static Refusal overtaken() {
    return Refusal.of(
        ResultCode.UNAVAILABLE,
        "a newer write was made while this one waited; nothing was written");
  }

  /** Throws if the write may have been given up. It is asked last of all before the stamp. */
  void requireWaiting() throws LDAPException;

  /** Says where the write's time goes from now on. */
  default void enters(RequestStage stage) {}

  /** One of its writes was saved in this site only. */
  default void savedAlone() {}

  /** A reading of the monotonic clock before which no client sent the write, if one did. */
  default OptionalLong earliestNanos() {
    return OptionalLong.empty();
  }

  /** Whether the client has left, which is quicker to ask than {@link #requireWaiting}. */
  default boolean isGivenUp() {
    return false;
  }

  /**
   * How long ago the first server on its way could have read a client's request. That is the
   * write's date, wherever it has waited since.
   */
  default long waitedMillis() {
    return 0;
  }

  /** Equal for the requests whose order is known, because one client sent them in turn. */
  default Object connection() {
    return this;
  }

  /**
   * Names a write that another server has passed to the owner, or is 0. Its change repeats this, so
   * that the sender can tell its own clients' changes from their rivals.
   */
  default long forwardId() {
    return 0;
  }

  /** The write has read an entry of this size, and keeps it. Throws if that is too much now. */
  default void hold(int entryBytes) throws LDAPException {}

  /** The same for the member values that it has worked on so far. */
  default void holdMembers(int values) throws LDAPException {}

  /** The write has its stamp, and any that starts from now on is checked against it. */
  default void stamped(long usn) {}

  /** The USN of the connection's last write that has a stamp. It may not be shown yet. */
  default long lastStampedUsn() {
    return 0;
  }
}
