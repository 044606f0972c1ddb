package dev.ratchet.changelog;

import dev.ratchet.directory.Directory;
import dev.ratchet.history.Event;
import dev.ratchet.history.HistoryStore;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The latest cut is an attribute of cn=config, which only the owner writes. The earlier ones are
 * that attribute's history.
 */
public record StoredCuts(
    Directory directory,
    HistoryStore history,
    Function<ServerWrite, CompletableFuture<WriteResult>> route)
    implements Cuts {
  /** It needs no history, so any server can tell. */
  public static @Nullable Latest latestIn(Directory directory) {
    return Objects.requireNonNull(directory.get(EntryId.CONFIG))
                    .state()
                    .attribute(Types.CHANGE_LOG_CUT.name())
                instanceof AttributeState.Whole cut
            && cut.count() > 0
        ? new Latest(cut.values().getFirst(), cut.stamp().origin(), cut.stamp().originUsn())
        : null;
  }

  @Override
  public @Nullable Latest latest() {
    return latestIn(directory);
  }

  @Override
  public byte[] get(Cut.Link link) {
    List<Event> found = new ArrayList<>();
    history.read(link.origin(), link.usn() - 1, link.usn(), found::add);
    return found.getFirst().values().getFirst().after().getFirst();
  }

  @Override
  public boolean append(@Nullable Latest previous, byte[] stored) {
    byte[] follows = ServerWrite.NextCut.digest(previous == null ? null : previous.stored());
    return route.apply(new ServerWrite.NextCut(follows, stored)).join().saved();
  }
}
