package dev.ratchet.security.signin;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.Sha256;
import dev.ratchet.security.hashing.Entropy;
import dev.ratchet.store.Keys;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** Closes a note, such as a ticket, so that only holders of one key can read or make it. */
public final class Seal {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final SecretKeySpec key;

  public Seal(byte[] keyMaterial) {
    key = new SecretKeySpec(Sha256.newDigest().digest(keyMaterial), "AES");
  }

  public byte[] close(ByteWriter note) {
    byte[] nonce = Entropy.bytes(NONCE_BYTES);
    try {
      return Keys.join(nonce, cipher(Cipher.ENCRYPT_MODE, nonce).doFinal(note.toArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Empty unless it was closed with this key. */
  public Optional<ByteReader> open(byte[] sealed) {
    try {
      Cipher cipher = cipher(Cipher.DECRYPT_MODE, new ByteReader(sealed).raw(NONCE_BYTES));
      return Optional.of(
          new ByteReader(cipher.doFinal(sealed, NONCE_BYTES, sealed.length - NONCE_BYTES)));
    } catch (GeneralSecurityException | MalformedException e) {
      return Optional.empty();
    }
  }

  private Cipher cipher(int mode, byte[] nonce) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
    return cipher;
  }
}
