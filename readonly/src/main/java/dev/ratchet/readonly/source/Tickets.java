package dev.ratchet.readonly.source;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.Sha256;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.security.hashing.Entropy;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.store.Keys;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A ticket is a full server's sealed note that a client has signed in. A read-only server can
 * neither read nor make one, so it can write only as those who gave it their passwords. Every full
 * server can open it, for that enrolment alone, and judges the sign-in anew at each use.
 */
final class Tickets {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final SecretKeySpec key;

  Tickets(Enrolment enrolment) {
    byte[] material = ("ratchet-ticket/1 " + enrolment.sourceKey()).getBytes(US_ASCII);
    key = new SecretKeySpec(Sha256.newDigest().digest(material), "AES");
  }

  byte[] seal(Caller caller) {
    ByteWriter plain = new ByteWriter();
    caller.write(plain);
    byte[] nonce = Entropy.bytes(NONCE_BYTES);
    try {
      return Keys.join(nonce, cipher(Cipher.ENCRYPT_MODE, nonce).doFinal(plain.toArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  Caller open(byte[] ticket) throws Refused {
    try {
      Cipher cipher = cipher(Cipher.DECRYPT_MODE, new ByteReader(ticket).raw(NONCE_BYTES));
      return Caller.read(
          new ByteReader(cipher.doFinal(ticket, NONCE_BYTES, ticket.length - NONCE_BYTES)));
    } catch (GeneralSecurityException | MalformedException e) {
      throw Refused.notNow("no full server gave out that ticket");
    }
  }

  private Cipher cipher(int mode, byte[] nonce) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce));
    return cipher;
  }
}
