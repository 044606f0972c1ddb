package dev.ratchet.archive.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.ControlFlags;
import dev.ratchet.model.Change;
import dev.ratchet.platform.Wording;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import dev.ratchet.state.change.Provenance;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The writes after a moment that shut someone out, and that a restore to it takes back. */
public final class Undone {
  /** Writing one of them may bar an account, or end its password. */
  private static final Set<String> BARS =
      Set.of(
          "nsaccountlock",
          "pwdaccountlockedtime",
          "pwdstarttime",
          "pwdendtime",
          "shadowexpire",
          "accountexpires",
          ControlFlags.KEY);

  /** The same, with values that are secret or binary. */
  private static final Set<String> UNSHOWN =
      Set.of("logonhours", "oathsecret", "oathtotptoken", "oathhotptoken");

  record Deed(long entry, long millis, String what) {}

  /** The last of each kind for an entry. */
  private final Map<Long, Map<String, Deed>> deeds = new HashMap<>();

  private final Leavers leavers = new Leavers();
  private final Expiries expiries = new Expiries();
  private final PlainOp scratch = new PlainOp();

  void add(Change change) {
    if (change.control()) {
      return;
    }
    long millis = change.stamp().timeMillis();
    for (Op op : Payload.decode(change.payload())) {
      switch (op) {
        case Op.Delete delete when delete.author() != null -> note(op, millis, "delete", "deleted");
        case Op.HideTree _ -> note(op, millis, "delete", "deleted, with its subtree");
        case Op.Undelete _ -> note(op, millis, "delete", "deleted, and undeleted again");
        case Op.Modify _, Op.Rename _ -> edited(op, change);
        default -> {}
      }
    }
  }

  private void edited(Op op, Change change) {
    long millis = change.stamp().timeMillis();
    for (Edit edit : ChangeSize.editsOf(op)) {
      switch (edit) {
        case Edit.Replace it -> written(op, change, it.attribute(), it.values());
        case Edit.Restate it -> written(op, change, it.attribute(), it.values());
        case Edit.Value it when it.attribute().equals(Types.MEMBER_END.name()) -> {
          if (!isOfServer(change)) {
            expiries.add(op.id(), millis, it);
          }
        }
        case Edit.Value it when it.present() ->
            written(op, change, it.attribute(), List.of(it.value()));
        case Edit.Member _, Edit.MemberName _ when !isOfServer(change) -> {
          leavers.add(op.id(), millis, edit);
          if (edit instanceof Edit.Member it) {
            expiries.add(op.id(), millis, it);
          }
        }
        case Edit.Value it when UNSHOWN.contains(it.attribute().toLowerCase(Locale.ROOT)) ->
            written(op, change, it.attribute(), List.of());
        default -> {}
      }
    }
  }

  /** A server's own writes are upkeep, lockouts that end by themselves, and stronger hashes. */
  private boolean isOfServer(Change change) {
    return Payload.provenance(change.payload(), scratch) instanceof Provenance known
        && known.author().isServer();
  }

  private void written(Op op, Change change, String attribute, List<byte[]> values) {
    String key = attribute.toLowerCase(Locale.ROOT);
    boolean isPassword = key.equals(Types.USER_PASSWORD.key());
    if ((!isPassword && !BARS.contains(key) && !UNSHOWN.contains(key)) || isOfServer(change)) {
      return;
    }
    long millis = change.stamp().timeMillis();
    if (isPassword) {
      note(op, millis, key, "password reset or changed");
    } else if (UNSHOWN.contains(key)) {
      note(op, millis, key, attribute + " changed");
    } else if (disables(key, values)) {
      note(op, millis, "disable", "disabled");
    } else if (key.equals("nsaccountlock")
        || (values.isEmpty() && key.equals("pwdaccountlockedtime"))) {
      if (deeds.getOrDefault(op.id(), Map.of()).containsKey("disable")) {
        note(op, millis, key, attribute + " lifted");
      }
    } else if (!key.equals(ControlFlags.KEY) && !values.isEmpty()) {
      note(op, millis, key, attribute + " set to " + new String(values.getFirst(), UTF_8));
    }
  }

  private static boolean disables(String key, List<byte[]> values) {
    return switch (key) {
      case "nsaccountlock" -> values.stream().anyMatch(Bars::isTrue);
      case "pwdaccountlockedtime" -> values.stream().anyMatch(Bars::isPermanent);
      case ControlFlags.KEY -> (ControlFlags.of(values) & ControlFlags.DISABLED) != 0;
      default -> false;
    };
  }

  private void note(Op op, long millis, String kind, String what) {
    deeds
        .computeIfAbsent(op.id(), _ -> new HashMap<>(2))
        .merge(
            kind,
            new Deed(op.id(), millis, what),
            (old, next) -> old.millis > next.millis ? old : next);
  }

  /** One line for each that concerns an entry of the restored directory, the oldest first. */
  public List<String> lines(Directory restored) {
    return Stream.of(
            deeds.values().stream().flatMap(each -> each.values().stream()),
            leavers.in(restored),
            expiries.in(restored, leavers))
        .flatMap(some -> some)
        .sorted(
            Comparator.comparingLong(Deed::millis)
                .thenComparingLong(Deed::entry)
                .thenComparing(Deed::what))
        .flatMap(deed ->
            Stream.ofNullable(restored.get(deed.entry))
                .map(entry ->
                    Wording.safe("%s  %s  %s".formatted(Plan.time(deed.millis), entry, deed.what))))
        .toList();
  }
}
