package dev.ratchet.reconcile.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.Sha256;
import dev.ratchet.schema.Attr;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The bodies that bring entries back, from the recycle bin or from a copy that is kept elsewhere.
 */
public final class Undo {
  private Undo() {}

  /**
   * An entry in the recycle bin.
   *
   * @param by who deleted it
   * @param problem why a planned undelete would be refused, or empty
   */
  public record DeletedEntry(
      long id, String uuid, String dn, String time, String by, String problem) {
    /** Release 0.5.0 sends no problem. */
    public DeletedEntry {
      problem = Objects.requireNonNullElse(problem, "");
    }

    public DeletedEntry with(String other) {
      return new DeletedEntry(id, uuid, dn, time, by, other);
    }
  }

  /** Some of the recycle bin, and how many more entries were left out. */
  public record DeletedEntries(List<DeletedEntry> entries, long others) {}

  /**
   * An entry as a backup or another server has it.
   *
   * @param id its ID in a backup, or 0
   * @param parentUuid empty if only the DN says where it belongs
   * @param createdSeconds when the backup's entry was added, or 0
   * @param namedMillis when the backup's entry was given its name, or null if that is not known
   */
  public record EntryCopy(
      long id,
      String uuid,
      String dn,
      String parentUuid,
      List<CopiedValues> attributes,
      long createdSeconds,
      @Nullable Long namedMillis) {
    /** An entry of another server. */
    public EntryCopy(String uuid, String dn, String parentUuid, List<CopiedValues> attributes) {
      this(0, uuid, dn, parentUuid, attributes, 0, null);
    }

    public EntryCopy with(List<CopiedValues> others) {
      return new EntryCopy(id, uuid, dn, parentUuid, others, createdSeconds, namedMillis);
    }
  }

  /**
   * One attribute of a copy.
   *
   * @param uuids an {@link EntryValue} for each value that names an entry
   * @param lateUuids those of {@code uuids} that give no right, being newer than their values
   * @param waiting for each of {@code base64} that names no entry yet, the form that stands for the
   *     first entry to take that name after the backup; for a memberUid, the entryUUIDs of the
   *     accounts that had the uid
   * @param parts more than one if these are only the values whose {@link #partOf} is {@code part}
   */
  public record CopiedValues(
      String name,
      List<String> base64,
      List<String> uuids,
      List<String> lateUuids,
      Map<String, String> waiting,
      int part,
      int parts) {
    /** During an upgrade, a request may come from a program that sends neither. */
    public CopiedValues {
      lateUuids = Objects.requireNonNullElse(lateUuids, List.of());
      waiting = Objects.requireNonNullElse(waiting, Map.of());
    }

    public static CopiedValues of(
        String name, List<byte[]> values, List<String> uuids, List<String> lateUuids) {
      return new CopiedValues(name, encode(values), uuids, lateUuids, Map.of(), 0, 1);
    }

    public CopiedValues named(String other) {
      return new CopiedValues(other, base64, uuids, lateUuids, waiting, part, parts);
    }

    public CopiedValues without(Set<String> named) {
      List<String> rest =
          uuids.stream()
              .filter(value -> !named.contains(EntryValue.parse(value).entry().toString()))
              .toList();
      return new CopiedValues(name, base64, rest, lateUuids, waiting, part, parts);
    }

    public @Nullable String waitingFormOf(String base64) {
      return waiting.get(keyOf(base64));
    }

    /** A key is a name in JSON, whose reader takes 50,000 characters. */
    private static String keyOf(String base64) {
      return base64.length() <= 50_000
          ? base64
          : HexFormat.of().formatHex(Sha256.newDigest().digest(base64.getBytes(UTF_8)));
    }

    /** With the stored form that {@code bind} gives each plain value. */
    public CopiedValues waitingAs(UnaryOperator<byte[]> bind) {
      Map<String, String> forms = new HashMap<>();
      for (String value : base64) {
        byte[] bound = bind.apply(Base64.getDecoder().decode(value));
        forms.put(keyOf(value), Base64.getEncoder().encodeToString(bound));
      }
      return new CopiedValues(name, base64, uuids, lateUuids, forms, part, parts);
    }

    public static CopiedValues of(String name, List<byte[]> values) {
      return of(name, values, List.of(), List.of());
    }

    public static List<CopiedValues> inParts(Attr attr, List<byte[]> values, int parts) {
      Map<Integer, List<byte[]>> split =
          values.stream().collect(Collectors.groupingBy(value -> partOf(attr, value, parts)));
      return IntStream.range(0, parts)
          .mapToObj(part ->
              new CopiedValues(
                  attr.name(),
                  encode(split.getOrDefault(part, List.of())),
                  List.of(),
                  List.of(),
                  Map.of(),
                  part,
                  parts))
          .toList();
    }

    /** The same for every spelling of a value. */
    public static int partOf(Attr attr, byte[] value, int parts) {
      return Math.floorMod(Arrays.hashCode(attr.type().normalize(value)), parts);
    }

    private static List<String> encode(List<byte[]> values) {
      return values.stream().map(Base64.getEncoder()::encodeToString).toList();
    }
  }

  /**
   * What became of one entry of a request.
   *
   * @param done what was written; empty for nothing
   * @param problem why it is not as it was asked for; empty if it is
   */
  public record EntryOutcome(String dn, String done, String problem) {}

  /** One for each entry of the request, in order. */
  public record EntryOutcomes(List<EntryOutcome> outcomes) {}
}
