package dev.ratchet.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Claims lapse and return here only when a test says so. */
class MaintenanceLockTest {
  private final List<String> claims = new ArrayList<>(List.of("", "", "", ""));

  private MaintenanceLock lock(String run) {
    return new MaintenanceLock(path -> tell(run, path), run, Duration.ZERO);
  }

  private synchronized List<String> tell(String run, String path) {
    boolean takes = path.equals(MaintenanceLock.TAKE);
    claims.replaceAll(holder -> holder.equals(takes ? "" : run) ? (takes ? run : "") : holder);
    return List.copyOf(claims);
  }

  private synchronized void set(String... holders) {
    Collections.copy(claims, List.of(holders));
  }

  private synchronized List<String> claims() {
    return List.copyOf(claims);
  }

  @Test
  void aRunThatWasPausedTakesNoClaimFromItsSuccessor() throws Exception {
    try (MaintenanceLock paused = lock("a")) {
      paused.hold();
      set("b", "b", "b", "b");
      paused.renew();
      // The successor restarts a server.
      set("", "b", "b", "b");
      paused.renew();
      assertThatThrownBy(paused::hold).isInstanceOf(MaintenanceLock.Taken.class);
      assertThat(claims()).containsExactly("", "b", "b", "b");
      set("", "", "", "");
      paused.hold();
      assertThat(claims()).containsOnly("a");
    }
  }

  @Test
  void ofTwoRunsWithHalfEachOneGivesWay() throws Exception {
    try (MaintenanceLock second = lock("b")) {
      second.hold();
      set("a", "a", "b", "b");
      second.renew();
      assertThat(claims()).containsExactly("a", "a", "", "");
    }
    set("", "", "", "");
    try (MaintenanceLock first = lock("a")) {
      first.hold();
      set("a", "a", "b", "b");
      first.renew();
      assertThat(claims()).containsExactly("a", "a", "b", "b");
    }
  }

  @Test
  void aRunKeepsItsClaimsWhileARevertShowsAnOldOne() throws Exception {
    try (MaintenanceLock live = lock("b")) {
      live.hold();
      set("a", "b", "b", "b");
      assertThatThrownBy(live::hold).isInstanceOf(MaintenanceLock.Taken.class);
      assertThat(claims()).containsExactly("a", "b", "b", "b");
    }
    assertThat(claims()).containsExactly("a", "", "", "");
  }

  @Test
  void aRunThatNeverBeganLeavesTheClaimsOfItsNamesake() throws IOException {
    set("a", "a", "a", "a");
    lock("a").close();
    assertThat(claims()).containsOnly("a");
  }
}
