package dev.ratchet.security.signin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.SignInTerms;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * What makes an account's one-time codes (RFC 6238), in the attributes of OpenLDAP's otp overlay.
 *
 * @param entry the one with the secret, which may be the account's own or serve several accounts
 * @param drift by how many steps OpenLDAP has found the device's clock to be ahead
 */
record Token(
    Entry entry, byte[] secret, String algorithm, int digits, long periodMillis, long drift) {
  static final String DRIFT = "oathTOTPTimeStepDrift";
  private static final Map<String, String> ALGORITHMS =
      Map.of(
          "1.2.840.113549.2.7",
          "HmacSHA1",
          "1.2.840.113549.2.8",
          "HmacSHA224",
          "1.2.840.113549.2.9",
          "HmacSHA256",
          "1.2.840.113549.2.10",
          "HmacSHA384",
          "1.2.840.113549.2.11",
          "HmacSHA512");

  /** Null if the account has none that can be used. */
  static @Nullable Token of(Entry account, Directory directory) {
    Entry token = holder(account, directory);
    Entry params = token == null ? null : named(token, SignInTerms.TOKEN_PARAMETERS, directory);
    String digits = text(params, "oathOTPLength", "6");
    String period = text(params, "oathTOTPTimeStepPeriod", "30");
    String drift = token == null || hasVoidDrift(token) ? "0" : text(token, DRIFT, "0");
    return token != null
            && token.first(token.schema().attr("oathSecret")) instanceof byte[] secret
            && secret.length > 0
            && ALGORITHMS.get(text(params, "oathHMACAlgorithm", "1.2.840.113549.2.7"))
                instanceof String algorithm
            && digits.matches("[6-8]")
            && period.matches("[1-9][0-9]{0,3}")
            && drift.matches("-?[0-9]{1,6}")
        ? new Token(
            token.detached(),
            secret,
            algorithm,
            Integer.parseInt(digits),
            Long.parseLong(period) * 1000,
            Long.parseLong(drift))
        : null;
  }

  /** A drift that is older than the secret is that of another device. */
  static boolean hasVoidDrift(Entry token) {
    return token.version(DRIFT) < token.version("oathSecret");
  }

  static boolean isMissing(Entry account, Configuration configuration) {
    Directory directory = configuration.directory();
    return of(account, directory) == null
        && !(holder(account, directory) instanceof Entry token
            && configuration.hasBlanked(token, "oathSecret"));
  }

  /** The entry that should have the secret. */
  private static @Nullable Entry holder(Entry account, Directory directory) {
    return SignInTerms.hasToken(account) ? named(account, SignInTerms.TOKEN, directory) : account;
  }

  /** The step whose code ends what was typed, or -1. A device's clock may be one step off. */
  long stepOf(byte[] typed, long now) {
    byte[] given = Arrays.copyOfRange(typed, Math.max(0, typed.length - digits), typed.length);
    long found = -1;
    long expected = now / periodMillis + drift;
    for (long step = expected - 1; step <= expected + 1; step++) {
      found = MessageDigest.isEqual(given, code(step)) && typed.length > digits ? step : found;
    }
    return found;
  }

  private byte[] code(long step) {
    try {
      Mac mac = Mac.getInstance(algorithm);
      mac.init(new SecretKeySpec(secret, algorithm));
      byte[] hash = mac.doFinal(ByteBuffer.allocate(Long.BYTES).putLong(step).array());
      int number = ByteBuffer.wrap(hash).getInt(hash[hash.length - 1] & 0xF) & Integer.MAX_VALUE;
      String text = "0".repeat(digits) + number;
      return text.substring(text.length() - digits).getBytes(UTF_8);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static @Nullable Entry named(Entry entry, String attribute, Directory directory) {
    return SignInTerms.named(entry, attribute) instanceof Dn dn ? directory.get(dn) : null;
  }

  private static String text(@Nullable Entry entry, String attribute, String absent) {
    return entry != null && entry.first(entry.schema().attr(attribute)) instanceof byte[] value
        ? new String(value, UTF_8)
        : absent;
  }
}
