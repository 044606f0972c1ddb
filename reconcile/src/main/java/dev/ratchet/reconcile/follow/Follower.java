package dev.ratchet.reconcile.follow;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.SearchResultEntry;
import dev.ratchet.interop.foreign.OldPolicies;
import dev.ratchet.interop.importing.LiveImport;
import dev.ratchet.model.ByteReader;
import dev.ratchet.platform.Wording;
import dev.ratchet.reconcile.api.DynamicGroups;
import dev.ratchet.reconcile.api.Following;
import dev.ratchet.reconcile.api.Following.Handling;
import dev.ratchet.reconcile.api.Following.Referrer;
import dev.ratchet.reconcile.api.Following.Result;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.store.Ids;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * One comparison with the old server, and the changes after it. Neither the listing nor the news of
 * a change is of one instant, so they only say where to look: whatever is in doubt is read again.
 */
public final class Follower {
  private static final int CONFIRMED_AT_ONCE = 100;
  private static final int PLANNED_AT_ONCE = 20_000;

  /** Only the passwords that expire within this time are waited for. */
  private static final Duration LIFETIME = Duration.ofDays(1);

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(5);
  private static final Duration ASK_PAUSE = Duration.ofSeconds(2);

  /**
   * The old server's refint overlay edits values a little after a rename, and tells no consumer.
   */
  private static final List<Duration> LOOKS_AGAIN =
      List.of(Duration.ofSeconds(2), Duration.ofSeconds(30));

  /** What it means if an entry cannot be read. */
  private enum Absence {
    /** No news has named the entry itself. */
    NOTHING,
    /** The old server has said that it exists, so it is hidden until news of its delete comes. */
    HIDDEN,
    /** The cluster has it, and nothing says that the old server has deleted it. */
    SURPLUS,
    DELETED
  }

  /** An entry to read. */
  private record Doubt(UUID uuid, String lastDn, Absence absence) {}

  /** {@code place} is its copy without the attributes. */
  private record Refused(Doubt doubt, EntryCopy place, Result result) {}

  private final Destination cluster;
  private final OldEntries old;
  private final DeleteLimit deletes;
  private final LiveImport rules;
  private final FollowedPolicies passwordPolicies;
  private final Map<UUID, SearchResultEntry> policies;
  private final Map<UUID, Doubt> doubts = new LinkedHashMap<>();
  private final TreeMap<Long, Set<Doubt>> later = new TreeMap<>();
  private final long startNanos = System.nanoTime();
  private final Map<UUID, Refused> refused = new LinkedHashMap<>();

  /** The entries that cannot be read, and are not deleted here. */
  private final Map<UUID, Doubt> missing = new LinkedHashMap<>();

  /** A hash of each entryUUID that the listing has brought. */
  private final Ids listed = new Ids();

  private long[] listedInOrder = {};

  /** Those that were passed on since, and that the listing lacked. */
  private final Set<UUID> added = new HashSet<>();

  private final NamesAbove aboveValues = new NamesAbove();
  private long lastSecond = LIFETIME.toSeconds();
  private boolean listingLacksTooMany;
  private boolean outdated;

  /** During a listing after an earlier one, when refint may still be at work on a moved unit. */
  private boolean followsAMove;

  private long retryAt = System.nanoTime();

  /** Any change can alter what the old server's dynlist overlay shows in these, with no news. */
  private final Map<UUID, Doubt> dynamicGroups = new HashMap<>();

  private boolean groupsMayDiffer;
  private long groupsReadAt = System.nanoTime();

  private final FollowedReadRules readRules;
  private final List<String> namesakes;
  private Following.Position askedUntil;
  private long askedAt = System.nanoTime() - ASK_PAUSE.toNanos();

  public Follower(
      Destination cluster,
      OldEntries old,
      DeleteLimit deletes,
      Dn base,
      boolean again,
      boolean acceptOpenAccess)
      throws IOException, LDAPException {
    followsAMove = again;
    this.cluster = cluster;
    this.old = old;
    this.deletes = deletes;
    Following.Changes start = cluster.changesSince(Following.Position.NONE);
    askedUntil = start.until();
    namesakes = start.namesakes();
    readRules = new FollowedReadRules(cluster, acceptOpenAccess);
    policies = old.policies();
    List<SearchResultEntry> deciding = new ArrayList<>(policies.values());
    if (deciding.stream().anyMatch(policy -> policy.hasAttribute("pwdMaxIdle"))) {
      deciding.addAll(old.someWith(OldPolicies.LAST_SUCCESS));
    }
    rules = new LiveImport(base, deciding, namesakes);
    passwordPolicies = new FollowedPolicies(rules);
  }

  public void listed(UUID uuid, SearchResultEntry entry) throws IOException, LDAPException {
    listed.add(hash(uuid));
    pass(
        new Doubt(uuid, entry.getDN(), Absence.HIDDEN),
        entry,
        new Handling(false, false, old.showsNoPassword(entry)));
  }

  public void changed(UUID uuid, String dn) {
    doubts.put(uuid, new Doubt(uuid, dn, Absence.HIDDEN));
    groupsMayDiffer = true;
  }

  public void deleted(UUID uuid) {
    doubts.remove(uuid);
    doubts.put(uuid, new Doubt(uuid, "", Absence.DELETED));
    groupsMayDiffer = true;
  }

  /**
   * Adds the subentries, which no listing has, and deletes what it lacked, once the old server has
   * said that it is gone.
   */
  public void endListing() throws IOException, LDAPException {
    for (var subentry : old.subentries().entrySet()) {
      listed(subentry.getKey(), subentry.getValue());
    }
    cluster.flush();
    followsAMove = false;
    listedInOrder = listed.sorted();
    deletes.noteListing(listedInOrder.length);
    List<UUID> gone = new ArrayList<>();
    List<UUID> unlisted = new ArrayList<>();
    try (InputStream in = new BufferedInputStream(cluster.foreignUuids())) {
      for (byte[] bytes = in.readNBytes(16);
          bytes.length > 0 && gone.size() <= deletes.most();
          bytes = in.readNBytes(16)) {
        ByteReader halves = new ByteReader(bytes);
        UUID uuid = new UUID(halves.fixed64(), halves.fixed64());
        if (!wasListed(uuid) && unlisted.add(uuid) && unlisted.size() == CONFIRMED_AT_ONCE) {
          confirm(unlisted, gone);
        }
      }
    }
    confirm(unlisted, gone);
    if (gone.size() <= deletes.most()) {
      keepHidden(gone);
    }
    if (gone.size() > deletes.most() || !deletes.admit(gone)) {
      listingLacksTooMany = true;
      return;
    }
    for (UUID uuid : gone.reversed()) {
      delete(new Doubt(uuid, "", Absence.DELETED), false);
    }
  }

  private void keepHidden(List<UUID> gone) throws IOException, LDAPException {
    for (UUID uuid : gone) {
      if (cluster.nameOf(uuid) instanceof String dn
          && (old.hides(dn) || (!deletes.isGiven() && old.lacksTombstone(uuid)))) {
        missing.put(uuid, new Doubt(uuid, dn, Absence.SURPLUS));
      }
    }
    gone.removeIf(missing::containsKey);
  }

  private void confirm(List<UUID> unlisted, List<UUID> gone) throws LDAPException {
    Map<UUID, SearchResultEntry> found = unlisted.isEmpty() ? Map.of() : old.read(unlisted);
    for (UUID uuid : unlisted) {
      if (found.get(uuid) instanceof SearchResultEntry entry) {
        changed(uuid, entry.getDN());
      } else {
        gone.add(uuid);
      }
    }
    unlisted.clear();
  }

  /** Passes on all that is in doubt, and tries what was refused for as long as that helps. */
  public void settle() throws IOException, LDAPException {
    var due = later.headMap(secondsRun(), true);
    due.values().forEach(some -> some.forEach(this::doubt));
    due.clear();
    // No answer has told which entries such a write has changed.
    outdated |= cluster.unsureWritesHaveLanded();
    if (groupsMayDiffer && System.nanoTime() - groupsReadAt > RETRY_PAUSE.toNanos()) {
      dynamicGroups.values().forEach(this::doubt);
      groupsMayDiffer = false;
      groupsReadAt = System.nanoTime();
    }
    if (System.nanoTime() - askedAt >= ASK_PAUSE.toNanos()) {
      doubtWhatTheClusterChanged();
    }
    int known = refused.size();
    readDoubts();
    boolean retries = refused.size() > known || System.nanoTime() - retryAt > 0;
    if (retries) {
      lookForMissing();
      for (int before = Integer.MAX_VALUE; refused.size() < before; ) {
        before = refused.size();
        refused.values().forEach(each -> doubt(each.doubt));
        readDoubts();
        moveInPlannedOrder();
      }
      retryAt = System.nanoTime() + RETRY_PAUSE.toNanos();
    }
    readRules.sendIfChanged(retries);
    // An outdated listing may have skipped accounts, and so may one by an account that lacks
    // rights.
    if (!outdated && !listingLacksTooMany) {
      passwordPolicies.sendIfChanged(cluster, retries);
    }
  }

  /**
   * For entries that wait for each other, as in a swap of names. Each is read again at its turn.
   */
  private void moveInPlannedOrder() throws IOException, LDAPException {
    Map<String, Refused> misplaced = new LinkedHashMap<>();
    List<Refused> all = new ArrayList<>(refused.values());
    // Those that can never move must not keep the others out of every plan.
    Collections.shuffle(all);
    all.stream()
        .filter(each -> each.result.misplaced())
        .limit(PLANNED_AT_ONCE)
        .forEach(each -> misplaced.put(each.place.uuid(), each));
    if (misplaced.isEmpty()) {
      return;
    }
    var places = new Following.Places(misplaced.values().stream().map(Refused::place).toList());
    for (Following.Step step : cluster.plan(places).steps()) {
      read(Objects.requireNonNull(misplaced.get(step.uuid())).doubt, step.aside());
      if (step.aside()) {
        // Its answer counts as a refusal, which must be in before the entry's own step clears it.
        cluster.flush();
      }
    }
    readDoubts();
  }

  private void doubt(Doubt doubt) {
    doubts.merge(doubt.uuid, doubt, (held, next) -> held.absence == Absence.SURPLUS ? next : held);
  }

  /** No news names these. Those that are refused or missing are looked at again anyway. */
  private void doubtWhatTheClusterChanged() throws IOException {
    askedAt = System.nanoTime();
    Following.Changes changes = cluster.changesSince(askedUntil);
    askedUntil = changes.until();
    outdated |= !changes.whole() || !changes.namesakes().equals(namesakes);
    List<Doubt> found = new ArrayList<>();
    changes
        .written()
        .forEach(
            each -> found.add(new Doubt(UUID.fromString(each.uuid()), each.dn(), Absence.SURPLUS)));
    changes
        .others()
        .forEach(uuid -> found.add(new Doubt(UUID.fromString(uuid), "", Absence.NOTHING)));
    for (Doubt doubt : found) {
      missing.computeIfPresent(
          doubt.uuid, (_, held) -> held.absence == Absence.SURPLUS ? null : held);
      if (!refused.containsKey(doubt.uuid) && !missing.containsKey(doubt.uuid)) {
        doubts.putIfAbsent(doubt.uuid, doubt);
      }
    }
  }

  /** The earlier of that moment and the one up to which the cluster's own changes are undone. */
  public long settledAtNanos(long heardAtNanos) {
    return askedAt - heardAtNanos < 0 ? askedAt : heardAtNanos;
  }

  private void readDoubts() throws IOException, LDAPException {
    cluster.flush();
    while (!doubts.isEmpty()) {
      List<Doubt> pass = List.copyOf(doubts.values());
      doubts.clear();
      old.forgetParents();
      for (Doubt doubt : pass) {
        read(doubt, false);
      }
      deleteMissing();
      cluster.flush();
    }
  }

  private void read(Doubt doubt, boolean aside) throws IOException, LDAPException {
    if (old.read(doubt.uuid, doubt.lastDn) instanceof SearchResultEntry entry) {
      missing.remove(doubt.uuid);
      if (old.mayHidePasswordOf(entry)) {
        outdated = true;
      } else {
        if (!wasListed(doubt.uuid)) {
          added.add(doubt.uuid);
        }
        boolean unseen = old.showsNoPassword(entry) && !old.provesNoPassword(entry);
        pass(doubt, entry, new Handling(aside, doubt.absence == Absence.SURPLUS, unseen));
      }
    } else if (doubt.absence == Absence.DELETED && deletes.hasAdmitted(doubt.uuid)) {
      delete(doubt, aside);
    } else {
      refused.remove(doubt.uuid);
      if (doubt.absence == Absence.DELETED
          && !wasListed(doubt.uuid)
          && !added.contains(doubt.uuid)) {
        missing.remove(doubt.uuid); // It came and went before it could be read.
      } else if (doubt.absence != Absence.NOTHING) {
        missing.put(doubt.uuid, doubt);
      }
    }
  }

  private boolean wasListed(UUID uuid) {
    return Ids.contains(listedInOrder, hash(uuid));
  }

  private List<Doubt> missing(Absence absence) {
    return missing.values().stream().filter(doubt -> doubt.absence == absence).toList();
  }

  private void deleteMissing() throws IOException {
    List<Doubt> deleted = missing(Absence.DELETED);
    if (deletes.admit(deleted.stream().map(Doubt::uuid).toList())) {
      for (Doubt doubt : deleted) {
        delete(doubt, false);
      }
    }
  }

  /** No news tells that a right is back. */
  private void lookForMissing() throws IOException, LDAPException {
    for (List<UUID> some :
        missing.keySet().stream().gather(Gatherers.windowFixed(CONFIRMED_AT_ONCE)).toList()) {
      old.read(some).forEach((uuid, entry) -> changed(uuid, entry.getDN()));
    }
    deleteMissing();
  }

  private void pass(Doubt doubt, SearchResultEntry entry, Handling handling)
      throws IOException, LDAPException {
    if (policies.get(doubt.uuid) instanceof SearchResultEntry known
        ? !versionOf(known).equals(versionOf(entry))
        : rules.isNewPolicy(entry)) {
      outdated = true;
      return;
    } else if (old.isLostAndFound(entry)) {
      return;
    }
    Map<Attr, List<byte[]>> attributes =
        rules.read(isDynamic(entry) ? old.expanded(entry) : old.withAllRanges(entry));
    String parent = old.parentUuid(entry);
    if (attributes == null) {
      delete(doubt, handling.aside());
    } else if (parent == null) {
      outdated = true;
    } else {
      Doubt named = new Doubt(doubt.uuid, entry.getDN(), doubt.absence);
      if (rules.timeToExpiry().compareTo(LIFETIME) < 0) {
        readAfter(rules.timeToExpiry(), named);
      }
      passwordPolicies.note(doubt.uuid, entry);
      readRules.note(doubt.uuid, entry);
      if (refused.remove(doubt.uuid) != null) {
        passwordPolicies.noteRetry(doubt.uuid);
      }
      dynamicGroups.compute(
          doubt.uuid,
          (uuid, _) -> isDynamic(entry) ? new Doubt(uuid, entry.getDN(), Absence.NOTHING) : null);
      aboveValues.note(attributes);
      EntryCopy place = new EntryCopy(doubt.uuid.toString(), entry.getDN(), parent, List.of());
      List<EntryCopy> parts = FollowedCopies.of(doubt.uuid, entry.getDN(), parent, attributes);
      for (EntryCopy copy : handling.aside() ? parts.subList(0, 1) : parts) {
        cluster.send(
            copy,
            handling,
            result -> {
              aboveValues.noteAsText(result.namesAsText());
              outdated |= result.movedSubtree() || aboveValues.containsAny(result.formerNames());
              note(named, place, result);
            });
      }
    }
  }

  /** Whether it may have members that only the old server can compute. */
  private static boolean isDynamic(SearchResultEntry entry) {
    return entry.getAttributes().stream()
        .filter(each -> !LiveImport.staysDynamic(each))
        .anyMatch(
            each -> DynamicGroups.isSearch(each.getName(), List.of(each.getValueByteArrays())));
  }

  private static String versionOf(SearchResultEntry entry) {
    return entry.getAttributeValue("entryCSN")
        + entry.getAttributeValue("uSNChanged")
        + entry.getAttributeValue("modifyTimestamp")
        + entry.getDN();
  }

  private void delete(Doubt doubt, boolean aside) throws IOException {
    outdated |= policies.containsKey(doubt.uuid);
    missing.remove(doubt.uuid);
    dynamicGroups.remove(doubt.uuid);
    passwordPolicies.note(doubt.uuid, null);
    readRules.forget(doubt.uuid);
    refused.remove(doubt.uuid);
    EntryCopy deletion = FollowedCopies.deletion(doubt.uuid);
    cluster.send(
        deletion,
        new Handling(aside, false, false),
        result -> {
          if (aboveValues.containsAny(result.formerNames())) {
            lastSecond = Math.min(lastSecond, secondsRun() + LOOKS_AGAIN.getFirst().toSeconds());
          }
          if (result.outcome().done().isEmpty() && result.outcome().problem().isEmpty()) {
            deletes.giveBack(doubt.uuid);
          }
          note(doubt, deletion, result);
        });
  }

  private void note(Doubt doubt, EntryCopy place, Result result) {
    if (!result.outcome().problem().isEmpty()) {
      refused.put(doubt.uuid, new Refused(doubt, place, result));
    }
    if (followsAMove && !result.outcome().done().isEmpty()) {
      LOOKS_AGAIN.forEach(pause -> readAfter(pause, doubt));
    }
    for (Referrer referrer : result.referrers()) {
      Doubt changed = new Doubt(UUID.fromString(referrer.uuid()), referrer.dn(), Absence.NOTHING);
      doubt(changed);
      LOOKS_AGAIN.forEach(pause -> readAfter(pause, changed));
    }
  }

  private void readAfter(Duration pause, Doubt doubt) {
    later
        .computeIfAbsent(secondsRun() + pause.toSeconds() + 1, _ -> new HashSet<>())
        .add(new Doubt(doubt.uuid, doubt.lastDn, Absence.NOTHING));
  }

  private long secondsRun() {
    return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
  }

  /** Whether something has changed that bears on entries which no news will name. */
  public boolean isOutdated() {
    return outdated || secondsRun() > lastSecond;
  }

  /** Why deletes were not made, or why a write may yet land, or empty. */
  public String heldBack() {
    if (listingLacksTooMany || !missing(Absence.DELETED).isEmpty()) {
      return "The old server lacks entries of the cluster's, or hides them from this account. None is deleted, since that would make over %s in a day. If they are really gone, give --max-deletes."
          .formatted(Wording.count(deletes.most(), "delete", "deletes"));
    }
    List<Doubt> surplus = missing(Absence.SURPLUS);
    if (!surplus.isEmpty()) {
      return Wording.safe(
          "The old server does not show %s to this account. If it is gone there, delete it here."
              .formatted(surplus.getFirst().lastDn));
    }
    return missing.isEmpty()
        ? cluster.doubt()
        : "The old server has changed %s that this account cannot read."
            .formatted(Wording.count(missing.size(), "entry", "entries"));
  }

  /** A line for each entry that differs from the old server's. */
  public List<String> problems() {
    return Stream.concat(
            refused.values().stream().map(each -> each.result.outcome()),
            Stream.of(passwordPolicies.problems(), readRules.problems()).flatMap(List::stream))
        .map(outcome -> Wording.safe(outcome.dn() + ": " + outcome.problem()))
        .toList();
  }

  private static long hash(UUID uuid) {
    return (uuid.getMostSignificantBits() * 0x9E3779B97F4A7C15L + uuid.getLeastSignificantBits())
        >>> 1;
  }
}
