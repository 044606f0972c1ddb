package dev.ratchet.security.signin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.unboundid.util.StaticUtils;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An account's pwdHistory. A password enters it when it is set, and values are only added and
 * deleted one by one. So when servers set passwords at the same time, the history has them all, the
 * losing ones too, in every order of arrival.
 *
 * @param length how many passwords before the current one it keeps
 * @param nowMillis the time of the write
 */
public record PasswordHistory(int length, long nowMillis) {
  private static final String OCTET_STRING = "1.3.6.1.4.1.1466.115.121.1.40";

  /** TIME#SYNTAX#LENGTH#HASH, as in draft-behera-ldap-password-policy. */
  private record Item(long millis, String hash, String text) {
    static Item of(long millis, String hash) {
      return new Item(
          millis,
          hash,
          String.join(
              "#",
              StaticUtils.encodeGeneralizedTime(millis),
              OCTET_STRING,
              "" + hash.length(),
              hash));
    }

    static Item parse(byte[] value) {
      String text = new String(value, ISO_8859_1);
      String[] fields = text.split("#", 4);
      return new Item(Times.millis(bytes(fields[0]), 0), fields[fields.length - 1], text);
    }
  }

  /** The stored values that a new password must not match: the current ones, and those kept. */
  public List<byte[]> used(Entry account) {
    return Stream.concat(
            texts(Account.passwords(account)), kept(newestFirst(account)).stream().map(Item::hash))
        .distinct()
        .map(PasswordHistory::bytes)
        .toList();
  }

  /** What a write that sets these hashes does to the history. */
  public List<Mod> after(Entry account, List<byte[]> hashes) {
    if (length == 0 && account.values(Types.PWD_HISTORY.attr()).isEmpty()) {
      return List.of();
    }
    List<Item> before = newestFirst(account);
    List<Item> all = new ArrayList<>(before);
    for (String hash : texts(Account.passwords(account)).toList()) {
      if (all.stream().noneMatch(item -> item.hash.equals(hash))) {
        prepend(all, hash);
      }
    }
    for (String hash : texts(hashes).toList()) {
      all.removeIf(item -> item.hash.equals(hash));
      prepend(all, hash);
    }
    return difference(before, kept(all));
  }

  /** What keeps a password in its place when it is stored under another hash. */
  public static List<Mod> rehashed(Entry account, byte[] old, byte[] next) {
    List<Item> before = newestFirst(account);
    String from = new String(old, ISO_8859_1);
    String to = new String(next, ISO_8859_1);
    return difference(
        before,
        before.stream()
            .map(item -> item.hash.equals(from) ? Item.of(item.millis, to) : item)
            .toList());
  }

  private static List<Mod> difference(List<Item> before, List<Item> after) {
    return Stream.of(
            difference(Mod.Kind.DELETE, before, after), difference(Mod.Kind.ADD, after, before))
        .filter(mod -> !mod.values().isEmpty())
        .toList();
  }

  /** Two servers may both have recorded one password, which counts once. */
  private List<Item> kept(List<Item> newestFirst) {
    Set<String> seen = new HashSet<>();
    return newestFirst.stream()
        .filter(item -> seen.add(item.hash))
        .limit(length > 0 ? length + 1 : 0)
        .toList();
  }

  /** It is the newest even if another server's clock is ahead. */
  private void prepend(List<Item> items, String hash) {
    items.addFirst(
        Item.of(
            items.isEmpty() ? nowMillis : Math.max(nowMillis, items.getFirst().millis + 1), hash));
  }

  private static Mod difference(Mod.Kind kind, List<Item> items, List<Item> without) {
    return new Mod(
        kind,
        Types.PWD_HISTORY.attr(),
        items.stream()
            .filter(item -> !without.contains(item))
            .map(item -> bytes(item.text))
            .toList());
  }

  private static List<Item> newestFirst(Entry account) {
    return account.values(Types.PWD_HISTORY.attr()).stream()
        .map(Item::parse)
        .sorted(Comparator.comparingLong(Item::millis).thenComparing(Item::text).reversed())
        .toList();
  }

  private static Stream<String> texts(List<byte[]> values) {
    return values.stream().map(value -> new String(value, ISO_8859_1));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
