package dev.ratchet.ldap.operation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.model.Format;
import dev.ratchet.model.SessionToken;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.route.NumberCheck;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Edits the entries in a reply's read controls (RFC 4527) on their way between two servers. */
final class ReadEntries {
  private static final String NUMBER = Types.USN_CHANGED.name();

  /** No entry that has been written has this uSNChanged. */
  private static final long NO_NUMBER = 0;

  private ReadEntries() {}

  /** No secret may reach a read-only server, whoever its client is. */
  static LdapReply withoutSecrets(LdapReply reply, Schema schema) {
    BiFunction<String, byte[], byte @Nullable []> open =
        (name, attribute) -> ReadAccess.secret(schema.attr(name).type()) ? null : attribute;
    return reply
        .editControl(RequestControl.PRE_READ.oid, entry -> edit(entry, open))
        .editControl(RequestControl.POST_READ.oid, entry -> edit(entry, open));
  }

  /**
   * Replaces the writer's uSNChanged, for a write that this server shows. The number that is read
   * here is that write's if the writer, which has all that this server has, still has its own. Any
   * other number could let the client's next assertion pass over a write that it has not seen.
   */
  static CompletableFuture<LdapReply> withOwnNumber(
      LdapReply reply,
      ServingRun run,
      SessionToken writer,
      Function<NumberCheck, CompletableFuture<Boolean>> ask) {
    reply.editControl(RequestControl.PRE_READ.oid, entry -> numbered(entry, NO_NUMBER));
    if (!(reply.control(RequestControl.POST_READ.oid) instanceof byte[] after
        && numberIn(after) instanceof Long theirs)) {
      return completedFuture(reply);
    }
    return completedFuture(after)
        .thenComposeAsync(
            _ -> {
              if (run.replica.format() >= Format.SIXTH
                  && run.directory.get(nameOf(after)) instanceof Entry entry) {
                long own = entry.usnChanged();
                return ask.apply(new NumberCheck(writer, entry.id(), theirs))
                    .thenApply(holds -> holds ? own : NO_NUMBER);
              }
              return completedFuture(NO_NUMBER);
            },
            run.pool)
        // The write is saved, whatever has gone wrong since.
        .exceptionally(_ -> NO_NUMBER)
        .thenApply(
            own -> reply.editControl(RequestControl.POST_READ.oid, entry -> numbered(entry, own)));
  }

  private static Dn nameOf(byte[] entry) {
    return Dn.of(new BerReader(entry).enter(Tag.SEARCH_ENTRY).text(Tag.OCTETS));
  }

  private static @Nullable Long numberIn(byte[] entry) {
    BerReader in = new BerReader(entry).enter(Tag.SEARCH_ENTRY);
    in.enter(Tag.OCTETS);
    for (BerReader attributes = in.enter(Tag.SEQUENCE); attributes.hasMore(); ) {
      BerReader attribute = attributes.enter(Tag.SEQUENCE);
      if (attribute.text(Tag.OCTETS).equalsIgnoreCase(NUMBER)) {
        return Long.valueOf(attribute.enter(Tag.SET).text(Tag.OCTETS));
      }
    }
    return null;
  }

  private static byte[] numbered(byte[] entry, long number) {
    BerWriter out = new BerWriter(64);
    out.text(Tag.OCTETS, NUMBER);
    int values = out.begin(Tag.SET);
    out.octets(Tag.OCTETS, Long.toString(number).getBytes(UTF_8));
    out.end(values);
    return edit(entry, (name, held) -> name.equalsIgnoreCase(NUMBER) ? out.toArray() : held);
  }

  /** {@code edit} gets each attribute's name and encoding, and gives null to leave it out. */
  private static byte[] edit(byte[] entry, BiFunction<String, byte[], byte @Nullable []> edit) {
    BerReader in = new BerReader(entry).enter(Tag.SEARCH_ENTRY);
    BerWriter out = new BerWriter(entry.length);
    int whole = out.begin(Tag.SEARCH_ENTRY);
    out.octets(Tag.OCTETS, in.octets(Tag.OCTETS));
    int kept = out.begin(Tag.SEQUENCE);
    for (BerReader attributes = in.enter(Tag.SEQUENCE); attributes.hasMore(); ) {
      byte[] held = attributes.octets(Tag.SEQUENCE);
      if (edit.apply(new BerReader(held).text(Tag.OCTETS), held) instanceof byte[] attribute) {
        out.octets(Tag.SEQUENCE, attribute);
      }
    }
    out.end(kept);
    out.end(whole);
    return out.toArray();
  }
}
