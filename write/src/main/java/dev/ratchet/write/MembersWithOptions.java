package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.MemberText;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.schema.Attr;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.ValueList;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the values of {@code member;lang-de} and the like, which an old import may have stored as
 * plain text, into members. No client can write such a value any more.
 */
final class MembersWithOptions {
  private static final System.Logger LOG = System.getLogger("dev.ratchet.directory");

  private static final WriteOptions PERMISSIVE = new WriteOptions(null, false, false, true, false);

  private final Directory directory;
  private final Writer writer;

  MembersWithOptions(Directory directory, Writer writer) {
    this.directory = directory;
    this.writer = writer;
  }

  /** False if it is worth trying again. */
  boolean rewriteAll() throws InterruptedException, ExecutionException {
    boolean done = true;
    for (MemberKind kind : MemberKind.values()) {
      Attr plain = directory.schema().attr(kind.attribute());
      byte[] term = directory.published().catalog().termOfSeveral(plain.type());
      if (term == null) {
        return false;
      }
      for (long id : directory.published().store().term(term)) {
        done &= !(directory.get(id) instanceof Entry group) || rewrite(group, kind, plain);
      }
    }
    return done;
  }

  private boolean rewrite(Entry group, MemberKind kind, Attr plain)
      throws InterruptedException, ExecutionException {
    List<Mod> mods = new ArrayList<>(0);
    Map<ByteBuffer, byte[]> members = new LinkedHashMap<>();
    for (Attribute attribute : group.attributes()) {
      if (plain.includes(attribute.attr())) {
        mods.add(new Mod(Mod.Kind.DELETE, attribute.attr(), List.of()));
        attribute.values().stream()
            .flatMap(value -> Stream.ofNullable(presentName(kind, plain, value)))
            .forEach(value -> members.putIfAbsent(ValueList.normal(plain, value), value));
      }
    }
    if (mods.isEmpty()) {
      return true;
    }
    WriteOptions options = PERMISSIVE.unlessChanged(List.of(group));
    if (!members.isEmpty()) {
      mods.add(new Mod(Mod.Kind.ADD, plain, List.copyOf(members.values())));
      // Another server may have done this already, and a client removed a member since.
      options = options.backdated(Long.MAX_VALUE);
    }
    WriteResult result =
        writer.write(new ParsedWrite.Modify(group.dn(), mods), options, WriteGuard.NONE).get();
    if (result.saved()) {
      LOG.log(
          System.Logger.Level.INFO,
          "made members of the values of {0} with options in {1}",
          plain,
          group);
    }
    // Values that all name deleted entries stay, if the group may not be empty.
    return result.saved() || result.code().equals(ResultCode.OBJECT_CLASS_VIOLATION);
  }

  /** The text meant whoever had the name when it was imported. Null if that entry is deleted. */
  private byte @Nullable [] presentName(MemberKind kind, Attr plain, byte[] value) {
    Edit.MemberName text = new Edit.MemberName(kind, plain.type().normalize(value), value, true);
    NameResolver resolver = new NameResolver(new EntryFinder(directory.published()));
    return MemberText.of(text, EntryState.IMPORTED, resolver).referent() instanceof Referent named
        ? named.shown()
        : null;
  }
}
