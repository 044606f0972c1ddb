package dev.ratchet.directory.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks one server what is new since its last visit, by USN and by time. Like SSSD, it also trusts a
 * group's members for as long as the group's modifyTimestamp stays the same.
 */
final class SyncClient implements Client {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyyMMddHHmmss'Z'").withZone(ZoneOffset.UTC);

  private final InstantSource clock;
  private final Map<Long, String> timestamps = new HashMap<>();
  private ExpectedTree known;
  private long usn;
  private Instant time;

  SyncClient(InstantSource clock) {
    this.clock = clock;
  }

  @Override
  public boolean visit(Directory directory, ExpectedTree tree) {
    if (known != null) {
      checkPoll("(uSNChanged>=" + (usn + 1) + ")", directory, tree);
      checkPoll("(modifyTimestamp>=" + TIME.format(time) + ")", directory, tree);
    }
    for (ExpectedEntry entry : tree.all()) {
      String now = Model.text(directory.get(entry.id).first(Types.MODIFY_TIMESTAMP.attr()));
      if (!entry.only(Answers.MEMBERS).isEmpty()) {
        Answers.checkEntry(directory.get(entry.id), tree);
      }
      String before = timestamps.put(entry.id, now);
      if (known != null && known.get(entry.id) != null && differs(entry, Answers.MEMBERS)) {
        assertThat(now).as("the time of %s, which has new members", entry.dn).isNotEqualTo(before);
      }
    }
    known = tree;
    usn = directory.clientUsn(directory.appliedUsn());
    time = clock.instant();
    return true;
  }

  private void checkPoll(String filter, Directory directory, ExpectedTree tree) {
    Set<Long> reported = new HashSet<>();
    Query.everywhere(filter).found(directory).forEach(entry -> reported.add(entry.id()));
    assertThat(tree.all())
        .filteredOn(entry -> entry.id != EntryId.LOST_AND_FOUND && !reported.contains(entry.id))
        .filteredOn(entry -> differs(entry, Answers.STORED) || differs(entry, Answers.MEMBERS))
        .map(entry ->
            entry.dn
                + ", which was "
                + (known.get(entry.id) instanceof ExpectedEntry old ? old.dn : "absent"))
        .as("changed, but missing from %s", filter)
        .isEmpty();
  }

  private boolean differs(ExpectedEntry entry, List<String> attributes) {
    ExpectedEntry before = known.get(entry.id);
    return before == null || !before.only(attributes).equals(entry.only(attributes));
  }
}
