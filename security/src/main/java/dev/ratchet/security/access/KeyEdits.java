package dev.ratchet.security.access;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.Attr;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.SentKeys.Unpaired;
import dev.ratchet.security.signin.ServiceKeys;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps an account's {@link ServiceKeys} with its newest password, through one client's modify. */
final class KeyEdits {
  private static final Unpaired AWAITING_ALL = new Unpaired(Set.of(), Set.copyOf(ServiceKeys.ALL));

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
    Set<String> keys = keysIn(mods);
    if (!keys.isEmpty()) {
      caller.sentKeys().put(account.id(), before(account, now).with(keys), now);
    }
  }

  /** What a modify of the passwords has to write beside them. */
  List<Mod> beside(PasswordEffect effect, ServiceKeys.Written write, PasswordBookkeeping records)
      throws Refusal {
    Entry account = Objects.requireNonNull(write.current());
    if (effect.keepsNewest(account)) {
      return ServiceKeys.restated(write);
    }
    boolean hashed = !effect.fresh().isEmpty() && derived.ntHash().isEmpty();
    if (hashed) {
      // Keeping such a key may keep the old password working, and removing it may lose the new.
      for (String key : before(account, records.sentAt()).ahead()) {
        Attr attr = account.schema().attr(key);
        if (account.has(attr) && !Lists.any(write.given(), mod -> mod.attr().equals(attr))) {
          throw Refusal.of(
              ResultCode.UNWILLING_TO_PERFORM,
              "the %s that you have just written may be the old password's; replace or delete it in this request too"
                  .formatted(key));
        }
      }
    }
    boolean awaitsKeys = hashed && keysIn(write.given()).isEmpty();
    caller.sentKeys().put(account.id(), awaitsKeys ? AWAITING_ALL : Unpaired.NONE, records.now());
    return derived.mods(write, records.now(), _ -> false);
  }

  private Unpaired before(Entry account, long millis) {
    Unpaired known = before;
    if (known == null) {
      known = caller.sentKeys().of(account.id(), millis);
      before = known;
    }
    return known;
  }

  /** The attributes to which the modify gives keys. */
  private static Set<String> keysIn(List<Mod> mods) {
    Set<String> keys = new HashSet<>();
    for (Mod mod : mods) {
      for (String name : ServiceKeys.ALL) {
        if (name.equalsIgnoreCase(mod.attr().name())
            && mod.kind() != Mod.Kind.DELETE
            && !mod.values().isEmpty()) {
          keys.add(name);
        }
      }
    }
    return keys;
  }
}
