package dev.ratchet.admin.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.admin.api.Desk;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.security.hashing.Passwords;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.LockEdits;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The writes of the help desk's page. Each is judged and audited as that user's LDAP write would
 * be.
 */
public record DeskActions(DeskView view, OperatorWrites writes) {
  private static final WriteOptions PERMISSIVE = new WriteOptions(null, false, false, true, false);
  private static final int TRIES = 20;
  private static final Set<ResultCode> UNSETTLED =
      Set.of(
          ResultCode.TIME_LIMIT_EXCEEDED,
          ResultCode.BUSY,
          ResultCode.UNAVAILABLE,
          ResultCode.ASSERTION_FAILED);

  private static final Mod BAR = Mod.replace(Types.NS_ACCOUNT_LOCK, "TRUE");
  private static final Mod UNBAR =
      new Mod(Mod.Kind.REPLACE, Types.NS_ACCOUNT_LOCK.attr(), List.of());

  /** The kinds of action whose writes the user has the right to make. */
  static List<String> offered(Entry account, DeskView view) {
    if (view.isDeleted(account)) {
      return view.mayWrite(new ParsedWrite.Undelete(account.dn(), account.id()), account)
          ? List.of("undelete")
          : List.of();
    }
    List<Mod> lifts = lifts(account);
    return Stream.of(
            Map.entry("unlock", List.of(LockEdits.lift())),
            Map.entry("reset", resetTo("any")),
            Map.entry("disable", List.of(BAR)),
            Map.entry("enable", lifts.isEmpty() ? List.of(UNBAR) : lifts))
        .filter(
            each -> view.mayWrite(new ParsedWrite.Modify(account.dn(), each.getValue()), account))
        .map(Map.Entry::getKey)
        .toList();
  }

  public Desk.Done take(Desk.Action action) {
    if (action.kind().equals("join") || action.kind().equals("leave")) {
      return regroup(
          view.member(action.id()), view.group(action.group()), action.kind().equals("join"));
    }
    Entry account = view.account(action.id());
    if (view.isDeleted(account) != action.kind().equals("undelete")) {
      throw new HttpRefusal(
          409, view.isDeleted(account) ? "The account is deleted." : "The account is not deleted.");
    }
    return switch (action.kind()) {
      case "unlock" -> unlock(account, action);
      case "disable" -> disable(account);
      case "enable" -> enable(asShown(account, action));
      case "reset" -> reset(asShown(account, action));
      case "undelete" -> undelete(account);
      default -> throw HttpRefusal.badRequest("there is no action " + action.kind());
    };
  }

  private static Entry asShown(Entry account, Desk.Action action) {
    if (!action.state().isEmpty() && !action.state().equals(DeskView.state(account))) {
      throw changedSinceShown();
    }
    return account;
  }

  private static HttpRefusal changedSinceShown() {
    return new HttpRefusal(
        409, "Not done: the account has changed since this page showed it. See its history.");
  }

  /**
   * An account that is disabled already may be meeting an Enable. A condition then takes the write
   * to where that is judged, so that the two have one order. No bar depends on another server.
   */
  private Desk.Done disable(Entry account) {
    List<Mod> bar = List.of(BAR);
    if (Bars.disabled(account)) {
      WriteResult result = writeUnlessChanged(account, bar, _ -> {});
      if (!UNSETTLED.contains(result.code())) {
        return done(result, "Disabled.");
      }
    }
    return save(new ParsedWrite.Modify(account.dn(), bar), unlessRenamed(account), "Disabled.");
  }

  /** It would lift a permanent lock too, so that must be one which the page has shown. */
  private Desk.Done unlock(Entry account, Desk.Action action) {
    boolean permanent = Bars.isPermanent(Account.lock(account));
    return done(
        writeInSameState(permanent ? asShown(account, action) : account, List.of(LockEdits.lift())),
        "Unlocked.");
  }

  private Desk.Done undelete(Entry account) {
    if (view.deletedUnit(account).orElse(null) instanceof String reason) {
      throw new HttpRefusal(409, "Not done: " + reason);
    }
    if (view.isUidTaken(account)) {
      throw new HttpRefusal(
          409, "Not done: another account has its uid now. Rename that one first.");
    }
    return save(
        new ParsedWrite.Undelete(account.dn(), account.id()), WriteOptions.NONE, "Undeleted.");
  }

  /**
   * Of each kind of disable that the account has here, and so of none that another site has made
   * unseen.
   */
  private static List<Mod> lifts(Entry account) {
    List<Mod> lifts = new ArrayList<>();
    if (account.values(Types.NS_ACCOUNT_LOCK.attr()).stream().anyMatch(Bars::isTrue)) {
      lifts.add(UNBAR);
    }
    if (Bars.isPermanent(Account.lock(account))) {
      lifts.add(LockEdits.lift());
    }
    return lifts;
  }

  /** Fails if anything else still keeps the account out. */
  private Desk.Done enable(Entry account) {
    List<Mod> lifts = lifts(account);
    Desk.Done done =
        lifts.isEmpty()
            ? new Desk.Done("It was not disabled.")
            : done(writeInSameState(account, lifts), "Enabled.");
    if (view.directory().get(account.id()) instanceof Entry now
        && view.security().isClosed(DeskView.usualWay(now), now)) {
      if (Bars.disabled(now) && !DeskView.state(now).equals(DeskView.state(account))) {
        throw new HttpRefusal(409, "Someone has just disabled the account again. See its history.");
      }
      List<String> rest =
          view.security().obstacles(now, type -> view.access().attribute(now, type));
      throw new HttpRefusal(
          409, "It is not disabled now, but still cannot sign in. " + String.join(" ", rest));
    }
    return done;
  }

  /** The help desk knows the new password, so its owner has to change it. */
  private static List<Mod> resetTo(String password) {
    return List.of(
        Mod.replace(Types.USER_PASSWORD, password), Mod.replace(Types.PWD_RESET, "TRUE"));
  }

  /** Another write may follow at once, so only the hash tells that the state is this one's. */
  private Desk.Done reset(Entry account) {
    byte[] chosen = writes.security().writes().choosePassword(account.toString());
    String password = new String(chosen, UTF_8);
    Desk.Done done =
        done(
            writeInSameState(account, resetTo(password)),
            "It must be changed at the next sign-in. The new password is");
    if (view.directory().get(account.id()) instanceof Entry now
        && Account.passwords(now).stream()
            .limit(1)
            .anyMatch(hash -> Passwords.matches(hash, chosen))) {
      return new Desk.Done(done.message(), password, DeskView.passwordState(now));
    }
    throw new HttpRefusal(
        409,
        "Someone changed the account just after your reset, so there is no password to show. See its history.");
  }

  private WriteResult writeInSameState(Entry account, List<Mod> mods) {
    return writeUnlessChanged(
        account,
        mods,
        now -> {
          if (!DeskView.state(now).equals(DeskView.state(account))) {
            throw changedSinceShown();
          }
        });
  }

  /** Any edit of the account fails the write, so it is made again unless {@code check} throws. */
  private WriteResult writeUnlessChanged(Entry account, List<Mod> mods, Consumer<Entry> check) {
    Entry read = account;
    for (int tries = 1; ; tries++) {
      WriteResult result =
          writes.write(
              new ParsedWrite.Modify(read.dn(), mods),
              unlessRenamed(read).unlessChanged(List.of(read)));
      if (tries == TRIES
          || !result.code().equals(ResultCode.ASSERTION_FAILED)
          || !(view.directory().get(account.id()) instanceof Entry now)) {
        return result;
      }
      check.accept(now);
      read = now;
    }
  }

  private Desk.Done regroup(Entry account, Entry group, boolean joins) {
    List<Mod> mods =
        view.memberTypes(group).stream()
            .flatMap(type -> view.holding(type, account))
            .limit(joins ? 1 : Long.MAX_VALUE)
            .map(term ->
                new Mod(joins ? Mod.Kind.ADD : Mod.Kind.DELETE, term.attr(), List.of(term.value())))
            .toList();
    if (mods.isEmpty()) {
      throw new HttpRefusal(
          409,
          group.hasUrls()
              ? "Not done: that group's memberURL decides who is in it."
              : "That group takes only accounts that have a uid.");
    }
    if (!view.access().attribute(account, Types.UID)
        && mods.stream().anyMatch(mod -> mod.attr().type().equals(Types.MEMBER_UID))) {
      throw new HttpRefusal(409, "Not done: that group goes by the uid, which is hidden from you.");
    }
    Desk.Done done = editMembers(group, mods, unlessRenamed(account, group));
    if (!joins
        && group.hasUrls()
        && view.directory().get(account.id()) instanceof Entry now
        && view.groupsOf(now).stream()
            .anyMatch(each -> each.id().equals(Long.toString(group.id())))) {
      throw new HttpRefusal(409, "The account is still in that group, whose memberURL finds it.");
    }
    return done;
  }

  /** For a value that names no entry. */
  public Desk.Done remove(Desk.Removal removal) {
    Entry group = view.group(removal.group());
    AttributeType type =
        view.memberTypes(group).stream()
            .filter(each -> each.name().equals(removal.attribute()))
            .findAny()
            .orElseThrow(() -> HttpRefusal.badRequest("That group has no such members."));
    Mod mod = new Mod(Mod.Kind.DELETE, type.attr(), List.of(removal.value().getBytes(UTF_8)));
    return editMembers(
        group, List.of(mod), WriteOptions.NONE.unlessRenamed(Map.of(group.id(), group.dn())));
  }

  private Desk.Done editMembers(Entry group, List<Mod> mods, WriteOptions options) {
    boolean adds = mods.getFirst().kind() == Mod.Kind.ADD;
    WriteResult result = writes.write(new ParsedWrite.Modify(group.dn(), mods), options);
    if (!adds && result.code().equals(ResultCode.OBJECT_CLASS_VIOLATION)) {
      throw new HttpRefusal(409, "Not done: this group must keep one member. Add another first.");
    }
    return done(result, (adds ? "Added to " : "Removed from ") + view.name(group) + ".");
  }

  private static WriteOptions unlessRenamed(Entry... entries) {
    return PERMISSIVE.unlessRenamed(
        Stream.of(entries).collect(Collectors.toMap(Entry::id, Entry::dn, (one, _) -> one)));
  }

  private Desk.Done save(ParsedWrite update, WriteOptions options, String outcome) {
    return done(writes.write(update, options), outcome);
  }

  private static Desk.Done done(WriteResult result, String outcome) {
    if (!result.saved()) {
      throw new HttpRefusal(409, PlainRefusal.of(result));
    }
    return new Desk.Done(outcome);
  }
}
