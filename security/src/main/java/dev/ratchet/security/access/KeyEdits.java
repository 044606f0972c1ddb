package dev.ratchet.security.access;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.SentKeys.Unpaired;
import dev.ratchet.security.signin.ServiceKeys;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ValueList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps an account's {@link ServiceKeys} with its newest password, through one client's modify. */
final class KeyEdits {
  private static final Unpaired AWAITING_ALL = new Unpaired(Map.of(), Set.copyOf(ServiceKeys.ALL));

  private final Caller caller;
  private volatile ServiceKeys derived = ServiceKeys.NONE;

  /** As the first try of the write found it, so that a second try pairs nothing anew. */
  private volatile @Nullable Unpaired before;

  KeyEdits(Caller caller) {
    this.caller = caller;
  }

  void keep(ServiceKeys keys) {
    derived = keys;
  }

  /** For a modify that writes no password. */
  void noteKeys(Entry account, List<Mod> mods, long now) {
    Map<String, List<byte[]>> keys = keysIn(mods);
    if (!keys.isEmpty()) {
      caller.sentKeys().put(account.id(), before(account, now).with(keys), now);
    }
  }

  /** What a modify of the passwords has to write beside them. */
  List<Mod> beside(PasswordEffect effect, ServiceKeys.Written write, PasswordBookkeeping records) {
    Entry account = Objects.requireNonNull(write.current());
    if (effect.keepsNewest(account)) {
      return ServiceKeys.restated(write);
    }
    boolean sets = !effect.fresh().isEmpty();
    Map<String, List<byte[]>> ahead = sets ? before(account, records.sentAt()).ahead() : Map.of();
    boolean awaitsKeys =
        sets && derived.ntHash().isEmpty() && ahead.isEmpty() && keysIn(write.given()).isEmpty();
    caller.sentKeys().put(account.id(), awaitsKeys ? AWAITING_ALL : Unpaired.NONE, records.now());
    return derived.mods(
        write,
        records.now(),
        name -> ahead.get(name) instanceof List<byte[]> keys && holdsOnly(account, name, keys));
  }

  private Unpaired before(Entry account, long millis) {
    Unpaired known = before;
    if (known == null) {
      known = caller.sentKeys().of(account.id(), millis);
      before = known;
    }
    return known;
  }

  /** Someone else may have replaced the key since, or its write may have failed. */
  private static boolean holdsOnly(Entry account, String name, List<byte[]> keys) {
    Attr attr = account.schema().attr(name);
    return account.values(attr).stream().allMatch(key -> ValueList.indexOf(attr, keys, key) >= 0);
  }

  /** The keys that the modify gives, by attribute. */
  private static Map<String, List<byte[]>> keysIn(List<Mod> mods) {
    Map<String, List<byte[]>> keys = new HashMap<>();
    for (Mod mod : mods) {
      for (String name : ServiceKeys.ALL) {
        if (name.equalsIgnoreCase(mod.attr().name())
            && mod.kind() != Mod.Kind.DELETE
            && !mod.values().isEmpty()) {
          keys.put(name, mod.values());
        }
      }
    }
    return keys;
  }
}
