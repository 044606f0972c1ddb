package dev.ratchet.interop.importing;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.dynamic.DynamicGroup;
import dev.ratchet.interop.foreign.Bookkeeping;
import dev.ratchet.interop.foreign.CarriedPolicy;
import dev.ratchet.interop.foreign.CarriedReadRule;
import dev.ratchet.interop.foreign.ImportClock;
import dev.ratchet.interop.foreign.ImportedPolicies;
import dev.ratchet.interop.foreign.ImportedReadRules;
import dev.ratchet.interop.foreign.Layout;
import dev.ratchet.interop.foreign.OldAci;
import dev.ratchet.interop.foreign.OldEntry;
import dev.ratchet.interop.foreign.OldPolicies;
import dev.ratchet.interop.ldif.Findings;
import dev.ratchet.interop.ldif.LdifRecord;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a running server's entries one at a time, by the same rules as an import. For one thread.
 */
public final class LiveImport {
  private static final Set<String> OF_ORDINARY_ENTRIES =
      Set.of("nsaccountlock", "nsroledn", "ipauserauthtype", "grouptype", OldPolicies.LAST_SUCCESS);

  /** Finds the entries that may decide about other accounts. */
  public static final Filter POLICIES =
      Filter.or(
          Stream.concat(
                  OldPolicies.SIGNS.stream()
                      .filter(sign -> !OF_ORDINARY_ENTRIES.contains(sign))
                      .sorted()
                      .map(Filter::present),
                  Stream.of("pwdPolicy", "cosTemplate", "nsNestedRoleDefinition", "ipaGuiConfig")
                      .map(name -> Filter.equals("objectClass", name)))
              .toList());

  private final Layout layout = new Layout();
  private final EntryReader reader;
  private final ImportClock clock;
  private final ImportedPolicies newPolicies;

  /** What an entry's acis hide: by read rules, and whether also in ways that no rule can. */
  public record Hiding(List<CarriedReadRule> rules, boolean untranslated) {}

  /**
   * @param policies that server's password policies, which decide who is barred
   * @param namesakes see {@link Bookkeeping#namesakesIn}
   */
  public LiveImport(Dn base, List<? extends Entry> policies, List<String> namesakes)
      throws IOException {
    for (Entry policy : policies) {
      layout.policies().offer(record(policy));
    }
    Findings findings = new Findings();
    ImportedReadRules rules = new ImportedReadRules();
    OldRestrictions restrictions = new OldRestrictions(base, layout, findings, rules, null);
    clock = restrictions.clock();
    newPolicies = new ImportedPolicies(layout.policies());
    reader =
        new EntryReader(
            new GrowingSchema(
                Schema.initial()
                    .with(namesakes.stream().map(LiveImport::anyBytes).toList(), List.of())),
            findings,
            rules,
            restrictions);
  }

  /** The cluster checks the values by the real definition. */
  private static String anyBytes(String name) {
    return "( %s-oid NAME '%s' SYNTAX 1.3.6.1.4.1.1466.115.121.1.40 )".formatted(name, name);
  }

  /** Whether the entry decides about accounts, although it was not among the policies. */
  public boolean isNewPolicy(Entry entry) throws IOException, LDAPException {
    return POLICIES.matchesEntry(entry)
        || ((entry.hasAttribute("groupType") || entry.hasAttribute(OldPolicies.LAST_SUCCESS))
            && layout.policies().lacks(new OldEntry(record(entry))));
  }

  public static Hiding hidingOf(Entry entry) throws IOException {
    OldEntry holder = new OldEntry(record(entry));
    ImportedReadRules rules = new ImportedReadRules();
    holder
        .fields("aci")
        .forEach(aci -> new OldAci(holder.dn(), aci).translate(rules, new Findings()));
    return new Hiding(
        rules.translated().stream().map(CarriedReadRule::of).toList(),
        !rules.untranslated().isEmpty());
  }

  public List<CarriedPolicy> passwordPolicies() throws IOException {
    return newPolicies.all();
  }

  /** See {@link ImportedPolicies#policyOf}. */
  public @Nullable String passwordPolicyOf(Entry account) throws IOException {
    return newPolicies.policyOf(new OldEntry(record(account)));
  }

  /**
   * Whether the attribute holds a dynamic group's URLs, all of which give members in Ratchet too.
   */
  public static boolean staysDynamic(Attribute urls) {
    return urls.getName().equalsIgnoreCase(DynamicGroup.URL.name())
        && UrlGroups.canCompute(List.of(urls.getValueByteArrays()));
  }

  /** How long the last entry that was read has until something of it expires. */
  public Duration timeToExpiry() {
    return Duration.ofSeconds(clock.secondsToNextDeadline());
  }

  /**
   * The attributes to store, or null for what is no live entry. A password in clear text is left
   * for the receiver to hash, since only that can tell whether it has changed.
   */
  public @Nullable Map<Attr, List<byte[]>> read(Entry entry) throws IOException {
    clock.restart();
    try {
      Map<Attr, List<byte[]>> attributes = reader.read(record(entry));
      if (attributes != null && entry.getAttribute("userPassword") instanceof Attribute given) {
        attributes.replace(Types.USER_PASSWORD.attr(), List.of(given.getValueByteArrays()));
      }
      return attributes;
    } catch (ImportPass.WrongLayout e) {
      throw new IOException("the password policy " + entry.getDN() + " is new", e);
    }
  }

  private static LdifRecord record(Entry entry) throws IOException {
    Dn dn = Dn.parseOrNull(entry.getDN());
    if (dn == null) {
      throw new IOException(Findings.printable(entry.getDN()) + " is not a DN");
    }
    List<LdifRecord.Field> fields = new ArrayList<>();
    for (Attribute attribute : entry.getAttributes()) {
      for (byte[] value : attribute.getValueByteArrays()) {
        fields.add(new LdifRecord.Field(0, attribute.getName(), value, false));
      }
    }
    return new LdifRecord(0, dn, fields);
  }
}
