package dev.ratchet.interop.exporting;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.load.ExternalSort;
import dev.ratchet.interop.ldif.LdifWriter;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Keys;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;

/**
 * Gathers an export's groups without looking up a single member. A membership is stored with the
 * member, so each entry that the scan passes files a line under each of its groups, and a sort
 * brings every group's lines together behind the rest of its text.
 */
final class GroupSpool implements AutoCloseable {
  private static final List<MemberKind> LINKED_KINDS =
      List.of(MemberKind.MEMBER, MemberKind.UNIQUE_MEMBER);

  private final ExternalSort sort;

  /** The group whose record is being written. */
  private long open = EntryId.NONE;

  GroupSpool(Path scratch) throws IOException {
    sort = new ExternalSort(scratch);
  }

  /** {@code text} is the group's record without the members that it holds by reference. */
  void addGroup(Entry group, LdifWriter text) {
    sort.add(Keys.number(group.id()), text.toArray());
  }

  void addMemberships(Entry member, Function<Entry, byte[]> naming) {
    for (MemberKind kind : LINKED_KINDS) {
      long[] groups = member.linkedGroups(kind);
      if (groups.length > 0) {
        byte[] line = new LdifWriter().field(kind.attribute(), naming.apply(member)).toArray();
        for (long group : groups) {
          sort.add(
              new ByteWriter(17)
                  .fixed64(group)
                  .unsignedByte(kind.code())
                  .fixed64(member.id())
                  .toArray(),
              line);
        }
      }
    }
  }

  /** Lines of a group that was not added, because it is deleted or already written, are dropped. */
  void writeTo(OutputStream out) throws IOException {
    sort.drain((key, text) -> {
      try {
        if (key.length == Long.BYTES) {
          endRecord(out);
          open = Keys.numberAt(key, 0);
        }
        if (Keys.numberAt(key, 0) == open) {
          out.write(text);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
    endRecord(out);
  }

  private void endRecord(OutputStream out) throws IOException {
    if (open != EntryId.NONE) {
      out.write('\n');
    }
  }

  @Override
  public void close() throws IOException {
    sort.close();
  }
}
