package dev.ratchet.directory.migrate;

import com.unboundid.ldap.sdk.ResultCode;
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
import dev.ratchet.store.Ids;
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
record MembersWithOptions(Entries directory) implements Repair {
  private static final System.Logger LOG = System.getLogger("dev.ratchet.directory");

  @Override
  public long @Nullable [] suspects() {
    Ids found = new Ids();
    for (MemberKind kind : MemberKind.values()) {
      byte[] term =
          directory
              .published()
              .catalog()
              .termOfSeveral(directory.schema().attr(kind.attribute()).type());
      if (term == null) {
        return null;
      }
      found.addAll(directory.published().store().term(term));
    }
    return found.toArray();
  }

  @Override
  public boolean mend(Entry entry, Mender mender) throws InterruptedException, ExecutionException {
    boolean done = true;
    for (MemberKind kind : MemberKind.values()) {
      done &= !(directory.get(entry.id()) instanceof Entry group) || rewrite(group, kind, mender);
    }
    return done;
  }

  private boolean rewrite(Entry group, MemberKind kind, Mender mender)
      throws InterruptedException, ExecutionException {
    Attr plain = directory.schema().attr(kind.attribute());
    List<Values> mods = new ArrayList<>(0);
    Map<ByteBuffer, byte[]> members = new LinkedHashMap<>();
    for (Attribute attribute : group.attributes()) {
      if (plain.includes(attribute.attr())) {
        mods.add(new Values(/* add= */ false, attribute.attr(), List.of()));
        attribute.values().stream()
            .flatMap(value -> Stream.ofNullable(presentName(kind, plain, value)))
            .forEach(value ->
                members.putIfAbsent(ByteBuffer.wrap(plain.type().normalize(value)), value));
      }
    }
    if (mods.isEmpty()) {
      return true;
    }
    if (!members.isEmpty()) {
      mods.add(new Values(/* add= */ true, plain, List.copyOf(members.values())));
    }
    ResultCode result =
        mender.make(
            new Mending(group, mods, /* backdated= */ !members.isEmpty(), /* ifUnchanged= */ true));
    if (result.equals(ResultCode.SUCCESS)) {
      LOG.log(
          System.Logger.Level.INFO,
          "made members of the values of {0} with options in {1}",
          plain,
          group);
    }
    // Values that all name deleted entries stay, if the group may not be empty.
    return result.equals(ResultCode.SUCCESS) || result.equals(ResultCode.OBJECT_CLASS_VIOLATION);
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
