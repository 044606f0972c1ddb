package dev.ratchet.security.policy;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The revocation lists of all certificate rules. An authority may have several rules, and what one
 * of them revokes no other may admit. The lists are read when the first certificate asks, so no
 * other sign-in waits for them.
 */
public final class Revocations {
  static final Attr ATTR = Schema.standard().attr("ratchetRevocationList");
  static final int MAX_BYTES = 64 << 20;

  private static final System.Logger LOG = System.getLogger(Revocations.class.getName());

  private final Directory directory;
  private final Map<Long, Integer> bytesByRule = new HashMap<>();
  private @Nullable Map<Long, List<RevocationList>> listsByRule;

  Revocations(Directory directory) {
    this.directory = directory;
  }

  /** Before any other use. Gives the entry without its lists, which may be large. */
  Entry take(Entry rule) {
    if (!(rule.storedAttribute(ATTR) instanceof Attribute lists)) {
      return rule;
    }
    bytesByRule.put(rule.id(), lists.berLength());
    return rule.without(attribute -> attribute.name().equals(ATTR.name()));
  }

  /** Refuses a write that makes the lists grow past their limit. The rule is null for an add. */
  public void requireRoom(@Nullable Entry rule, List<Mod> mods) throws Refusal {
    if (!Lists.any(mods, mod -> mod.attr().equals(ATTR))) {
      return;
    }
    long before = rule == null ? 0 : bytesByRule.getOrDefault(rule.id(), 0);
    long growth =
        ModifiedValues.after(rule, ATTR, mods).stream().mapToLong(list -> list.length).sum()
            - before;
    if (growth > 0
        && growth + bytesByRule.values().stream().mapToLong(bytes -> bytes).sum() > MAX_BYTES) {
      throw Refusal.of(
          ResultCode.ADMIN_LIMIT_EXCEEDED,
          "all rules together hold at most %d MiB of revocation lists".formatted(MAX_BYTES >> 20));
    }
  }

  boolean revokes(X509Certificate certificate) {
    return RevocationList.revoke(
        lists().values().stream().flatMap(List::stream).toList(), certificate);
  }

  /** An earlier release or an import may have stored a list that a write could not. */
  boolean areWholeIn(long rule) {
    return !bytesByRule.containsKey(rule)
        || (lists().get(rule) instanceof List<RevocationList> own
            && own.stream().allMatch(RevocationList::isWhole));
  }

  private synchronized Map<Long, List<RevocationList>> lists() {
    if (listsByRule == null) {
      Map<Long, List<RevocationList>> read = new HashMap<>();
      for (long id : bytesByRule.keySet()) {
        if (directory.get(id) instanceof Entry rule) {
          List<RevocationList> own = rule.values(ATTR).stream().map(RevocationList::of).toList();
          read.put(id, own);
          if (!own.stream().allMatch(RevocationList::isWhole)) {
            LOG.log(
                System.Logger.Level.WARNING,
                "{0} signs nobody in: its revocation list is cut short or malformed; write it again",
                rule);
          }
        }
      }
      listsByRule = read;
    }
    return listsByRule;
  }
}
