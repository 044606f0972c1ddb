package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The password policies under cn=config. For each setting, an account gets the strictest value
 * among the policies that it is a member of, and the general policy's if none of them has one.
 */
public final class Policies {
  public static final String GENERAL = "cn=password-policy,cn=config";

  private final Map<PolicySetting, Long> generalSettings = new EnumMap<>(PolicySetting.class);
  private final Map<Long, Map<PolicySetting, Long>> ofMembers = new HashMap<>();
  private final Map<Long, Map<PolicySetting, Long>> ofStrays = new HashMap<>();
  private final Directory directory;
  private final Policy general;
  private final Set<Long> milder;
  private final Set<Long> forMembers = new HashSet<>();
  private final Map<Long, Long> maxIdleSetAt = new HashMap<>();
  final long generalMaxIdleSetAt;
  final long shortestIdleMillis;

  /** When a policy's idle limit was last turned off, or 0. */
  final long lastIdleEndMillis;

  private final Map<GeneralSetting, List<byte[]>> ofAll = new EnumMap<>(GeneralSetting.class);

  /** {@code strays} lie under cn=LostAndFound, and can only make a policy stricter. */
  Policies(List<Entry> configuration, List<Entry> strays, Directory directory) {
    this.directory = directory;
    Schema schema = directory.schema();
    strays.forEach(entry -> ofStrays.put(entry.id(), PolicySetting.read(entry, schema)));
    ofStrays.values().removeIf(Map::isEmpty);
    generalMaxIdleSetAt =
        configuration.stream()
            .filter(entry -> entry.dn().equals(Dn.of(GENERAL)))
            .mapToLong(entry -> IdleLimit.since(entry, Times.NEVER))
            .findAny()
            .orElse(Times.NEVER);
    for (Entry entry : configuration) {
      if (entry.dn().equals(Dn.of(GENERAL))) {
        generalSettings.putAll(PolicySetting.read(entry, schema));
        for (GeneralSetting setting : GeneralSetting.values()) {
          ofAll.put(setting, entry.values(schema.attr(setting.attribute)));
        }
      } else if (entry.values(Types.OBJECT_CLASS.attr()).stream().anyMatch(Policies::isClass)) {
        ofMembers.put(entry.id(), PolicySetting.read(entry, schema));
        if (IdleLimit.isOn(entry)) {
          maxIdleSetAt.put(entry.id(), IdleLimit.since(entry, generalMaxIdleSetAt));
        }
      }
    }
    general = Policy.of(generalSettings);
    shortestIdleMillis =
        1000
            * Stream.of(List.of(generalSettings), ofMembers.values(), ofStrays.values())
                .flatMap(Collection::stream)
                .mapToLong(PolicySetting.MAX_IDLE::in)
                .reduce(0, PolicySetting.MAX_IDLE::stricterOf);
    lastIdleEndMillis = configuration.stream().mapToLong(IdleLimit::endedAt).max().orElse(0);
    forMembers.addAll(ofMembers.keySet());
    forMembers.addAll(ofStrays.keySet());
    milder =
        ofMembers.entrySet().stream()
            .filter(policy -> policy.getValue().entrySet().stream().anyMatch(this::isMilder))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
  }

  /**
   * Since when the account's policies have had an idle limit, and so have recorded its sign-ins.
   */
  long idleCountsFrom(Entry account) {
    return LongStream.of(account.nestedGroups())
        .boxed()
        .flatMap(group -> Stream.ofNullable(maxIdleSetAt.get(group)))
        .min(Long::compare)
        .orElse(generalMaxIdleSetAt == Times.NEVER ? 0 : generalMaxIdleSetAt);
  }

  public static boolean isClass(byte[] objectClass) {
    return ReadRule.isClass(objectClass, "ratchetPolicy");
  }

  /** The IDs of all but the general one. */
  Set<Long> forMembers() {
    return forMembers;
  }

  /** Whether it is a policy, live or deleted, with a setting milder than the general one. */
  boolean isMilderPolicy(Entry entry) {
    return !entry.dn().equals(Dn.of(GENERAL))
        && entry.values(Types.OBJECT_CLASS.attr()).stream().anyMatch(Policies::isClass)
        && PolicySetting.read(entry, directory.schema()).entrySet().stream()
            .anyMatch(this::isMilder);
  }

  private boolean isMilder(Map.Entry<PolicySetting, Long> given) {
    PolicySetting setting = given.getKey();
    return setting.stricterOf(given.getValue(), setting.in(generalSettings)) != given.getValue();
  }

  /**
   * An account that is only being added is in no group yet. Like a stray, a policy that it is in
   * only by {@link BoundValues unbound values} can only make its own stricter.
   */
  Policy of(@Nullable Entry account) {
    if (account == null || (ofMembers.isEmpty() && ofStrays.isEmpty())) {
      return general;
    }
    long[] groups = account.nestedGroups();
    LongPredicate decides =
        LongStream.of(groups).anyMatch(milder::contains)
            ? BoundValues.groupsOf(account, directory)::containsKey
            : _ -> true;
    Map<PolicySetting, Long> settings = new EnumMap<>(PolicySetting.class);
    for (long group : groups) {
      if (decides.test(group)) {
        ofMembers
            .getOrDefault(group, Map.of())
            .forEach((setting, value) -> settings.merge(setting, value, setting::stricterOf));
      }
    }
    generalSettings.forEach(settings::putIfAbsent);
    for (long group : groups) {
      ofStrays
          .getOrDefault(group, ofMembers.getOrDefault(group, Map.of()))
          .forEach((setting, value) ->
              settings.put(setting, setting.stricterOf(value, setting.in(settings))));
    }
    return Policy.of(settings);
  }

  boolean generalSays(String key, String value) {
    return PolicySetting.named(key) instanceof PolicySetting setting
        && Long.valueOf(setting.in(generalSettings))
            .equals(PolicySetting.parse(value.getBytes(UTF_8)));
  }

  List<byte[]> values(GeneralSetting setting) {
    return ofAll.getOrDefault(setting, List.of());
  }
}
