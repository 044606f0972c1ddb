package dev.ratchet.admin.console;

import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.api.Messages.EntryView;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.write.fixture.SmallHeap;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrowserTest {
  private static final int MEMBERS = 50_000;
  private static final int AT_ONCE = 2_000;
  private static final int PAGES = 12;

  @Test
  void manyPagesOfALargeGroupFitASmallHeap(@TempDir Path folder) throws Exception {
    SmallHeap.run(BrowserTest.class, folder, "");
  }

  @Test
  void aStampShowsNoValueThatHasBecomeASecret(@TempDir Path folder) throws Exception {
    String pin = "attributeTypes: ( 1.2.3.4 NAME 'doorPin' %s )";
    String plain = pin.formatted("SUP description");
    try (WritableStore store = new WritableStore(folder)) {
      store.save(
          modify("cn=schema", "add: attributeTypes|" + plain),
          modify(
              NURSES,
              "add: objectClass|objectClass: extensibleObject|-|add: doorPin|doorPin: hush"),
          modify(
              "cn=schema",
              "delete: attributeTypes|%s|-|add: attributeTypes|%s"
                  .formatted(plain, pin.formatted("SUP userPassword"))));
      EntryView shown = new Browser(store.directory, new ReadTrail(null, List::of)).entry(NURSES);
      assertThat(shown.stamps().toString()).contains("doorPin").doesNotContain("hush");
    }
  }

  static void main(String[] words) throws Exception {
    try (WritableStore store = new WritableStore(Path.of(words[0], "store"));
        ExecutorService threads = Executors.newFixedThreadPool(PAGES)) {
      for (int first = 0; first < MEMBERS; first += AT_ONCE) {
        store.save(
            modify(
                NURSES,
                IntStream.range(first, first + AT_ONCE)
                    .mapToObj(i -> "member: uid=firstname.lastname" + i + ",ou=partners,o=h")
                    .collect(Collectors.joining("|", "add: member|", ""))));
      }
      store.save(modify(NURSES, "replace: description|description: last"));
      Callable<EntryView> page =
          () -> new Browser(store.directory, new ReadTrail(null, List::of)).entry(NURSES);
      for (Future<EntryView> shown : threads.invokeAll(Collections.nCopies(PAGES, page))) {
        assertThat(shown.get().attributes()).anyMatch(each -> each.count() >= MEMBERS);
        assertThat(shown.get().stamps()).hasSize(200);
        assertThat(shown.get().stamps().getFirst().toString()).contains("description");
      }
    }
  }
}
