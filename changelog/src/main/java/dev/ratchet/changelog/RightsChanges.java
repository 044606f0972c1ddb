package dev.ratchet.changelog;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.recycle.PastEntries;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.ReadRule;
import dev.ratchet.security.policy.ReadRules;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Rule;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Finds whose rights to read the changes of one cut may alter. Those rights rest on the read rules
 * and the administrators' rules, on the groups within them, and on the names of the scopes.
 *
 * <p>It judges by the directory, which may be ahead of the cut. That is enough, since the last of
 * such changes is always judged by the state that it left.
 */
final class RightsChanges {
  private final Directory directory;
  private final Configuration configuration;
  private final Places places;
  private final Values values;
  private final ReadRules rules;
  private final PastEntries past;
  private final NameResolver resolver;
  private final Dn lostAndFound;
  private final Map<Long, Boolean> givesRights = new HashMap<>();
  private final Set<Long> accounts = new TreeSet<>();
  private boolean concernsAll;

  RightsChanges(Configuration configuration, Places places, Values values) {
    this.configuration = configuration;
    this.places = places;
    this.values = values;
    directory = configuration.directory();
    rules = configuration.readRules();
    past = new PastEntries(directory);
    resolver = new NameResolver(new EntryFinder(directory.published()));
    lostAndFound = RecycleBin.lostAndFound(directory);
  }

  void take(Event event) {
    long id = event.entry();
    for (ValueChange change : event.values()) {
      MemberKind kind = MemberKind.of(change.attribute());
      boolean isOfEnds = change.attribute().equals(Types.MEMBER_END.name());
      if (kind == null && !isOfEnds) {
        concernsAll |= isRule(id, event.values());
      } else if (givesRights(id)) {
        (isOfEnds ? values.membersIn(change).map(Entry::id) : altered(change).map(resolver::idOf))
            .filter(member -> member != EntryId.NONE)
            .forEach(this::joinsOrLeaves);
      }
    }
  }

  /** A replace lists the members that it keeps on both sides. */
  private static Stream<byte[]> altered(ValueChange change) {
    Set<ByteBuffer> kept =
        change.before().stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
    kept.retainAll(change.after().stream().map(ByteBuffer::wrap).collect(Collectors.toSet()));
    return Stream.concat(
        Stream.concat(change.before().stream(), change.after().stream())
            .filter(value -> !kept.contains(ByteBuffer.wrap(value))),
        Stream.concat(change.addedAgain().stream(), change.removedAgain().stream()));
  }

  /** Nobody can tell later who was in a group at that time, so a group's case concerns all. */
  private void joinsOrLeaves(long member) {
    concernsAll |= places.state(member).isGroup();
    accounts.add(member);
  }

  void comesOrGoes(long id) {
    if (places.state(id).isGroup()) {
      concernsAll |= places.state(id).links().stream().anyMatch(link -> givesRights(link.group()));
    }
  }

  /** What ends the cut, once all else is played. */
  Optional<LogRecord> record(long nowMillis) {
    concernsAll |=
        !Collections.disjoint(places.changed(), namingScopes())
            || places.changed().stream().anyMatch(id -> isRule(id, List.of()));
    return concernsAll || !accounts.isEmpty()
        ? Optional.of(LogRecord.ofRights(nowMillis, concernsAll ? Set.of() : accounts))
        : Optional.empty();
  }

  /** See {@link LogRecord#scopes}. */
  long scopes() {
    boolean areSettled =
        namingScopes().stream()
                .noneMatch(id -> places.changed().contains(id) || places.movesLater(id))
            && configuration.readRules().scopesDigest() == rules.scopesDigest();
    return areSettled ? rules.scopesDigest() : LogRecord.UNSETTLED;
  }

  /**
   * Whether the rules might show one of its {@link Places#possibleDns} with a part that was hidden,
   * since an entry above it has moved, or has renamed a scope.
   */
  boolean mayMisjudgeNamesOf(long id) {
    Set<Long> scopes = namingScopes();
    Set<Long> seen = new HashSet<>();
    ArrayDeque<Standing> below =
        new ArrayDeque<>(scopes.isEmpty() ? List.of() : places.possible(id));
    while (below.poll() instanceof Standing child) {
      List<Standing> all = seen.add(child.parent()) ? places.possible(child.parent()) : List.of();
      if (scopes.contains(child.parent())
          ? all.size() > 1
          : all.stream().map(Standing::parent).distinct().count() > 1) {
        return true;
      }
      below.addAll(all);
    }
    return false;
  }

  /** The scopes' entries, live or deleted, and those above them. */
  private Set<Long> namingScopes() {
    Set<Long> ids = new HashSet<>();
    rules.all().stream()
        .flatMap(
            rule -> Stream.ofNullable(places.state(rule.id()).attribute(Types.RULE_SCOPE.name())))
        .flatMap(scopes -> scopes.values().stream())
        .forEach(scope -> {
          long at = resolver.idOf(scope);
          while (at != EntryId.NONE && at != EntryId.BASE && ids.add(at)) {
            at = places.of(at).parent();
          }
        });
    return ids;
  }

  private boolean givesRights(long group) {
    return !rules.isEmpty()
        && givesRights.computeIfAbsent(
            group,
            _ ->
                past.liveOrDeleted(group) instanceof Entry entry
                    && LongStream.concat(LongStream.of(group), LongStream.of(entry.nestedGroups()))
                        .anyMatch(id -> isRule(id, List.of())));
  }

  /** It lies outside the base or among the orphans. Without read rules all roles read the same. */
  private boolean isRule(long id, List<ValueChange> edits) {
    if (places.dn(id) instanceof Dn dn && !dn.isWithin(lostAndFound)) {
      return false;
    }
    Attr role = directory.schema().attr(Rule.ROLE);
    return rules.strays().contains(id)
        || hasOrHad(id, edits, Types.OBJECT_CLASS.attr(), ReadRule::isClass)
        || (!rules.isEmpty()
            && hasOrHad(id, edits, role, name -> Role.named(name) == Role.ADMINISTRATOR));
  }

  private boolean hasOrHad(long id, List<ValueChange> edits, Attr attr, Predicate<byte[]> test) {
    return Stream.concat(
            Stream.ofNullable(past.liveOrDeleted(id)).flatMap(it -> it.values(attr).stream()),
            edits.stream()
                .filter(change -> change.attribute().equalsIgnoreCase(attr.name()))
                .flatMap(
                    change -> Stream.concat(change.before().stream(), change.after().stream())))
        .anyMatch(test);
  }
}
