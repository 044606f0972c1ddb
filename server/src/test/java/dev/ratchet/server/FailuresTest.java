package dev.ratchet.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.model.MalformedException;
import dev.ratchet.model.NewerFormatException;
import dev.ratchet.platform.Failures;
import dev.ratchet.store.DamagedStoreException;
import dev.ratchet.transfer.storage.Damage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Only damage may cost a server its data directory. */
final class FailuresTest {
  @Test
  void corruptionIsDamageButAFullDiskIsNot() {
    var damage = new UncheckedIOException(new DamagedStoreException("a checksum is wrong"));
    assertThat(Damage.isDamage(new CompletionException(damage))).isTrue();
    assertThat(Damage.isDamage(fromTheStore(Status.Code.IOError))).isFalse();
    assertThat(Failures.describe(fromTheStore(Status.Code.IOError))).isEqualTo("the store failed");
  }

  @Test
  void filesOfANewerRatchetAreKept() {
    var newer = new NewerFormatException("control record 9");
    assertThat(Damage.isDamage(Damage.ofUnreadableDisk(newer))).isFalse();
    var torn = new MalformedException("the entries and the journal are from different moments");
    assertThat(Damage.isDamage(Damage.ofUnreadableDisk(torn))).isTrue();
  }

  private static Throwable fromTheStore(Status.Code code) {
    var cause = new RocksDBException(new Status(code, Status.SubCode.None, ""));
    return new CompletionException(
        new UncheckedIOException(new IOException("the store failed", cause)));
  }
}
