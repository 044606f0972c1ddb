package dev.ratchet.peer.trust;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.function.Predicate;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.params.AsymmetricKeyParameter;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.crypto.util.PublicKeyFactory;

/**
 * The cluster secret on its way to a server that a revert or an absence has left with a former one.
 * It is sealed twice with HPKE (RFC 9180), so opening it takes both that server's own key and the
 * former secret. It is signed with that secret's watchword, which an {@link Entitlement} carries.
 */
public final class SecretParcel {
  private static final byte[] PURPOSE = "ratchet-secret/1".getBytes(US_ASCII);
  private static final String UNUSABLE_KEY = "a server's key is unusable";
  private static final String NOT_OURS = "the secret is not sealed for this server";

  private SecretParcel() {}

  public static byte[] seal(
      Keyring secret, ServerKey sender, String receiverKey, X509Certificate former)
      throws IOException {
    try {
      byte[] inner = seal(secret.pem().getBytes(US_ASCII), sender, publicKey(former));
      byte[] outer = seal(inner, sender, publicKey(receiverKey));
      ByteWriter out = new ByteWriter().text(sender.publicKey()).bytes(outer);
      Entitlement.watchwordOf(former, secret.inUse())
          .ifPresent(watchword -> out.bytes(ClusterSecret.sign(watchword, outer)));
      return out.toArray();
    } catch (InvalidCipherTextException | IllegalArgumentException e) {
      throw new IOException(UNUSABLE_KEY, e);
    }
  }

  private static byte[] seal(byte[] content, ServerKey sender, AsymmetricKeyParameter receiver)
      throws IOException, InvalidCipherTextException {
    byte[][] sealed = hpke().seal(receiver, PURPOSE, PURPOSE, content, null, null, pair(sender));
    return new ByteWriter().bytes(sealed[1]).bytes(sealed[0]).toArray();
  }

  /**
   * The bytes may come from anyone. 0.6.0 knows no watchwords, so {@code needsNoWatchword} judges
   * the public key of a sender who gives none.
   */
  public static Keyring open(
      byte[] parcel, List<ServerKey> own, Keyring held, Predicate<String> needsNoWatchword)
      throws IOException {
    try {
      ByteReader in = new ByteReader(parcel);
      String sender = in.text();
      byte[] outer = in.bytes();
      boolean signed = in.hasMore();
      if (!signed && !needsNoWatchword.test(sender)) {
        throw new IOException("it is not from a server that this one knows");
      }
      ClusterSecret former = signed ? signer(outer, in.bytes(), held) : held.inUse();
      AsymmetricCipherKeyPair secret =
          new AsymmetricCipherKeyPair(
              publicKey(former.certificate()),
              PrivateKeyFactory.createKey(former.key().getEncoded()));
      Keyring next =
          Keyring.parse(new String(open(open(outer, sender, own), sender, secret), US_ASCII));
      // Sealing takes only a server's key, which is in any copy of its data directory.
      boolean succeeds =
          signed
              || held.secrets().contains(next.inUse())
              || Succession.against(held, next.inUse().certificate()).isPresent();
      if (next.rotating() || !succeeds) {
        throw new IOException("it has no proof that this server's secret was replaced");
      }
      return next;
    } catch (InvalidCipherTextException | RuntimeException e) {
      throw new IOException(NOT_OURS, e);
    }
  }

  private static ClusterSecret signer(byte[] content, byte[] signature, Keyring held)
      throws IOException {
    return held.secrets().stream()
        .filter(secret ->
            MessageDigest.isEqual(
                signature, ClusterSecret.sign(Entitlement.watchwordOf(secret), content)))
        .findFirst()
        .orElseThrow(() -> new IOException("its sender lacks the watchword of this secret"));
  }

  /** A step of a rotation, sealed once. The admin port has already judged its sender. */
  public static String sealStep(Keyring step, String receiverKey) throws IOException {
    try {
      ServerKey sender = ServerKey.generate();
      byte[] sealed = seal(step.pem().getBytes(US_ASCII), sender, publicKey(receiverKey));
      return Base64.getEncoder()
          .encodeToString(new ByteWriter().text(sender.publicKey()).bytes(sealed).toArray());
    } catch (InvalidCipherTextException | IllegalArgumentException e) {
      throw new IOException(UNUSABLE_KEY, e);
    }
  }

  public static Keyring openStep(String sealed, List<ServerKey> own) throws IOException {
    ByteReader in = new ByteReader(Base64.getDecoder().decode(sealed));
    String sender = in.text();
    return Keyring.parse(new String(open(in.bytes(), sender, own), US_ASCII));
  }

  private static byte[] open(byte[] sealed, String sender, List<ServerKey> own) throws IOException {
    IOException failure = new IOException(NOT_OURS);
    for (ServerKey key : own) {
      try {
        return open(sealed, sender, pair(key));
      } catch (InvalidCipherTextException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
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
