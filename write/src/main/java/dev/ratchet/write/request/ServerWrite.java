package dev.ratchet.write.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Sha256;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A write that no LDAP request describes, in a form that can be passed to the owner. */
public sealed interface ServerWrite {
  /** No LDAP operation has one of these tags. */
  int COMMAND = 0;

  int GRACE_USE = 1;

  int NEXT_CUT = 2;

  ParsedWrite update();

  WriteOptions options();

  byte[] encode();

  /** Null if the message is an LDAP request. */
  static @Nullable ServerWrite decode(byte[] message, Directory directory) throws LDAPException {
    ByteReader in = new ByteReader(message);
    return switch (in.unsignedByte()) {
      case COMMAND -> Command.read(in, directory);
      case GRACE_USE ->
          new GraceUse(in.fixed64(), Dn.of(in.text()), in.text(), in.fixed64(), in.fixed64());
      case NEXT_CUT -> new NextCut(in.bytes(), in.bytes());
      default -> null;
    };
  }

  /** Counts a sign-in with an expired password, unless the limit has been reached since then. */
  record GraceUse(long account, Dn dn, String time, long expiredAt, long limit)
      implements ServerWrite {
    @Override
    public ParsedWrite update() {
      Mod use =
          new Mod(Mod.Kind.ADD, Types.PWD_GRACE_USE_TIME.attr(), List.of(time.getBytes(UTF_8)));
      return new ParsedWrite.Modify(dn, List.of(use));
    }

    @Override
    public WriteOptions options() {
      return WriteOptions.NONE;
    }

    @Override
    public byte[] encode() {
      ByteWriter out = new ByteWriter().unsignedByte(GRACE_USE).fixed64(account);
      return out.text(dn.toString()).text(time).fixed64(expiredAt).fixed64(limit).toArray();
    }
  }

  /**
   * Gives the change log its next cut.
   *
   * @param follows the {@link #digest} of the one that must still be the latest
   */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  record NextCut(byte[] follows, byte[] cut) implements ServerWrite {
    public static byte[] digest(byte @Nullable [] cut) {
      return cut == null ? new byte[0] : Sha256.newDigest().digest(cut);
    }

    @Override
    public ParsedWrite update() {
      Mod next = new Mod(Mod.Kind.REPLACE, Types.CHANGE_LOG_CUT.attr(), List.of(cut));
      return new ParsedWrite.Modify(Dn.of("cn=config"), List.of(next));
    }

    @Override
    public WriteOptions options() {
      return WriteOptions.NONE.needingOwner();
    }

    @Override
    public byte[] encode() {
      return new ByteWriter().unsignedByte(NEXT_CUT).bytes(follows).bytes(cut).toArray();
    }
  }

  /** The write of an operator's command or of a page. It asks for no read control. */
  record Command(ParsedWrite update, WriteOptions options) implements ServerWrite {
    @Override
    public byte[] encode() {
      ByteWriter out = ParsedWriteCodec.write(update, new ByteWriter().unsignedByte(COMMAND));
      out.text(Objects.toString(options.assertion(), ""))
          .flag(options.permissiveModify())
          .flag(options.treeDelete());
      new Author(EntryId.NONE, options.command()).write(out);
      return out.flag(options.sharesNumbers())
          .list(
              options.names().entrySet(),
              (name, to) -> to.fixed64(name.getKey()).text(name.getValue().toString()))
          .list(
              options.backdatedTo().stream().boxed().toList(), (version, to) -> to.fixed64(version))
          .list(options.unchanged(), (seen, to) -> to.fixed64(seen.id()).bytes(digest(seen)))
          .toArray();
    }

    private static Command read(ByteReader in, Directory directory) throws LDAPException {
      ParsedWrite update = ParsedWriteCodec.read(in, directory.schema());
      String assertion = in.text();
      WriteOptions options =
          new WriteOptions(
                  assertion.isEmpty() ? null : Filter.create(assertion),
                  false,
                  false,
                  in.flag(),
                  in.flag())
              .by(Author.read(in).command());
      options =
          (in.flag() ? options.sharingNumbers() : options)
              .unlessRenamed(
                  in.list(name -> Map.entry(name.fixed64(), Dn.of(name.text()))).stream()
                      .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
      for (long version : in.list(ByteReader::fixed64)) {
        options = options.backdated(version);
      }
      List<Entry> unchanged = new ArrayList<>();
      for (int left = in.count(); left > 0; left--) {
        if (!(directory.get(in.fixed64()) instanceof Entry now)
            || !Arrays.equals(digest(now), in.bytes())) {
          throw Refusal.of(ResultCode.ASSERTION_FAILED, update.dn() + " has changed meanwhile");
        }
        unchanged.add(now);
      }
      return new Command(update, options.unlessChanged(unchanged));
    }

    /** Of the name and the stored values, since each server has its own uSNChanged. */
    private static byte[] digest(Entry entry) {
      ByteWriter out = new ByteWriter().text(entry.dn().toString());
      entry.attributes().stream()
          .flatMap(held ->
              held.values().stream()
                  .map(value -> new ByteWriter().text(held.attr().name()).bytes(value).toArray()))
          .sorted(Arrays::compare)
          .forEach(out::raw);
      return Sha256.newDigest().digest(out.toArray());
    }
  }
}
