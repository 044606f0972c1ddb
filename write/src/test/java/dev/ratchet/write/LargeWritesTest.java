package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.PermissiveGuard;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes whose size or work must not cost a server its heap, or other clients their turn. */
class LargeWritesTest {
  private static final String STAFF = "cn=staff,o=h";

  @TempDir Path folder;
  @AutoClose WritableStore server;

  @BeforeEach
  void start() throws Exception {
    server = new WritableStore(folder);
    server.save("dn: " + STAFF + "|objectClass: posixGroup|cn: staff|gidNumber: 7");
  }

  @Test
  void theTailLetsGoOfLargeChangesOnceTheyAreShown() {
    replacePhoto(20);
    assertThat(server.writer.tail().bytes()).isLessThan(8 << 20);
  }

  @Test
  void aSlowWriteHoldsBackOnlySoMuchAndThenStartsAgain() {
    CompletableFuture<Boolean> reading = new CompletableFuture<>();
    CompletableFuture<Boolean> goOn = new CompletableFuture<>();
    WriteGuard slow =
        onEachPlan(() -> {
          reading.complete(true);
          goOn.join();
        });
    var result =
        CompletableFuture.supplyAsync(
            () ->
                write(ANN, mod(Mod.Kind.INCREMENT, "gidNumber", List.of(bytes("1"))), slow).join(),
            task -> Thread.ofPlatform().start(task));
    reading.join();
    server.save(WritableStore.modify(ANN, "increment: gidNumber|gidNumber: 1"));
    replacePhoto(50);
    long kept = server.writer.tail().bytes();
    goOn.complete(true);
    assertThat(result.join().code()).isEqualTo(ResultCode.SUCCESS);
    assertThat(kept).isLessThan(40 << 20);
    assertThat(server.values(ANN, "gidNumber")).containsExactly("52");
  }

  @Test
  void anEntryWithManyValuesIsCheckedOnNeitherTheCallersThreadNorTheReplicas() throws Exception {
    write(BOB, adding("description", "old", 5000), WriteGuard.NONE).join();
    Thread caller = Thread.currentThread();
    List<Boolean> inTheWay = new CopyOnWriteArrayList<>();
    WriteGuard watching =
        onEachPlan(() ->
            inTheWay.add(caller.equals(Thread.currentThread()) || Thread.holdsLock(server.core)));
    long checks = server.core.checks();
    server.core.hold();
    CompletableFuture<WriteResult> first;
    // Like another server's, this writer's edit does not make the second wait for its turn.
    try (Writer other = new Writer(server.directory, server.core, _ -> false)) {
      var edit = new ParsedWrite.Modify(Dn.of(BOB), List.of(adding("description", "first", 1)));
      first = other.write(edit, WriteOptions.NONE, watching);
      server.core.awaitCheck(checks + 1);
    }
    var second = write(BOB, adding("description", "second", 1), watching);
    server.core.awaitCheck(checks + 2);
    server.core.release();
    assertThat(List.of(first.join().code(), second.join().code())).containsOnly(ResultCode.SUCCESS);
    assertThat(inTheWay).containsOnly(false);
    assertThat(server.values(BOB, "description")).hasSize(5002);
  }

  @Test
  void eachOfABurstOfEditsOfAnEntryWithManyValuesIsPlannedOnce() {
    write(BOB, adding("description", "old", 5000), WriteGuard.NONE).join();
    AtomicInteger plans = new AtomicInteger();
    WriteGuard counting = onEachPlan(plans::incrementAndGet);
    var results =
        IntStream.range(0, 40)
            .mapToObj(i -> write(BOB, adding("description", "new" + i + "-", 1), counting))
            .toList();
    assertThat(results).allMatch(result -> result.join().saved());
    assertThat(plans).hasValue(40);
    assertThat(server.values(BOB, "description")).hasSize(5040);
  }

  @Test
  void theMembersThatAWriteWorksOnAreChargedToItsClient() {
    Requester poor =
        new Requester() {
          @Override
          public void requireWaiting() {}

          @Override
          public void holdMembers(int values) throws LDAPException {
            if (values > 2000) {
              throw new LDAPException(ResultCode.BUSY, "no memory");
            }
          }
        };
    WriteOptions options = WriteOptions.NONE.forRequester(poor);
    Mod many = adding("memberUid", "u", 5000);
    assertThat(write(STAFF, many, options, WriteGuard.NONE).join().code())
        .isEqualTo(ResultCode.BUSY);
    assertThat(write(STAFF, many, WriteGuard.NONE).join().code()).isEqualTo(ResultCode.SUCCESS);
    Mod none = mod(Mod.Kind.REPLACE, "memberUid", List.of());
    assertThat(write(STAFF, none, options, WriteGuard.NONE).join().code())
        .isEqualTo(ResultCode.BUSY);
    assertThat(server.values(STAFF, "memberUid")).hasSize(5000);
  }

  @Test
  void aChangeThatSomeServerCouldNotTakeIsNotJournaled() {
    int journaled = server.core.journal().size();
    Mod heavy = adding("memberUid", "u".repeat(4000), ChangeSize.MAX_BYTES / 8000 + 1);
    WriteResult result = write(STAFF, heavy, WriteGuard.NONE).join();
    assertThat(result.code()).isEqualTo(ResultCode.ADMIN_LIMIT_EXCEEDED);
    assertThat(result.message()).contains("several requests");
    assertThat(server.core.journal()).hasSize(journaled);
  }

  private void replacePhoto(int times) {
    long bob = server.entry(BOB).id();
    for (int i = 0; i < times; i++) {
      server.core.originate(
          new Op.Modify(bob, List.of(new Edit.Replace("jpegPhoto", List.of(new byte[1 << 20])))));
    }
  }

  private static WriteGuard onEachPlan(Runnable action) {
    return new PermissiveGuard() {
      @Override
      public List<Mod> amend(Entry current, List<Mod> mods) {
        action.run();
        return mods;
      }
    };
  }

  private Mod adding(String attribute, String prefix, int count) {
    return mod(
        Mod.Kind.ADD,
        attribute,
        IntStream.range(0, count).mapToObj(i -> bytes(prefix + i)).toList());
  }

  private Mod mod(Mod.Kind kind, String attribute, List<byte[]> values) {
    return new Mod(kind, server.directory.schema().attr(attribute), values);
  }

  private CompletableFuture<WriteResult> write(String dn, Mod mod, WriteGuard guard) {
    return write(dn, mod, WriteOptions.NONE, guard);
  }

  private CompletableFuture<WriteResult> write(
      String dn, Mod mod, WriteOptions options, WriteGuard guard) {
    return server.writer.write(new ParsedWrite.Modify(Dn.of(dn), List.of(mod)), options, guard);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
