package dev.ratchet.reconcile.recover;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.reconcile.api.Plans.Renumbering;
import dev.ratchet.reconcile.api.Plans.Standings;
import dev.ratchet.reconcile.api.Recovering;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.security.Security;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.write.fixture.TwoStores;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A backup, and recoveries from it. A dry run comes first, and must say the same. */
abstract class RecoveryFixture extends TwoStores {
  static final String BASE = "o=h";

  Security security;
  WritableStore backup;
  boolean hearsEverySite = true;
  Runnable beforeRenumbering = () -> {};

  @BeforeEach
  void openSecurity() {
    security = new Security(east.directory, east.writer, east.core, SiteHelp.NONE, null);
  }

  @AfterEach
  void close() throws IOException {
    security.close();
    backup.close();
  }

  void asOperator(String ldif) throws Exception {
    east.core.pass(1000);
    assertThat(
            security.write(security.operator(), east.parse(ldif), WriteOptions.NONE).join().code())
        .isEqualTo(ResultCode.SUCCESS);
  }

  void backUp() throws Exception {
    backup = new WritableStore(folder, 3, east);
  }

  List<String> recover(String... names) throws IOException {
    int changes = east.core.journal().size();
    List<String> foreseen = run(true, List.of(), names);
    assertThat(east.core.journal()).hasSize(changes);
    List<String> done = run(false, List.of(), names);
    // A live orphan is listed where it lies, and leaves LostAndFound once its parent is back.
    UnaryOperator<String> withoutParent = line -> line.replaceFirst(",.*o=h: ", ": ");
    assertThat(foreseen)
        .map(withoutParent)
        .containsExactlyInAnyOrderElementsOf(done.stream().map(withoutParent).toList());
    return done;
  }

  /** A line for each entry that has changed or has a problem, which follows a "!". */
  List<String> run(boolean dryRun, List<String> attributes, String... names) throws IOException {
    east.core.pass(1000);
    BackupEntries entries = new BackupEntries(backup.directory);
    List<String> lines = new ArrayList<>();
    new Recovery(entries, server(), attributes, dryRun)
        .run(
            entries.choose(List.of(names), names[0].equals(BASE)),
            outcome -> {
              String problem = outcome.problem().isEmpty() ? "" : " ! " + outcome.problem();
              if (!(outcome.done() + problem).isEmpty()) {
                lines.add(outcome.dn() + ": " + (outcome.done() + problem).strip());
              }
            });
    return lines.stream().sorted().toList();
  }

  private Recovering server() {
    Recoveries real =
        new Recoveries(
            east.directory,
            new OperatorWrites(security, security.operator(), Requester.STEADFAST),
            () -> hearsEverySite);
    return new Recovering() {
      @Override
      public Standings survey(Tasks request) {
        return real.survey(request);
      }

      @Override
      public Results exchange(Tasks request) {
        return real.exchange(request);
      }

      @Override
      public Result renumber(Renumbering request) {
        beforeRenumbering.run();
        return real.renumber(request);
      }

      @Override
      public Results bringBack(Tasks request) {
        return real.bringBack(request);
      }

      @Override
      public Results amend(Tasks request) {
        return real.amend(request);
      }
    };
  }
}
