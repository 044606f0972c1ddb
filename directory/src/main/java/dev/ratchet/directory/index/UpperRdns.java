package dev.ratchet.directory.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A value that holds a DN as text is also indexed under the RDNs above its first, each after a
 * comma. It may name no entry, and then only these let the rename of a childless entry find it.
 */
public final class UpperRdns {
  /** Nearly every DN has such RDNs, so they get no keys. Their renames date all values. */
  private static final List<String> UNITS = List.of("ou=", "dc=", "o=", "c=", "l=");

  /** A value with more such RDNs is also indexed as {@link #tooDeep}. */
  private static final int MAX_KEYS = 8;

  private static final byte[] COMMA = {','};

  private UpperRdns() {}

  public static boolean isUnit(String normalizedRdn) {
    return UNITS.stream().anyMatch(normalizedRdn::startsWith);
  }

  /** What the values below an RDN are indexed as. */
  public static byte[] below(byte[] normalizedRdn) {
    return Keys.join(COMMA, normalizedRdn);
  }

  /** What the values are indexed as that any rename may move, as they lack a key for some RDN. */
  public static byte[] tooDeep() {
    return below(COMMA);
  }

  /** Those of a value in its normal form, where every comma is a separator. */
  private static List<byte[]> of(byte[] normalized) {
    List<byte[]> above = new ArrayList<>(0);
    int start = nextComma(normalized, 0);
    while (above.size() <= MAX_KEYS && start < normalized.length) {
      int end = nextComma(normalized, start + 1);
      String rdn = new String(normalized, start + 1, end - start - 1, ISO_8859_1);
      if (rdn.contains("=") && !isUnit(rdn) && !rdn.startsWith(EntryId.RDN_TYPE)) {
        above.add(above.size() < MAX_KEYS ? Arrays.copyOfRange(normalized, start, end) : tooDeep());
      }
      start = end;
    }
    return above;
  }

  private static int nextComma(byte[] normalized, int from) {
    int at = from;
    while (at < normalized.length && normalized[at] != ',') {
      at++;
    }
    return at;
  }

  /** The keys for an attribute's value. */
  public static void keys(Index index, byte[] normalized, long id, Consumer<byte[]> keys) {
    of(normalized).forEach(above -> keys.accept(Keys.posting(index.number(), above, id)));
  }

  /** The keys for a member. They outlast it, since the group may have others below those names. */
  public static void keys(MemberKind kind, byte[] normalized, long group, Consumer<byte[]> keys) {
    if (kind.namesEntries()) {
      of(normalized)
          .forEach(above -> keys.accept(Keys.posting(Keys.memberNameTerm(kind, above), group)));
    }
  }

  /** An older store gets the keys in the pass that builds its index of the rules' scopes. */
  public static boolean complete(Catalog catalog) {
    return catalog.ready(Types.RULE_SCOPE, false) != null;
  }
}
