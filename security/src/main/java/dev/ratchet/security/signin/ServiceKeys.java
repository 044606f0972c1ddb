package dev.ratchet.security.signin;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Times;
import dev.ratchet.security.hashing.HashTurn;
import dev.ratchet.security.hashing.PasswordPool;
import dev.ratchet.security.password.KerberosRealm;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.GeneralSetting;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kerby.kerberos.kerb.crypto.util.Md4;
import org.jspecify.annotations.Nullable;

/**
 * The NT hash and the Kerberos keys of a new password. They are written in the password's own
 * change, so that of two concurrent resets the same one decides all three.
 *
 * @param ntHash none if the password came as a hash
 * @param kerberosKeys none then too, or if the account has no principal in the realm
 */
public record ServiceKeys(List<byte[]> ntHash, List<byte[]> kerberosKeys) {
  public static final ServiceKeys NONE = new ServiceKeys(List.of(), List.of());

  static final String PRINCIPAL_KEY = "krbPrincipalKey";

  private static final String NT_HASH = "sambaNTPassword";
  private static final String IPA_NT_HASH = "ipaNTHash";
  private static final String LM_HASH = "sambaLMPassword";

  /** The attributes that every write of passwords writes too. */
  public static final List<String> ALL = List.of(NT_HASH, IPA_NT_HASH, LM_HASH, PRINCIPAL_KEY);

  public static CompletableFuture<ServiceKeys> derive(
      byte[] password, Written account, PasswordPool pool, HashTurn turn) {
    byte[] digest = new Md4().digest(new String(password, UTF_8).getBytes(UTF_16LE));
    List<byte[]> ntHash = List.of(digest);
    if (account.realm() instanceof KerberosRealm realm
        && account.principalIn(realm) instanceof String principal) {
      List<byte[]> earlier = account.held(PRINCIPAL_KEY);
      return pool.inTurn(
          turn, () -> new ServiceKeys(ntHash, List.of(realm.keys(principal, password, earlier))));
    }
    return completedFuture(new ServiceKeys(ntHash, List.of()));
  }

  /**
   * Replaces each key that the account has or should have. One that cannot be made is removed. So
   * is one that it lacks, which a reset on another server may be giving it.
   *
   * @param belongs whether the key that an attribute holds is known to be of the newest password
   */
  public List<Mod> mods(Written account, long now, Predicate<String> belongs) {
    Map<String, List<byte[]>> keys = new LinkedHashMap<>();
    HexFormat hex = HexFormat.of().withUpperCase();
    keys.put(
        NT_HASH,
        account.configuration.policy(account.current).keepsNtHash()
                || !account.held(NT_HASH).isEmpty()
            ? ntHash.stream().map(hash -> hex.formatHex(hash).getBytes(UTF_8)).toList()
            : List.of());
    keys.put(IPA_NT_HASH, account.held(IPA_NT_HASH).isEmpty() ? List.of() : ntHash);
    keys.put(LM_HASH, List.of());
    keys.put(PRINCIPAL_KEY, kerberosKeys);
    List<Mod> mods = new ArrayList<>();
    if (account.realm() instanceof KerberosRealm realm && account.principalIn(realm) != null) {
      account.replace("krbLastPwdChange", List.of(Times.text(now).getBytes(UTF_8)), mods);
      account.replaceIfHeld("krbPasswordExpiration", List.of(), mods);
    }
    keys.forEach((attribute, values) -> {
      boolean made = !(attribute.equals(PRINCIPAL_KEY) ? kerberosKeys : ntHash).isEmpty();
      if (!made && belongs.test(attribute)) {
        account.replace(attribute, account.held(attribute), mods);
      } else if (account.current != null || !values.isEmpty()) {
        account.replace(attribute, values, mods);
      }
    });
    return mods;
  }

  /**
   * For a write that keeps the newest password. It may beat a reset on another server, whose keys
   * must then go too.
   */
  public static List<Mod> restated(Written account) {
    List<Mod> mods = new ArrayList<>();
    ALL.forEach(attribute -> account.replace(attribute, account.held(attribute), mods));
    return mods;
  }

  /** Whether it is one of {@link #ALL}. */
  public static boolean follows(AttributeType type) {
    for (String attribute : ALL) {
      if (attribute.equalsIgnoreCase(type.name())) {
        return true;
      }
    }
    return false;
  }

  /**
   * An account, and what a client writes to it.
   *
   * @param current null for an add
   */
  public record Written(
      @Nullable Entry current, List<Mod> given, Schema schema, Configuration configuration) {
    List<byte[]> held(String attribute) {
      return current == null ? List.of() : current.values(schema.attr(attribute));
    }

    @Nullable KerberosRealm realm() {
      List<byte[]> stash = configuration.values(GeneralSetting.KERBEROS_STASH);
      return stash.isEmpty() ? null : KerberosRealm.ofStash(stash.getFirst());
    }

    @Nullable String principalIn(KerberosRealm realm) {
      for (String attribute : List.of("krbCanonicalName", "krbPrincipalName")) {
        List<byte[]> names = new ArrayList<>();
        given.stream()
            .filter(
                mod -> mod.attr().equals(schema.attr(attribute)) && mod.kind() != Mod.Kind.DELETE)
            .forEach(mod -> names.addAll(mod.values()));
        names.addAll(held(attribute));
        for (byte[] name : names) {
          if (realm.has(new String(name, UTF_8))) {
            return new String(name, UTF_8);
          }
        }
      }
      return null;
    }

    /** What the client sets itself is left alone. */
    void replace(String attribute, List<byte[]> values, List<Mod> mods) {
      Attr attr = schema.attr(attribute);
      if (attr.type().known() && !Lists.any(given, mod -> mod.attr().equals(attr))) {
        mods.add(new Mod(Mod.Kind.REPLACE, attr, values));
      }
    }

    void replaceIfHeld(String attribute, List<byte[]> values, List<Mod> mods) {
      if (!held(attribute).isEmpty()) {
        replace(attribute, values, mods);
      }
    }
  }
}
