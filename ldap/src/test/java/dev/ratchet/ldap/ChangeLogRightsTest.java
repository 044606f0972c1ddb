package dev.ratchet.ldap;

import static dev.ratchet.ldap.RuledHospital.TOP;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ChangeLogEntry;
import com.unboundid.ldap.sdk.ChangeType;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded histories under read rules. {@code -Dseed} and {@code -Dseeds} choose others. */
class ChangeLogRightsTest {
  private static final int STEPS = 250;
  private static final String LOG = "cn=changelog";
  private static final List<String> COMPARED =
      List.of("givenName", "sn", "homePhone", "manager", "member");
  private static final Pattern WORDS = Pattern.compile(RuledHospital.WORD + "|[-0-9a-f]{36}");

  @TempDir Path home;
  @AutoClose LoggedClinic logged;
  @AutoClose LDAPConnection admin;
  @AutoClose LDAPConnection reader;

  private final Map<String, Entry> copy = new HashMap<>();
  private Random random;
  private RuledHospital hospital;
  private long number;
  private int starts;

  static LongStream seeds() {
    long first = Long.getLong("seed", 1);
    return LongStream.range(first, first + Long.getLong("seeds", 4));
  }

  private void start(long seed) throws Exception {
    random = new Random(seed);
    logged = new LoggedClinic(home);
    logged.eventsACut = seed % 2 == 0 ? 1 : 1000;
    admin = logged.clinic.admin();
    hospital = new RuledHospital(logged.clinic, admin, random);
    reader = logged.clinic.anonymous();
    reader.bind(hospital.any(RuledHospital.CONNECTOR_FILTER), "secret-1");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aCopyIsExactOrIsToldToStartAgain(long seed) throws Exception {
    start(seed);
    readEverything();
    for (int step = 0; step < STEPS; step++) {
      work();
      sometimesFollow();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ordinaryWorkStopsNobody(long seed) throws Exception {
    start(seed);
    String group = hospital.any("(objectClass=groupOfNames)");
    String connector = hospital.any(RuledHospital.CONNECTOR_FILTER);
    admin.modify(group, new Modification(ModificationType.ADD, "member", connector));
    readEverything();
    for (int step = 0; step < STEPS; step++) {
      hospital.doOrdinaryWork();
      sometimesFollow();
    }
    assertThat(starts).as("%s", hospital.story).isOne();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLogShowsNothingThatNoSearchEverShowed(long seed) throws Exception {
    start(seed);
    var _ = lastNumber();
    Set<String> seen = new HashSet<>();
    try (LDAPConnection stranger = logged.clinic.as(RuledHospital.STRANGER)) {
      for (int step = 0; step < STEPS; step++) {
        entriesFor(stranger).forEach(entry -> wordsIn(entry).forEach(seen::add));
        if (random.nextInt(10) == 0) {
          for (Entry record : records(stranger, "(changeNumber=*)")) {
            if (record.getDN().equals(record.getAttributeValue("targetDN"))) {
              record.removeAttribute("targetEntryUUID");
            }
            record.removeAttribute("entryUUID");
            assertThat(wordsIn(record).filter(word -> !seen.contains(word)))
                .as("%s in%s", record, hospital.story)
                .isEmpty();
          }
        }
        work();
      }
    }
  }

  private void work() throws Exception {
    if (random.nextInt(4) == 0) {
      hospital.doWhatMayChangeSight();
    } else {
      hospital.doOrdinaryWork();
    }
  }

  private static Stream<String> wordsIn(Entry entry) {
    return Stream.concat(
            Stream.of(entry.getDN()),
            entry.getAttributes().stream().flatMap(held -> Stream.of(held.getValues())))
        .flatMap(text -> WORDS.matcher(text).results().map(MatchResult::group));
  }

  /** Sometimes it reads only two records, and the rest under later rights. */
  private void sometimesFollow() throws LDAPException {
    int draw = random.nextInt(6);
    if (draw == 0) {
      follow(number + 2);
    } else if (draw < 3) {
      follow(Integer.MAX_VALUE);
      assertThat(lines(copy.values()))
          .as("%s", hospital.story)
          .containsExactlyElementsOf(lines(entriesFor(reader)));
    }
  }

  private void follow(long last) throws LDAPException {
    try {
      String filter = "(&(changeNumber>=%d)(changeNumber<=%d))".formatted(number + 1, last);
      for (Entry record : records(reader, filter)) {
        assertThat(record.getAttributeValueAsLong("changeNumber")).isEqualTo(++number);
        take(record);
      }
    } catch (LDAPException e) {
      assertThat(e.getResultCode()).as("%s", e).isEqualTo(ResultCode.E_SYNC_REFRESH_REQUIRED);
      readEverything();
    }
  }

  private void readEverything() throws LDAPException {
    hospital.tell("read everything");
    starts++;
    number = lastNumber();
    copy.clear();
    entriesFor(reader)
        .forEach(entry -> copy.put(entry.getAttributeValue("entryUUID"), entry.duplicate()));
  }

  /** Each record has the name that the copy knows, so a consumer can go by DN too. */
  private void take(Entry record) throws LDAPException {
    String uuid = record.getAttributeValue("targetEntryUUID");
    ChangeLogEntry change = new ChangeLogEntry(record);
    hospital.tell("  read", String.join("|", change.toLDIFChangeRecord().toLDIF()));
    Entry entry = copy.get(uuid);
    if (change.getChangeType() == ChangeType.ADD) {
      copy.put(uuid, new Entry(change.getTargetDN(), change.getAddAttributes()));
    } else if (entry != null) {
      assertThat(change.getTargetDN()).as("%s", hospital.story).isEqualTo(entry.getDN());
      switch (change.getChangeType()) {
        case MODIFY -> change.getModifications().forEach(edit -> apply(edit, entry));
        case MODIFY_DN ->
            entry.setDN(
                change.getNewRDN()
                    + ","
                    + (change.getNewSuperior() instanceof String parent
                        ? parent
                        : entry.getParentDNString()));
        default -> copy.remove(uuid);
      }
    }
  }

  private static void apply(Modification edit, Entry entry) {
    if (edit.getModificationType().equals(ModificationType.REPLACE)) {
      entry.removeAttribute(edit.getAttributeName());
    }
    for (String value : edit.getValues()) {
      var _ =
          edit.getModificationType().equals(ModificationType.DELETE)
              ? entry.removeAttributeValue(edit.getAttributeName(), value)
              : entry.addAttribute(edit.getAttributeName(), value);
    }
  }

  private static Set<String> lines(Collection<? extends Entry> entries) {
    Set<String> lines = new TreeSet<>();
    for (Entry entry : entries) {
      lines.add(entry.getDN());
      entry.getAttributes().stream()
          .filter(held -> COMPARED.contains(held.getName()))
          .flatMap(held -> Stream.of(held.getValues()).map(it -> held.getName() + ": " + it))
          .forEach(line -> lines.add(entry.getDN() + " " + line));
    }
    return lines;
  }

  private static List<SearchResultEntry> entriesFor(LDAPConnection client) throws LDAPException {
    return client
        .search(
            TOP,
            SearchScope.SUB,
            "(objectClass=*)",
            Stream.concat(COMPARED.stream(), Stream.of("entryUUID")).toArray(String[]::new))
        .getSearchEntries();
  }

  private static List<Entry> records(LDAPConnection client, String filter) throws LDAPException {
    return client.search(LOG, SearchScope.ONE, filter).getSearchEntries().stream()
        .map(Entry::duplicate)
        .toList();
  }

  private long lastNumber() throws LDAPException {
    return reader.getEntry("", "lastChangeNumber").getAttributeValueAsLong("lastChangeNumber");
  }
}
