package dev.ratchet.security.signin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.security.hashing.Entropy;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Lets each one-time code work once. A sign-in saves its use in the token's ratchetCodeUse, as
 * STEP#RANDOM, and the owner refuses a second. Without the owner two servers of a site may both
 * save one. So each then looks for a rival, and at least the later one sees the other.
 */
public final class CodeUses {

  private static final int USES_KEPT = 16;
  private static final WriteOptions PERMISSIVE = new WriteOptions(null, false, false, true, false);

  private final Directory directory;
  private final Function<ServerWrite, CompletableFuture<WriteResult>> route;

  CodeUses(Directory directory, Function<ServerWrite, CompletableFuture<WriteResult>> route) {
    this.directory = directory;
    this.route = route;
  }

  /** The tokens of which one code has been used twice, as on both sides of a cut. */
  public static Stream<Entry> replays(Directory directory) {
    Cursor users =
        directory.search(
            Objects.requireNonNull(directory.get(EntryId.BASE)),
            Scope.SUBTREE,
            new Filter.Present(Types.CODE_USE.attr()),
            Access.ALL);
    return Stream.iterate(users, cursor -> !cursor.done(), cursor -> cursor)
        .flatMap(cursor -> Stream.ofNullable(cursor.next()))
        .filter(token -> Set.copyOf(steps(token)).size() < steps(token).size());
  }

  /** For a modify, of the token as the write finds it. */
  public static void requireUnspent(Entry token, List<Mod> mods) throws Refusal {
    for (Mod mod : mods) {
      if (mod.kind() == Mod.Kind.ADD
          && mod.attr().type().equals(Types.CODE_USE)
          && isSpent(token, step(mod.values().getFirst()))) {
        throw Refusal.of(ResultCode.CONSTRAINT_VIOLATION, "the code is spent");
      }
    }
  }

  static boolean isSpent(Entry token, long step) {
    Stream<Long> imported =
        token.values(token.schema().attr("oathTOTPLastTimeStep")).stream().map(CodeUses::step);
    return Stream.concat(steps(token).stream(), imported)
        .anyMatch(used -> used >= step && haveOnePeriod(used, step));
  }

  /**
   * A step is the time divided by the period, which is below 10,000 s. So the steps of two periods
   * differ by more than a ten-thousandth, and those of one only if they lie days apart.
   */
  private static boolean haveOnePeriod(long later, long step) {
    return later - step < step / 10_000;
  }

  /** Completes with whether this was the code's only use. Fails as busy if it cannot be saved. */
  CompletableFuture<Boolean> spend(Entry token, long step) {
    Attr attr = Types.CODE_USE.attr();
    byte[] use = (step + "#" + HexFormat.of().formatHex(Entropy.bytes(8))).getBytes(UTF_8);
    List<Mod> mods = new ArrayList<>(List.of(new Mod(Mod.Kind.ADD, attr, List.of(use))));
    forgettable(token, step).forEach(old -> mods.add(new Mod(Mod.Kind.DELETE, attr, List.of(old))));
    return route
        .apply(new ServerWrite.Command(new ParsedWrite.Modify(token.dn(), mods), PERMISSIVE))
        .thenApply(result -> {
          if (result.code().equals(ResultCode.CONSTRAINT_VIOLATION)) {
            return false;
          } else if (!result.saved()) {
            throw new CompletionException(
                Refusal.of(
                    ResultCode.BUSY, "the code's use could not be saved; try the next code"));
          }
          return directory.get(token.id()) instanceof Entry now
              && Collections.frequency(steps(now), step) == 1;
        });
  }

  /** The latest uses stay, so that a heal finds a replay. So does a replay that has been found. */
  private static List<byte[]> forgettable(Entry token, long step) {
    List<Long> steps = steps(token);
    return token.values(Types.CODE_USE.attr()).stream()
        .sorted(
            Comparator.comparing((byte[] use) -> haveOnePeriod(step(use), step))
                .thenComparingLong(CodeUses::step)
                .reversed())
        .skip(USES_KEPT)
        .filter(use -> Collections.frequency(steps, step(use)) == 1)
        .toList();
  }

  private static List<Long> steps(Entry token) {
    return token.values(Types.CODE_USE.attr()).stream().map(CodeUses::step).toList();
  }

  private static long step(byte[] use) {
    String digits = new String(use, UTF_8).split("#", 2)[0];
    return digits.matches("[0-9]{1,18}") ? Long.parseLong(digits) : 0;
  }
}
