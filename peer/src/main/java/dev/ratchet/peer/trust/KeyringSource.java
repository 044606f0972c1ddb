package dev.ratchet.peer.trust;

import java.security.cert.X509Certificate;

/** Where the peer port gets its secrets, which may change while it runs. Any thread. */
public interface KeyringSource {
  Keyring current();

  /** A peer that was dialled showed a later secret. Nothing proves that, so it is only told. */
  default void outdatedBy(SecretLabel later) {}

  /** It also showed the proof: a notice that {@link Keyring#isShutOutBy} accepts. */
  default void shutOutBy(String notice) {}

  /** The peer that was dialled at that address showed a secret that is not held. Must not block. */
  default void refused(String address, X509Certificate shown) {}

  /** Someone has sent what may be a {@link SecretParcel} or a plea for one. Must not block. */
  default void delivered(byte[] parcel) {}
}
