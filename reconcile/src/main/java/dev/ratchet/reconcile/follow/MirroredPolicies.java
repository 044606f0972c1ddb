package dev.ratchet.reconcile.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.interop.foreign.CarriedPolicy;
import dev.ratchet.interop.foreign.ImportedReadRules;
import dev.ratchet.reconcile.api.Following;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.plan.Policy;
import dev.ratchet.reconcile.plan.ValuePlan;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Policies;
import dev.ratchet.security.signin.OldDirectory;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.FirstUse;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the password policies under cn=config that came from the old server the same as that
 * server's are now. Policies that an operator has added are left alone.
 */
public final class MirroredPolicies {
  private static final int MEMBERS_AT_ONCE = 10_000;
  private static final Dn GENERAL = Dn.of(Policies.GENERAL);
  private static final String DESCRIPTION = "description";
  private static final String MIN_LENGTH = "pwdMinLength";

  /** The attributes that a copy has, with or without values, are all that it has a say in. */
  private record OnlyThese(Set<String> names) implements Policy {
    @Override
    public boolean wholeEntries() {
      return false;
    }

    @Override
    public boolean covers(AttributeType type) {
      return names.contains(type.name());
    }

    @Override
    public boolean overwrites(Attr attr, CopiedEntry copy, Entry held, Rdn name) {
      return true;
    }
  }

  private final Directory directory;
  private final OperatorWrites writes;
  private final List<Following.Result> results = new ArrayList<>();

  public MirroredPolicies(Directory directory, OperatorWrites writes) {
    this.directory = directory;
    this.writes = writes;
  }

  public List<Following.Result> apply(Following.PasswordPolicies request) {
    Map<String, List<String>> accounts = new HashMap<>();
    request.accounts().forEach(each -> accounts.put(each.policy(), each.uuids()));
    Map<String, Entry> unclaimed = madeEarlier();
    CarriedPolicy general = generalAmong(request.policies());
    for (CarriedPolicy policy : request.policies()) {
      List<String> members = accounts.getOrDefault(policy.description(), List.of());
      if (!members.isEmpty()
          || !(policy.equals(general) || policy.description().equals(CarriedPolicy.NO_EXPIRY))) {
        Entry held = unclaimed.remove(policy.description());
        set(
            held != null ? held.dn() : freeName(policy),
            described(policy, policy.forMembers()),
            members);
      }
    }
    if (general != null) {
      set(GENERAL, described(general, general.forAll()), List.of());
    } else if (descriptionOf(directory.get(GENERAL)).startsWith(CarriedPolicy.MADE_FROM)) {
      set(GENERAL, Map.of(), List.of());
    }
    for (Entry gone : unclaimed.values()) {
      save(new ValuePlan.Write(new ParsedWrite.Delete(gone.dn()), Map.of(gone.id(), gone.dn())));
    }
    return results;
  }

  /** The old server does not say which is its default, so one that was taken for it stays it. */
  private @Nullable CarriedPolicy generalAmong(List<CarriedPolicy> policies) {
    String present = descriptionOf(directory.get(GENERAL));
    return policies.stream()
        .filter(CarriedPolicy::general)
        .findAny()
        .or(() ->
            policies.stream().filter(policy -> policy.description().equals(present)).findAny())
        .orElse(null);
  }

  /** By description, and without the general one. */
  private Map<String, Entry> madeEarlier() {
    Map<String, Entry> made = new HashMap<>();
    for (long id : directory.children(EntryId.CONFIG, Integer.MAX_VALUE)) {
      if (directory.get(id) instanceof Entry entry) {
        String name = entry.dn().rdn().normalized();
        if (name.equals("cn=" + CarriedPolicy.NO_EXPIRY)) {
          made.put(CarriedPolicy.NO_EXPIRY, entry);
        } else if (name.startsWith("cn=imported-policy-")
            && descriptionOf(entry).startsWith(CarriedPolicy.MADE_FROM)) {
          made.put(descriptionOf(entry), entry);
        }
      }
    }
    return made;
  }

  private String descriptionOf(@Nullable Entry policy) {
    return policy != null
            && policy.first(directory.schema().attr(DESCRIPTION)) instanceof byte[] text
        ? new String(text, UTF_8)
        : "";
  }

  private Dn freeName(CarriedPolicy policy) {
    Stream<String> names =
        policy.description().equals(CarriedPolicy.NO_EXPIRY)
            ? Stream.of(CarriedPolicy.NO_EXPIRY)
            : Stream.iterate(1, n -> n + 1).map(n -> "imported-policy-" + n);
    return names
        .map(ImportedReadRules.ReadRule::dn)
        .filter(dn -> directory.get(dn) == null)
        .findFirst()
        .orElseThrow();
  }

  private static Map<String, String> described(CarriedPolicy policy, Map<String, String> settings) {
    Map<String, String> all = new HashMap<>(settings);
    if (policy.description().startsWith(CarriedPolicy.MADE_FROM)) {
      all.put(DESCRIPTION, policy.description());
    }
    return all;
  }

  private void set(Dn dn, Map<String, String> settings, List<String> accounts) {
    Map<String, List<byte[]>> values = new HashMap<>();
    CarriedPolicy.SETTINGS.forEach(name -> values.put(name, List.of()));
    values.put(DESCRIPTION, List.of());
    settings.forEach((name, value) -> values.put(name, List.of(value.getBytes(UTF_8))));
    // As in an import, an old policy that asks for no length leaves the cluster's own in force.
    if (settings.getOrDefault(MIN_LENGTH, "0").equals("0")) {
      values.remove(MIN_LENGTH);
    }
    if (directory.get(dn) == null) {
      List<Mod> mods =
          List.of(
              Mod.replace(Types.OBJECT_CLASS, "ratchetPolicy"),
              new Mod(Mod.Kind.ADD, Types.CN.attr(), List.of(dn.rdn().avas().getFirst().value())));
      String purpose =
          dn.equals(GENERAL)
              ? dn.normalized()
              : settings.getOrDefault(DESCRIPTION, dn.normalized());
      save(new ValuePlan.Write(FirstUse.add(purpose, dn, mods, directory), Map.of()));
    }
    if (directory.get(dn) instanceof Entry held) {
      List<CopiedValues> copied = new ArrayList<>();
      values.forEach((name, given) -> copied.add(CopiedValues.of(name, given)));
      copied.add(
          CopiedValues.of(
              Types.MEMBER.name(), List.of(), withOperatorsOwn(accounts, held), List.of()));
      ValuePlan plan =
          new ValuePlan(
              new EntryCopy(held.uuid().toString(), dn.toString(), "", copied),
              held,
              dn,
              List.of(),
              directory,
              directory.schema(),
              new OnlyThese(copied.stream().map(CopiedValues::name).collect(Collectors.toSet())));
      ValuePlan.Write edit = plan.nextEdit(MEMBERS_AT_ONCE);
      while (edit != null && save(edit)) {
        edit = plan.nextEdit(MEMBERS_AT_ONCE);
      }
    }
  }

  /** The old server has no say in groups, or in the accounts that were added in this cluster. */
  private List<String> withOperatorsOwn(List<String> accounts, Entry policy) {
    Stream<String> own =
        LongStream.of(Members.linked(directory.published(), policy, MemberKind.MEMBER).ids())
            .mapToObj(directory::get)
            .flatMap(Stream::ofNullable)
            .filter(member -> member.row().isGroup() || !OldDirectory.gave(member))
            .map(member -> member.uuid().toString());
    return Stream.concat(accounts.stream(), own).toList();
  }

  private boolean save(ValuePlan.Write write) {
    results.add(Mirror.saveSetting(writes, write.update(), write.names()));
    return results.getLast().outcome().problem().isEmpty();
  }
}
