package dev.ratchet.ldap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.capacity.DiskPool;
import dev.ratchet.ldap.capacity.DiskWatch;
import dev.ratchet.ldap.capacity.Timeline;
import dev.ratchet.schema.Dn;
import dev.ratchet.store.ReadLimit;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests for entries that are not in the cache. */
class ColdReadTest {
  @TempDir Path home;
  @AutoClose Clinic clinic;

  @BeforeEach
  void open() throws Exception {
    clinic = new Clinic(home);
  }

  @Test
  void memoryAloneGivesOnlyWhatWasReadBefore() {
    long id = entry(7).id();
    assertThat(ReadLimit.MEMORY_ONLY.call(() -> entry(7)).id()).isEqualTo(id);
    assertThatThrownBy(() -> ReadLimit.MEMORY_ONLY.call(() -> entry(8)))
        .isInstanceOf(ReadLimit.Exceeded.class);
    long people = entry(7).parentId();
    assertThatThrownBy(
            () -> ReadLimit.MEMORY_ONLY.call(() -> clinic.directory.children(people, 1_000)))
        .isInstanceOf(ReadLimit.Exceeded.class);
  }

  @Test
  void eachReadIsMadeByTheFirstThreadThatMayMakeIt() throws Exception {
    givePhoto(9);
    try (ExecutorService large =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name("large").factory())) {
      DiskPool pool = new DiskPool(new DiskWatch(() -> 0), large);
      assertThat(readerOf(8, pool).join()).startsWith("ldap-disk-");
      assertThat(readerOf(8, pool)).isCompletedWithValue(Thread.currentThread().getName());
      assertThat(readerOf(9, pool).join()).isEqualTo("large");
      pool.close();
    }
  }

  @Test
  void aNetworkThreadReadsFilesOnlyWhileNothingHasBeenSlow() throws Exception {
    givePhoto(9);
    AtomicLong nanos = new AtomicLong();
    DiskWatch watch = new DiskWatch(nanos::get);
    assertThat(watch.forNetworkThreads()).isEqualTo(ReadLimit.MEMORY_ONLY);
    nanos.set(Duration.ofMinutes(1).toNanos());
    watch.look(); // It may find that this thread has read from the disk.
    nanos.set(Duration.ofMinutes(2).toNanos());
    watch.look();
    assertThat(watch.forNetworkThreads()).isEqualTo(ReadLimit.SMALL_RECORDS);
    assertThatThrownBy(() -> watch.read(ReadLimit.SMALL_RECORDS, () -> entry(9)))
        .isInstanceOf(ReadLimit.Exceeded.class);
    assertThat(watch.forNetworkThreads()).isEqualTo(ReadLimit.MEMORY_ONLY);
  }

  @Test
  void aReadThatMeetsTheWriterSendsNoOtherReadToThePool() {
    DiskWatch watch = new DiskWatch(System::nanoTime, () -> 0);
    // A thread of its own has no earlier look.
    CompletableFuture.runAsync(watch::look, Thread.ofPlatform()::start).join();
    assertThatThrownBy(() ->
            watch.read(
                ReadLimit.SMALL_RECORDS,
                () -> {
                  ReadLimit.requireWaiting();
                  return true;
                }))
        .isInstanceOf(ReadLimit.Exceeded.class);
    assertThat(watch.forNetworkThreads()).isEqualTo(ReadLimit.SMALL_RECORDS);
  }

  @Test
  void aRareReadOfTheDiskSendsNoOtherReadToThePool() {
    AtomicLong nanos = new AtomicLong();
    AtomicLong pages = new AtomicLong();
    DiskWatch watch = new DiskWatch(nanos::get, pages::get);
    nanos.set(Duration.ofMinutes(1).toNanos());
    IntFunction<ReadLimit> afterThousandReads =
        fromDisk -> {
          for (int i = 0; i < 1_000; i++) {
            watch.read(ReadLimit.SMALL_RECORDS, () -> true);
          }
          pages.addAndGet(fromDisk);
          nanos.addAndGet(Duration.ofMillis(100).toNanos());
          watch.look();
          return watch.forNetworkThreads();
        };
    for (int i = 0; i < 100; i++) {
      assertThat(afterThousandReads.apply(2)).isEqualTo(ReadLimit.SMALL_RECORDS);
    }
    assertThat(afterThousandReads.apply(50)).isEqualTo(ReadLimit.MEMORY_ONLY);
    assertThat(IntStream.generate(() -> 2).limit(100).mapToObj(afterThousandReads))
        .startsWith(ReadLimit.MEMORY_ONLY)
        .endsWith(ReadLimit.SMALL_RECORDS);
  }

  @Test
  void aSearchThatIsBegunAgainSendsEachEntryOnce() throws Exception {
    byte[] photo = givePhoto(1_900);
    try (LDAPConnection client = clinic.as(1)) {
      var found =
          client
              .search(Clinic.BASE, SearchScope.SUB, "(|(uid=u1)(uid=u1500)(uid=u1900))")
              .getSearchEntries();
      assertThat(found)
          .map(SearchResultEntry::getDN)
          .containsExactlyInAnyOrder(Clinic.user(1), Clinic.user(1_500), Clinic.user(1_900));
      assertThat(found)
          .filteredOn(entry -> entry.hasAttribute("jpegPhoto"))
          .map(entry -> entry.getAttributeValueBytes("jpegPhoto"))
          .containsExactly(photo);
      assertThat(client.compare(Clinic.user(1_900), "uid", "u1900").compareMatched()).isTrue();
      client.bind(Clinic.user(1_900), "secret-1900");
    }
  }

  private CompletableFuture<String> readerOf(int user, DiskPool pool) {
    return pool.read(
        new Timeline(0),
        () -> {
          assertThat(entry(user)).hasToString(Clinic.user(user));
          return Thread.currentThread().getName();
        });
  }

  private Entry entry(int user) {
    return clinic.directory.get(Dn.of(Clinic.user(user)));
  }

  /** Too large for the cache. */
  private byte[] givePhoto(int user) throws Exception {
    byte[] photo = new byte[1 << 20];
    try (LDAPConnection admin = clinic.admin()) {
      admin.modify(Clinic.user(user), new Modification(ModificationType.ADD, "jpegPhoto", photo));
    }
    return photo;
  }
}
