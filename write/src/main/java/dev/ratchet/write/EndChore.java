package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.StoredEnd;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A write by which a server follows up some of a group's ends, unless one has changed meanwhile.
 */
record EndChore(Step step, List<StoredEnd> ends) implements WriteGuard {
  /** Each write reads all of the group's ends, so few large ones cost least. */
  static final int AT_ONCE = 25_000;

  enum Step {
    /** Dates the group, and tells the history that the members have left. */
    ANNOUNCE,

    DISCARD_MEMBERS,
    DISCARD_ENDS,

    /** For members that are purged here, which another server may still undelete. */
    DISCARD_BOTH
  }

  /** A removal has the least version that will do, so it loses to an add that is on its way. */
  CompletableFuture<WriteResult> start(Entry group, Writer writer) {
    Directory directory = writer.directory();
    Map<Long, Dn> members = new HashMap<>();
    for (StoredEnd end : ends) {
      if (step == Step.DISCARD_MEMBERS
          && directory.get(end.end().member()) instanceof Entry member) {
        members.put(member.id(), member.dn());
      }
    }
    List<byte[]> names =
        members.values().stream().map(dn -> dn.toString().getBytes(UTF_8)).toList();
    List<Mod> mods =
        MemberKind.OF_ENTRIES.stream()
            .filter(kind -> group.row().hasMembers(kind) && !names.isEmpty())
            .map(kind -> new Mod(Mod.Kind.DELETE, directory.schema().attr(kind.attribute()), names))
            .toList();
    members.put(group.id(), group.dn());
    WriteOptions options = new WriteOptions(null, false, false, true, false).unlessRenamed(members);
    return writer.write(
        new ParsedWrite.Modify(group.dn(), mods),
        step == Step.ANNOUNCE ? options : options.backdated(Long.MAX_VALUE),
        this);
  }

  void edit(EndEditor editor) throws Refusal {
    if (!ends.stream()
        .allMatch(end -> editor.holds(end) && (step == Step.DISCARD_ENDS || editor.counts(end)))) {
      throw Refusal.of(ResultCode.ASSERTION_FAILED, "an end has changed meanwhile");
    } else if (isNews() && !ends.stream().allMatch(editor::hasCome)) {
      throw Refusal.of(ResultCode.ASSERTION_FAILED, "the time has been corrected meanwhile");
    } else if (step == Step.ANNOUNCE) {
      editor.announce(ends);
    } else if (step == Step.DISCARD_BOTH) {
      ends.forEach(editor::removeWithLinks);
    } else if (step == Step.DISCARD_ENDS) {
      ends.forEach(end -> editor.remove(end.value(), false));
    }
  }

  /** Whether the history is to show it. */
  boolean isNews() {
    return step == Step.ANNOUNCE;
  }

  @Override
  public void allow(Entry target) {}

  @Override
  public boolean readable(Entry entry, AttributeType type) {
    return true;
  }
}
