package dev.ratchet.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A read-only server that is cut off goes on serving after its enrolment is deleted. So its permits
 * are first copied to an entry of their own, a <i>removal</i>, by which commands go on naming it.
 */
public final class EnrolmentRemovals {
  /** In a removal's name, after the enrolment's. */
  public static final String MARK = " removed as ";

  public static final String CERTIFICATE = "ratchetFollowerCertificate";
  public static final String SOURCE_KEY = "ratchetSourceKey";

  private static final Dn CONFIG = Dn.of("cn=config");

  private final Directory directory;
  private final Writer writer;

  EnrolmentRemovals(Directory directory, Writer writer) {
    this.directory = directory;
    this.writer = writer;
  }

  static boolean mayConcern(ParsedWrite update) {
    return update.deletes() && update.dn().parent().equals(CONFIG);
  }

  /** Makes an administrator's delete. If that is refused, the removal is taken back. */
  CompletableFuture<WriteResult> around(
      Dn deleted, Supplier<CompletableFuture<WriteResult>> delete) {
    if (!(directory.get(deleted) instanceof Entry enrolment) || !needsRemoval(enrolment)) {
      return delete.get();
    }
    ParsedWrite.Add removal = removalOf(enrolment);
    return write(removal)
        .thenComposeAsync(kept ->
            !kept.saved()
                ? completedFuture(kept)
                : delete
                    .get()
                    .thenComposeAsync(result ->
                        result.saved() || result.code().equals(ResultCode.TIME_LIMIT_EXCEEDED)
                            ? completedFuture(result)
                            : write(new ParsedWrite.Delete(removal.dn())).thenApply(_ -> result)));
  }

  private CompletableFuture<WriteResult> write(ParsedWrite update) {
    return writer.write(update, WriteOptions.NONE, WriteGuard.NONE);
  }

  private boolean needsRemoval(Entry entry) {
    return entry.hasClass(Configuration.ENROLMENT_CLASS)
        && !nameOf(entry).contains(MARK)
        && !entry.values(Types.PERMIT.attr()).isEmpty();
  }

  private ParsedWrite.Add removalOf(Entry enrolment) {
    String name = nameOf(enrolment).split(Place.CONFLICT_MARK, 2)[0] + MARK + UUID.randomUUID();
    Attr certificate = directory.schema().attr(CERTIFICATE);
    return new ParsedWrite.Add(
        CONFIG.child(Rdn.of(Types.CN, name)),
        List.of(
            text("objectClass", Configuration.ENROLMENT_CLASS),
            text(Types.CN.name(), name),
            text(SOURCE_KEY, "none"),
            new Mod(Mod.Kind.ADD, certificate, enrolment.values(certificate)),
            new Mod(Mod.Kind.ADD, Types.PERMIT.attr(), enrolment.values(Types.PERMIT.attr()))));
  }

  private Mod text(String attribute, String value) {
    return new Mod(
        Mod.Kind.ADD, directory.schema().attr(attribute), List.of(value.getBytes(UTF_8)));
  }

  public static String nameOf(Entry enrolment) {
    return new String(enrolment.dn().rdn().avas().getFirst().value(), UTF_8);
  }
}
