package dev.ratchet.peer;

/** Where the peer port gets its secrets, which may change while it runs. Any thread. */
public interface KeyringSource {
  Keyring current();

  /** A peer that was dialled showed a later secret. Nothing proves that, so it is only told. */
  default void outdatedBy(SecretLabel later) {}

  /** It also showed the proof: a notice that {@link Keyring#isShutOutBy} accepts. */
  default void shutOutBy(String notice) {}
}
