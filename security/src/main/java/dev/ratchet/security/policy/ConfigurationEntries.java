package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rules and policies as they were read at one time, and what could outdate them. */
final class ConfigurationEntries {
  private static final Filter RULE_OR_POLICY =
      new Filter.Or(
          Stream.of(
                  ReadRule.CLASS,
                  AuditRule.CLASS,
                  "ratchetAccessRule",
                  "ratchetPolicy",
                  "ratchetUniqueRule",
                  CertificateRule.CLASS)
              .map(name -> name.getBytes(UTF_8))
              .<Filter>map(name ->
                  new Filter.Equal(
                      Types.OBJECT_CLASS.attr(), name, Types.OBJECT_CLASS.normalize(name), null))
              .toList());

  final Map<Long, Rule> rules = new HashMap<>();
  final ReadRules readRules;
  final Policies policies;
  final Revocations revocations;
  final Set<AttributeType> unique = new HashSet<>();

  /** Those of them that a rule lets no server check by itself. */
  final Set<AttributeType> strictlyUnique = new HashSet<>();

  final List<AuditRule> auditRules = new ArrayList<>();
  final List<CertificateRule> certificateRules = new ArrayList<>();

  /** The IDs of the read rules that may have members. */
  final Set<Long> admitting = new HashSet<>();

  /** The entries whose names the scopes' names are made of. */
  private final Set<Long> named = new HashSet<>();

  private boolean anyScopeMissing;

  /** A rule whose container was deleted meanwhile gives nothing, but restricts as it did. */
  ConfigurationEntries(Directory directory) {
    revocations = new Revocations(directory);
    List<Entry> entries = below(EntryId.CONFIG, directory, new ArrayList<>());
    List<Entry> strays = strays(directory).stream().map(revocations::take).toList();
    for (Entry entry : entries) {
      if (CertificateRule.read(entry, revocations) instanceof CertificateRule rule) {
        certificateRules.add(rule);
        watch(rule.scopes(), directory);
      }
      if (Rule.read(entry, directory) instanceof Rule rule) {
        rules.put(entry.id(), rule);
        watch(rule.scopes(), directory);
      }
    }
    List<ReadRule> onReading = new ArrayList<>();
    for (Entry entry : Stream.concat(entries.stream(), strays.stream()).toList()) {
      if (entry.values(Types.OBJECT_CLASS.attr()).stream().anyMatch(Configuration::isUniqueRule)) {
        List<AttributeType> types =
            Lists.map(
                entry.values(RuleLimit.ATTRIBUTES.attr()),
                name -> ReadRule.type(name, directory.schema()));
        unique.addAll(types);
        if (!Bars.isTrue(entry.first(directory.schema().attr("ratchetCheckAlone")))) {
          strictlyUnique.addAll(types);
        }
      }
      if (AuditRule.read(entry, directory.schema()) instanceof AuditRule rule) {
        auditRules.add(rule);
        watch(rule.scopes(), directory);
      }
      if (ReadRule.read(entry, directory) instanceof ReadRule rule) {
        onReading.add(rule);
        watch(rule.scopes(), directory);
        if (entry.derived().contains(Types.MEMBER.attr())) {
          admitting.add(entry.id());
        }
      }
    }
    readRules =
        new ReadRules(onReading, strays.stream().map(Entry::id).collect(Collectors.toSet()));
    policies = new Policies(entries, strays, directory);
    if (directory.schema().type("krbPrincipalName") instanceof AttributeType principal
        && principal.known()) {
      // Whoever shared an account's principal for a moment could get a ticket in its name.
      unique.add(principal);
    }
  }

  /** Whether no rename, delete or undelete since that USN can have touched a scope or a stray. */
  boolean outlastNamesSince(long usn, Directory directory) {
    return !anyScopeMissing
        && named.stream().noneMatch(id -> directory.mayHaveChanged(id, usn))
        && readRules.strays().isEmpty()
        && strays(directory).isEmpty();
  }

  private void watch(Scopes scopes, Directory directory) {
    for (Scopes.Top top : scopes.tops()) {
      if (top.id() != EntryId.NONE && directory.get(top.id()) instanceof Entry entry) {
        for (Place at = entry.place(); at.id() != EntryId.NONE; at = at.parent()) {
          named.add(at.id());
        }
      } else {
        anyScopeMissing = true;
      }
    }
  }

  private List<Entry> below(long parent, Directory directory, List<Entry> found) {
    for (long id : directory.children(parent, Integer.MAX_VALUE)) {
      if (directory.get(id) instanceof Entry entry) {
        found.add(revocations.take(entry));
      }
      below(id, directory, found);
    }
    return found;
  }

  private static List<Entry> strays(Directory directory) {
    List<Entry> found = new ArrayList<>(0);
    if (directory.get(EntryId.LOST_AND_FOUND) instanceof Entry orphans) {
      Cursor cursor = directory.search(orphans, Scope.CHILDREN, RULE_OR_POLICY, Access.ALL);
      while (!cursor.done()) {
        if (cursor.next() instanceof Entry entry) {
          found.add(entry);
        }
      }
    }
    return found;
  }
}
