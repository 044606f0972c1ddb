package dev.ratchet.reconcile.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.RecycleBin.Choice;
import dev.ratchet.directory.recycle.RecycleBin.Item;
import dev.ratchet.directory.recycle.SubtreeChoice;
import dev.ratchet.model.Stamp;
import dev.ratchet.platform.Wording;
import dev.ratchet.reconcile.api.Refusal;
import dev.ratchet.reconcile.api.Undo.DeletedEntries;
import dev.ratchet.reconcile.api.Undo.DeletedEntry;
import dev.ratchet.reconcile.api.Undo.EntryOutcome;
import dev.ratchet.reconcile.api.Undo.EntryOutcomes;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Times;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The recycle bin as an operator uses it, for one request. */
public final class Undeletes {
  public static final String NAME_TAKEN = "another entry has this name";
  private static final int LISTED_CHANGES = 40;

  private final Directory directory;
  private final RecycleBin bin;

  public Undeletes(Directory directory) {
    this.directory = directory;
    bin = new RecycleBin(directory);
  }

  /** The newest deletes. {@code under} and {@code since} may be empty. */
  public DeletedEntries list(String under, String since, long limit) {
    Dn top = dn(under);
    long from = since.isEmpty() ? Long.MIN_VALUE : time(since).toEpochMilli();
    return describe(
        bin.newest(
            item ->
                directory.schema().isWithin(item.dn(), top)
                    && item.deletion().stamp().timeMillis() >= from,
            Math.clamp(limit, 1, Integer.MAX_VALUE)));
  }

  /** What an undelete would bring back, in order. {@code entry} is a DN or an entryUUID. */
  public DeletedEntries plan(String entry, boolean subtree, String since) {
    requireSettledBin(directory);
    Instant from = since.isEmpty() ? null : time(since);
    Dn dn = entry.contains("=") ? dn(entry) : null;
    if (subtree && live(entry, dn) instanceof Entry live) {
      SubtreeChoice below = new SubtreeChoice(directory, live.id(), from);
      if (below.isFound()) {
        return describe(below);
      }
    }
    Item found = dn != null ? bin.lastHolder(dn) : bin.withUuid(entry);
    if (found == null) {
      throw new Refusal(Refusal.Kind.NOT_FOUND, "the recycle bin does not hold " + entry);
    }
    return subtree
        ? describe(new SubtreeChoice(directory, found.id(), from))
        : describe(new Choice(List.of(found), 0));
  }

  /** An entry on its way to the bin would seem to be gone for good. */
  public static void requireSettledBin(Directory directory) {
    if (new RecycleBin(directory).isFilling()) {
      throw new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "a large tree delete is still under way; try again when it has ended");
    }
  }

  private @Nullable Entry live(String entry, @Nullable Dn dn) {
    try {
      return dn != null ? directory.get(dn) : directory.get(UUID.fromString(entry));
    } catch (IllegalArgumentException e) {
      throw Refusal.invalid(entry + " is neither a DN nor an entryUUID");
    }
  }

  private DeletedEntries describe(SubtreeChoice subtree) {
    if (!subtree.undecided().isEmpty()) {
      throw new Refusal(
          Refusal.Kind.AMBIGUOUS,
          "these deletes were not one tree delete, so nothing was brought back. Give the time of"
              + " the first one to undo with --since.\n"
              + changes(subtree.undecided()));
    }
    return describe(subtree.choice());
  }

  /** A line for each change, newest first. */
  private String changes(List<Item> newestFirst) {
    Map<Stamp, List<Item>> changes = new LinkedHashMap<>();
    for (Item item : newestFirst) {
      changes.computeIfAbsent(item.deletion().stamp(), _ -> new ArrayList<>()).add(item);
    }
    List<String> lines = new ArrayList<>();
    for (List<Item> items : changes.values().stream().limit(LISTED_CHANGES).toList()) {
      DeletedEntry first = describe(items.getFirst());
      lines.add(
          Wording.safe(
              "  %s  %s%s, by %s"
                  .formatted(
                      Instant.ofEpochMilli(items.getFirst().deletion().stamp().timeMillis()),
                      first.dn(),
                      items.size() > 1 ? " and " + (items.size() - 1) + " more" : "",
                      first.by())));
    }
    if (changes.size() > LISTED_CHANGES) {
      lines.add("  'ratchet deleted' lists the earlier ones.");
    }
    return String.join("\n", lines);
  }

  public EntryOutcomes undelete(DeletedEntries request, OperatorWrites writes) {
    return new EntryOutcomes(
        Waves.run(
            request.entries(),
            entry -> dn(entry.dn()).size(),
            entry -> bin.recordBytes(entry.id()),
            entry -> {
              WriteResult result =
                  writes.write(
                      new ParsedWrite.Undelete(dn(entry.dn()), entry.id()), WriteOptions.NONE);
              return result.saved()
                  ? new EntryOutcome(entry.dn(), "undeleted", "")
                  : new EntryOutcome(entry.dn(), "", explain(result));
            }));
  }

  public static String explain(WriteResult refused) {
    return refused.code().equals(ResultCode.ENTRY_ALREADY_EXISTS) && refused.message().isEmpty()
        ? NAME_TAKEN
        : refused.message() + " (" + refused.code().getName() + ")";
  }

  public static Dn dn(String text) {
    if (Dn.parseOrNull(text) instanceof Dn dn) {
      return dn;
    }
    throw Refusal.invalid(text + " is not a DN");
  }

  private static Instant time(String text) {
    try {
      return Times.ofIso(text);
    } catch (IllegalArgumentException e) {
      throw Refusal.invalid(String.valueOf(e.getMessage()));
    }
  }

  private DeletedEntries describe(Choice choice) {
    return new DeletedEntries(
        choice.items().stream().map(this::describe).toList(), choice.others());
  }

  private DeletedEntry describe(Item item) {
    long author = item.deletion().author();
    return new DeletedEntry(
        item.id(),
        item.uuid().toString(),
        item.dn().toString(),
        Wording.time(Instant.ofEpochMilli(item.deletion().stamp().timeMillis())),
        author == EntryId.NONE
            ? "an operator's command"
            : directory.get(author) != null || bin.get(author) != null
                ? bin.nameOf(author).toString()
                : "an account that is gone",
        "");
  }
}
