package dev.ratchet.reconcile.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.RecycleBin.Item;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.reconcile.api.Plans.Claim;
import dev.ratchet.reconcile.api.Plans.Place;
import dev.ratchet.reconcile.api.Plans.Presence;
import dev.ratchet.reconcile.api.Plans.Standing;
import dev.ratchet.reconcile.api.Undo.DeletedEntries;
import dev.ratchet.reconcile.api.Undo.DeletedEntry;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.write.PosixNumber;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Finds which entries of the recycle bin cannot come back as they were deleted. */
public final class UndeletePlan {
  private UndeletePlan() {}

  /** The same entries, each with its problem. */
  public static DeletedEntries of(DeletedEntries chosen, Directory directory) {
    RecycleBin bin = new RecycleBin(directory);
    UniqueSurvey uniques = new UniqueSurvey(directory);
    Map<String, String> problems = new HashMap<>();
    List<Standing> standings = new ArrayList<>();
    for (DeletedEntry entry : chosen.entries()) {
      if (bin.get(entry.id()) instanceof Item item
          && bin.isWithinReach(item)
          && Tombstone.of(directory, entry.id()) instanceof Tombstone kept) {
        Place place =
            Survey.place(
                directory, key(item.parent()), item.parent(), Dn.of(entry.dn()).rdn(), true);
        Entry revived = kept.undeletedAnywhere();
        List<Claim> claims = claims(revived, directory);
        standings.add(
            new Standing(
                key(entry.id()),
                Presence.KEPT,
                entry.id(),
                entry.dn(),
                List.of(place),
                claims,
                List.of(),
                uniques.ofReturning(revived, List.of())));
      } else {
        problems.put(key(entry.id()), RecycleBin.OUT_OF_REACH);
      }
    }
    Planner.plan(standings)
        .obstacles()
        .forEach((key, obstacle) -> problems.put(key, obstacle.text()));
    return new DeletedEntries(
        chosen.entries().stream()
            .map(entry -> entry.with(problems.getOrDefault(key(entry.id()), "")))
            .toList(),
        chosen.others());
  }

  /** In place of an entryUUID, which two tombstones can share. */
  private static String key(long id) {
    return Long.toString(id);
  }

  private static List<Claim> claims(Entry entry, Directory directory) {
    List<Claim> claims = new ArrayList<>(0);
    for (PosixNumber number : PosixNumber.values()) {
      if (number.appliesTo(entry.values(Types.OBJECT_CLASS.attr()), directory.schema())
          && entry.first(number.type().attr()) instanceof byte[] value) {
        String text = new String(value, UTF_8);
        List<String> holders =
            number.holders(directory, value).stream().map(UUID::toString).toList();
        claims.add(new Claim(number, text, holders, text, holders));
      }
    }
    return claims;
  }
}
