package dev.ratchet.cli.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.archive.folder.Encryption.Content;
import dev.ratchet.transfer.backup.BackupFile;
import java.io.BufferedInputStream;
import java.io.Console;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bouncycastle.bcpg.KeyIdentifier;
import org.bouncycastle.bcpg.PublicKeyPacket;
import org.bouncycastle.bcpg.SignatureSubpacketTags;
import org.bouncycastle.bcpg.SymmetricKeyAlgorithmTags;
import org.bouncycastle.openpgp.PGPEncryptedData;
import org.bouncycastle.openpgp.PGPEncryptedDataGenerator;
import org.bouncycastle.openpgp.PGPEncryptedDataList;
import org.bouncycastle.openpgp.PGPException;
import org.bouncycastle.openpgp.PGPLiteralData;
import org.bouncycastle.openpgp.PGPLiteralDataGenerator;
import org.bouncycastle.openpgp.PGPPrivateKey;
import org.bouncycastle.openpgp.PGPPublicKey;
import org.bouncycastle.openpgp.PGPPublicKeyEncryptedData;
import org.bouncycastle.openpgp.PGPSessionKey;
import org.bouncycastle.openpgp.PGPSessionKeyEncryptedData;
import org.bouncycastle.openpgp.api.OpenPGPCertificate;
import org.bouncycastle.openpgp.api.OpenPGPKey;
import org.bouncycastle.openpgp.api.OpenPGPKeyReader;
import org.bouncycastle.openpgp.api.SignatureParameters;
import org.bouncycastle.openpgp.api.bc.BcOpenPGPApi;
import org.bouncycastle.openpgp.bc.BcPGPObjectFactory;
import org.bouncycastle.openpgp.operator.PGPKeyPairGenerator;
import org.bouncycastle.openpgp.operator.bc.BcPublicKeyDataDecryptorFactory;
import org.bouncycastle.openpgp.operator.bc.BcPublicKeyKeyEncryptionMethodGenerator;
import org.bouncycastle.openpgp.operator.jcajce.JcePGPDataEncryptorBuilder;
import org.bouncycastle.openpgp.operator.jcajce.JceSessionKeyDataDecryptorFactoryBuilder;

/**
 * Encrypts backups as OpenPGP messages of the kind that every GnuPG reads: AES-256, with an
 * integrity check. The JDK's cipher does the bulk, since it uses the processor's AES instructions.
 */
final class OpenPgp {
  private static final int PACKET_BYTES = 1 << 18;
  private static final String ARMOUR = "-----BEGIN PGP ";

  /** The library's keys expire after five years, and the nightly backups would stop then. */
  private static final SignatureParameters.Callback NEVER_EXPIRING =
      SignatureParameters.Callback.Util.modifyHashedSubpackets(packets -> {
        packets.removePacketsOfType(SignatureSubpacketTags.KEY_EXPIRE_TIME);
        return packets;
      });

  private OpenPgp() {}

  static OpenPGPKey newKey() throws IOException {
    try {
      return new BcOpenPGPApi()
          .generateKey(PublicKeyPacket.VERSION_4)
          .withPrimaryKey(PGPKeyPairGenerator::generateLegacyEd25519KeyPair, NEVER_EXPIRING)
          .addUserId("Ratchet backups")
          .addEncryptionSubkey(PGPKeyPairGenerator::generateLegacyX25519KeyPair)
          .build();
    } catch (PGPException e) {
      throw new IOException("cannot make a key: " + e.getMessage(), e);
    }
  }

  /** Whether it begins with a public key's session key packet, in the new or the old framing. */
  static boolean isMessage(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      int first = in.read();
      return first == 0xC1 || (first & 0xFC) == 0x84;
    }
  }

  /** The keys of these files that may encrypt today. */
  static List<PGPPublicKey> recipients(List<Path> publicKeys) throws IOException {
    List<PGPPublicKey> all = new ArrayList<>();
    for (Path file : publicKeys) {
      for (OpenPGPCertificate holder : read(file)) {
        if (!all.addAll(
            holder.getEncryptionKeys().stream().map(key -> key.getPGPPublicKey()).toList())) {
          throw new IOException(
              "the key " + holder.getKeyIdentifier() + " in " + file + " may not encrypt today");
        }
      }
    }
    return all;
  }

  /** The content as a message that the secret key for any of these public ones opens. */
  static Content encrypted(Content content, List<PGPPublicKey> recipients) {
    var generator =
        new PGPEncryptedDataGenerator(
            new JcePGPDataEncryptorBuilder(SymmetricKeyAlgorithmTags.AES_256)
                .setWithIntegrityPacket(true));
    recipients.forEach(
        key -> generator.addMethod(new BcPublicKeyKeyEncryptionMethodGenerator(key)));
    return out -> {
      // Nothing is closed after a failure, since that would make a part look whole.
      try {
        OutputStream message = generator.open(out, new byte[PACKET_BYTES]);
        OutputStream literal =
            new PGPLiteralDataGenerator()
                .open(
                    message, PGPLiteralData.BINARY, "", PGPLiteralData.NOW, new byte[PACKET_BYTES]);
        content.writeTo(literal);
        literal.close();
        message.close();
      } catch (PGPException e) {
        throw new IOException("cannot encrypt: " + e.getMessage(), e);
      }
    };
  }

  /** The keys of one file. It asks for each one's passphrase once. */
  static final class SecretKeys {
    private final Path secretKey;
    private final List<OpenPGPKey> keys;
    private final Map<KeyIdentifier, PGPPrivateKey> unlocked = new HashMap<>();

    SecretKeys(Path secretKey) throws IOException {
      this.secretKey = secretKey;
      keys =
          read(secretKey).stream()
              .filter(OpenPGPKey.class::isInstance)
              .map(OpenPGPKey.class::cast)
              .toList();
      if (keys.isEmpty()) {
        throw new IOException(secretKey + " is a public key; give the secret one");
      }
    }

    /** What it has written must not be used if it throws. Messages name {@code file}. */
    void decrypt(InputStream in, Path file, OutputStream out) throws IOException {
      try {
        if (!(new BcPGPObjectFactory(in).nextObject() instanceof PGPEncryptedDataList message)) {
          throw new PGPException("it has no encrypted data");
        }
        PGPSessionKey session =
            sessionKey(message)
                .orElseThrow(
                    () -> new IOException(file + " is encrypted to another key than " + secretKey));
        PGPSessionKeyEncryptedData data = message.extractSessionKeyEncryptedData();
        if (!(new BcPGPObjectFactory(
                    data.getDataStream(
                        new JceSessionKeyDataDecryptorFactoryBuilder().build(session)))
                .nextObject()
            instanceof PGPLiteralData literal)) {
          throw new PGPException("it holds no plain file");
        }
        BackupFile.copy(literal.getInputStream(), out);
        if (!data.isIntegrityProtected() || !data.verify()) {
          throw new PGPException("its integrity check fails");
        }
      } catch (PGPException | EOFException e) {
        throw new IOException(file + " is damaged or cut short: " + e.getMessage(), e);
      }
    }

    private Optional<PGPSessionKey> sessionKey(PGPEncryptedDataList message)
        throws PGPException, IOException {
      for (PGPEncryptedData each : message) {
        for (OpenPGPKey key : keys) {
          if (each instanceof PGPPublicKeyEncryptedData wrapped
              && key.getSecretKey(wrapped.getKeyIdentifier())
                  instanceof OpenPGPKey.OpenPGPSecretKey secret) {
            if (!unlocked.containsKey(secret.getKeyIdentifier())) {
              unlocked.put(secret.getKeyIdentifier(), unlock(secret).getKeyPair().getPrivateKey());
            }
            return Optional.of(
                wrapped.getSessionKey(
                    new BcPublicKeyDataDecryptorFactory(unlocked.get(secret.getKeyIdentifier()))));
          }
        }
      }
      return Optional.empty();
    }

    void decrypt(Path file, OutputStream out) throws IOException {
      try (InputStream in = new BufferedInputStream(Files.newInputStream(file), PACKET_BYTES)) {
        decrypt(in, file, out);
      }
    }
  }

  @SuppressWarnings("SystemConsoleNull") // Since Java 25 it is null again without a terminal.
  private static OpenPGPKey.OpenPGPPrivateKey unlock(OpenPGPKey.OpenPGPSecretKey secret)
      throws IOException {
    Console terminal = secret.isLocked() ? System.console() : null;
    try {
      return terminal == null
          ? secret.unlock()
          : secret.unlock(terminal.readPassword("The key's passphrase: "));
    } catch (PGPException e) {
      throw new IOException("the key needs its passphrase, typed at a terminal", e);
    }
  }

  /**
   * Every key of the file (RFC 9580, 10.1.5). The library stops in silence after one armoured
   * block, so it is given one at a time.
   */
  private static List<OpenPGPCertificate> read(Path file) throws IOException {
    String text = Files.readString(file, ISO_8859_1);
    if (text.contains(ARMOUR) && text.chars().anyMatch(c -> c < '\t')) {
      throw new IOException(file + " mixes binary and armoured keys; give each kind its own file");
    }
    List<OpenPGPCertificate> keys = new ArrayList<>();
    try {
      for (String block :
          text.substring(Math.max(0, text.indexOf(ARMOUR))).split("(?=" + ARMOUR + ")", -1)) {
        if (!keys.addAll(
            new OpenPGPKeyReader().parseKeysOrCertificates(block.getBytes(ISO_8859_1)))) {
          throw new EOFException();
        }
      }
      return keys;
    } catch (IOException e) {
      throw new IOException(
          file + " is not an OpenPGP key, or is cut short; 'ratchet backup-key' makes one", e);
    }
  }
}
