package dev.ratchet.interop.foreign;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.load.Loader;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.ReadRule.Audience;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;

/**
 * Gathers, from any thread, what an import must keep from ordinary users, and makes rules of it.
 */
public final class ImportedReadRules {
  /**
   * What one rule hides, and from whom.
   *
   * @param attributes none for whole entries
   * @param scopes none for the whole base
   * @param readers the accounts and groups that may read
   */
  public record ReadRule(
      String name,
      String description,
      Collection<String> attributes,
      Collection<Dn> scopes,
      List<Dn> readers,
      List<Audience> audience) {
    public static Dn dn(String cn) {
      return Layout.CONFIG.child(Rdn.of("cn=" + cn));
    }

    public String freeName(Predicate<Dn> isFree) {
      return freeName(name, isFree);
    }

    public static String freeName(String name, Predicate<Dn> isFree) {
      String cn = name;
      for (int number = 2; !isFree.test(dn(cn)); number++) {
        cn = name + "-" + number;
      }
      return cn;
    }

    public Map<Attr, List<byte[]>> entry(String cn) {
      Map<Attr, List<byte[]>> entry = new LinkedHashMap<>();
      put(entry, "objectClass", List.of("top", "ratchetReadRule"));
      put(entry, "cn", List.of(cn));
      put(entry, "description", List.of(description));
      put(entry, "ratchetAttribute", attributes);
      put(entry, "ratchetScope", scopes);
      put(entry, "member", readers);
      put(entry, "ratchetAudience", audience);
      return entry;
    }

    private static void put(Map<Attr, List<byte[]>> entry, String name, Collection<?> values) {
      entry.put(
          Schema.standard().attr(name),
          values.stream()
              .map(Object::toString)
              .sorted()
              .map(text -> text.getBytes(UTF_8))
              .toList());
    }
  }

  private static final String OPENLDAP_SETTINGS = "1.3.6.1.4.1.4203.1.12.2.";

  private final Set<String> customAttributes =
      new ConcurrentSkipListSet<>(String.CASE_INSENSITIVE_ORDER);
  private final Set<Dn> hiddenEntries = ConcurrentHashMap.newKeySet();
  private final Set<Long> untranslated = new ConcurrentSkipListSet<>();
  private final Queue<ReadRule> translated = new ConcurrentLinkedQueue<>();

  /** A secret needs no rule, and one would keep it from the password readers. */
  public void met(AttributeType type) {
    if (type.id() < 0 && !type.supplied() && !ReadAccess.declaredSecret(type)) {
      customAttributes.add(type.name());
    }
  }

  /**
   * For one that may get its first value later. The old server's own settings and bookkeeping never
   * do, and a view without stored values shows nothing of that server's.
   */
  public void defined(AttributeType type) {
    if (type.view() == null
        && !type.standIn()
        && !type.oid().startsWith(OPENLDAP_SETTINGS)
        && (!Bookkeeping.covers(type.attr()) || Bookkeeping.isNamesake(type.attr()))) {
      met(type);
    }
  }

  public void hide(Dn subtree) {
    hiddenEntries.add(subtree);
  }

  void add(ReadRule rule) {
    translated.add(rule);
  }

  void noteUntranslated(long line) {
    untranslated.add(line);
  }

  /** The lines of the access rules that deny reading in a way that no read rule can, in order. */
  public List<Long> untranslated() {
    return List.copyOf(untranslated);
  }

  /** The rule that hides the attributes which were {@link #met}, if any need it. */
  public Optional<ReadRule> onAttributes() {
    return Optional.of(
            new ReadRule(
                "imported-attributes",
                "Attributes of a custom schema, which the old server may have hidden.",
                customAttributes,
                List.of(),
                List.of(),
                List.of()))
        .filter(rule -> !rule.attributes().isEmpty());
  }

  /** The rules that were made from an aci. */
  public List<ReadRule> translated() {
    return List.copyOf(translated);
  }

  /** Adds the rules under names that are not {@code taken}, and returns what to tell the user. */
  public List<String> writeTo(Loader loader, Set<Dn> taken) {
    translated.forEach(rule -> write(rule, loader, taken));
    List<String> report = new ArrayList<>();
    if (!hiddenEntries.isEmpty()) {
      Dn dn =
          write(
              new ReadRule(
                  "imported-hidden-entries",
                  "Entries that the old server left out of searches.",
                  List.of(),
                  hiddenEntries,
                  List.of(),
                  List.of()),
              loader,
              taken);
      report.add(
          "hid %,d entries from all but administrators with the read rule %s"
              .formatted(hiddenEntries.size(), dn));
    }
    if (onAttributes().orElse(null) instanceof ReadRule rule) {
      Dn dn = write(rule, loader, taken);
      report.add(
          "hid these attributes, which are not built in and so are unreadable to ordinary users: "
              + String.join(", ", customAttributes));
      report.add(
          "to let users read one, delete its ratchetAttribute value from the read rule "
              + dn
              + ", or add a rule for it (docs/security.md)");
    }
    return report;
  }

  private static Dn write(ReadRule rule, Loader loader, Set<Dn> taken) {
    String cn = rule.freeName(taken::add);
    loader.add(ReadRule.dn(cn), rule.entry(cn), 0);
    return ReadRule.dn(cn);
  }
}
