package dev.ratchet.ldap.operation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.model.SessionToken;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.route.NumberCheck;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Edits the entries in a reply's read controls (RFC 4527) on their way between two servers. */
final class ReadEntries {
  private static final String NUMBER = Types.USN_CHANGED.name();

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
   * Replaces the writer's uSNChanged and its date of a group, for a write that this server shows.
   * What is read here is that write's if the writer, which has all that this server has, still has
   * its own. Any other value could let the client's next assertion pass over an unseen write.
   */
  static CompletableFuture<LdapReply> withOwnNumber(
      LdapReply reply,
      ServingRun run,
      SessionToken writer,
      Function<NumberCheck, CompletableFuture<Boolean>> ask) {
    reply.editControl(
        RequestControl.PRE_READ.oid, entry -> with(entry, Map.of(NUMBER, unknown(NUMBER))));
    if (!(reply.control(RequestControl.POST_READ.oid) instanceof byte[] after)
        || NumberCheck.OWN_ATTRIBUTES.stream().allMatch(name -> valueIn(after, name) == null)) {
      return completedFuture(reply);
    }
    return completedFuture(after)
        .thenComposeAsync(_ -> ownValues(after, run, writer, ask), run.pool)
        // The write is saved, whatever has gone wrong since.
        .exceptionally(_ -> Map.of(NUMBER, unknown(NUMBER)))
        .thenApply(
            own -> reply.editControl(RequestControl.POST_READ.oid, entry -> with(entry, own)));
  }

  private static CompletableFuture<Map<String, byte[]>> ownValues(
      byte[] after,
      ServingRun run,
      SessionToken writer,
      Function<NumberCheck, CompletableFuture<Boolean>> ask) {
    Entry entry = run.directory.get(nameOf(after));
    List<String> names =
        (entry != null && entry.row().isGroup() ? NumberCheck.OWN_ATTRIBUTES : List.of(NUMBER))
            .stream().filter(name -> valueIn(after, name) != null).toList();
    Map<String, byte[]> unknown = names.stream().collect(toMap(name -> name, ReadEntries::unknown));
    if (entry == null || names.isEmpty()) {
      return completedFuture(unknown);
    }
    Map<String, byte[]> own =
        names.stream()
            .collect(
                toMap(name -> name, name -> entry.values(entry.schema().attr(name)).getFirst()));
    byte[] theirs = Objects.requireNonNull(valueIn(after, names.getFirst()));
    return ask.apply(new NumberCheck(writer, entry.id(), theirs))
        .exceptionally(_ -> false)
        .thenApply(holds -> holds ? own : unknown);
  }

  /** No entry that has been written has this value. */
  private static byte[] unknown(String name) {
    return (name.equals(NUMBER) ? "0" : "19700101000000.0Z").getBytes(UTF_8);
  }

  private static Dn nameOf(byte[] entry) {
    return Dn.of(new BerReader(entry).enter(Tag.SEARCH_ENTRY).text(Tag.OCTETS));
  }

  private static byte @Nullable [] valueIn(byte[] entry, String name) {
    BerReader in = new BerReader(entry).enter(Tag.SEARCH_ENTRY);
    in.enter(Tag.OCTETS);
    for (BerReader attributes = in.enter(Tag.SEQUENCE); attributes.hasMore(); ) {
      BerReader attribute = attributes.enter(Tag.SEQUENCE);
      if (attribute.text(Tag.OCTETS).equalsIgnoreCase(name)) {
        return attribute.enter(Tag.SET).octets(Tag.OCTETS);
      }
    }
    return null;
  }

  private static byte[] with(byte[] entry, Map<String, byte[]> values) {
    Map<String, byte[]> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    byName.putAll(values);
    return edit(
        entry,
        (name, held) -> byName.get(name) instanceof byte[] value ? attribute(name, value) : held);
  }

  private static byte[] attribute(String name, byte[] value) {
    BerWriter out = new BerWriter(64);
    out.text(Tag.OCTETS, name);
    int values = out.begin(Tag.SET);
    out.octets(Tag.OCTETS, value);
    out.end(values);
    return out.toArray();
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
