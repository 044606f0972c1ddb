package dev.ratchet.peer.trust;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.function.Predicate;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.params.AsymmetricKeyParameter;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.crypto.util.PublicKeyFactory;

/**
 * The cluster secret on its way to a server that a revert has left with a former one. It is sealed
 * twice with HPKE (RFC 9180), so opening it takes both that server's own key and the former secret.
 * Both seals show which server's key made them.
 */
public final class SecretParcel {
  private static final byte[] PURPOSE = "ratchet-secret/1".getBytes(US_ASCII);

  private SecretParcel() {}

  public static byte[] seal(
      Keyring secret, ServerKey sender, String receiverKey, X509Certificate former)
      throws IOException {
    try {
      byte[] inner = seal(secret.pem().getBytes(US_ASCII), sender, publicKey(former));
      return new ByteWriter()
          .text(sender.publicKey())
          .bytes(seal(inner, sender, publicKey(receiverKey)))
          .toArray();
    } catch (InvalidCipherTextException | IllegalArgumentException e) {
      throw new IOException("a server's key is unusable", e);
    }
  }

  private static byte[] seal(byte[] content, ServerKey sender, AsymmetricKeyParameter receiver)
      throws IOException, InvalidCipherTextException {
    byte[][] sealed = hpke().seal(receiver, PURPOSE, PURPOSE, content, null, null, pair(sender));
    return new ByteWriter().bytes(sealed[1]).bytes(sealed[0]).toArray();
  }

  /** The bytes may come from anyone. {@code isListed} judges the sender's public key. */
  public static Keyring open(byte[] parcel, ServerKey own, Keyring held, Predicate<String> isListed)
      throws IOException {
    Keyring next = unseal(parcel, own, held.inUse(), isListed);
    // Sealing takes only a server's key, which is in any copy of its data directory.
    boolean succeeds =
        held.secrets().contains(next.inUse())
            || Succession.against(held, next.inUse().certificate()).isPresent();
    if (next.rotating() || !succeeds) {
      throw new IOException("it has no proof that this server's secret was replaced");
    }
    return next;
  }

  private static Keyring unseal(
      byte[] parcel, ServerKey own, ClusterSecret former, Predicate<String> isListed)
      throws IOException {
    try {
      ByteReader in = new ByteReader(parcel);
      String sender = in.text();
      if (!isListed.test(sender)) {
        throw new IOException("it is not from a server that this one knows");
      }
      AsymmetricCipherKeyPair secret =
          new AsymmetricCipherKeyPair(
              publicKey(former.certificate()),
              PrivateKeyFactory.createKey(former.key().getEncoded()));
      return Keyring.parse(
          new String(open(open(in.bytes(), sender, pair(own)), sender, secret), US_ASCII));
    } catch (InvalidCipherTextException | RuntimeException e) {
      throw new IOException("it is not sealed for this server", e);
    }
  }

  private static byte[] open(byte[] sealed, String sender, AsymmetricCipherKeyPair receiver)
      throws IOException, InvalidCipherTextException {
    ByteReader in = new ByteReader(sealed);
    return hpke()
        .open(in.bytes(), receiver, PURPOSE, PURPOSE, in.bytes(), null, null, publicKey(sender));
  }

  private static HPKE hpke() {
    return new HPKE(
        HPKE.mode_auth, HPKE.kem_P256_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM128);
  }

  private static AsymmetricCipherKeyPair pair(ServerKey key) throws IOException {
    return new AsymmetricCipherKeyPair(
        publicKey(key.publicKey()),
        PrivateKeyFactory.createKey(Base64.getDecoder().decode(key.privateKey())));
  }

  private static AsymmetricKeyParameter publicKey(String base64) throws IOException {
    return PublicKeyFactory.createKey(Base64.getDecoder().decode(base64));
  }

  private static AsymmetricKeyParameter publicKey(X509Certificate certificate) throws IOException {
    return PublicKeyFactory.createKey(certificate.getPublicKey().getEncoded());
  }
}
