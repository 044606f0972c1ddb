package dev.ratchet.security.signin;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** What a sign-in writes to its account. No access rule limits it. */
class OwnWrite implements WriteGuard {
  private final long id;
  private final Dn dn;
  private final Predicate<Entry> stillWanted;

  /** {@code stillWanted} is asked about the account as the write finds it. */
  OwnWrite(Entry account, Predicate<Entry> stillWanted) {
    this(account.id(), account.dn(), stillWanted);
  }

  OwnWrite(long id, Dn dn, Predicate<Entry> stillWanted) {
    this.id = id;
    this.dn = dn;
    this.stillWanted = stillWanted;
  }

  /** Completes with whether it was saved. */
  final CompletableFuture<Boolean> submit(Writer writer, List<Mod> mods) {
    return submit(writer, mods, WriteOptions.NONE);
  }

  final CompletableFuture<Boolean> submit(Writer writer, List<Mod> mods, WriteOptions options) {
    return writer
        .write(new ParsedWrite.Modify(dn, mods), options, this)
        .thenApply(WriteResult::saved);
  }

  @Override
  public final void allow(Entry target) {}

  @Override
  public final boolean readable(Entry entry, AttributeType type) {
    return true;
  }

  @Override
  public final List<Mod> amend(Entry current, List<Mod> given) throws Refusal {
    if (current.id() != id || !stillWanted.test(current)) {
      throw Refusal.of(ResultCode.ASSERTION_FAILED, "the account has changed meanwhile");
    }
    return given;
  }
}
