package dev.ratchet.admin.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.admin.api.Desk;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.LockEdits;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.List;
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

  public Desk.Done take(Desk.Action action) {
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
      case "join", "leave" ->
          regroup(account, view.group(action.group()), action.kind().equals("join"));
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
    List<Mod> bar = List.of(Mod.replace(Types.NS_ACCOUNT_LOCK, "TRUE"));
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
   * Lifts each kind of disable that the account has here, and so none that another site has made
   * unseen. Fails if anything else still keeps the account out.
   */
  private Desk.Done enable(Entry account) {
    List<Mod> lifts = new ArrayList<>();
    if (account.values(Types.NS_ACCOUNT_LOCK.attr()).stream().anyMatch(Bars::isTrue)) {
      lifts.add(new Mod(Mod.Kind.REPLACE, Types.NS_ACCOUNT_LOCK.attr(), List.of()));
    }
    if (Bars.isPermanent(Account.lock(account))) {
      lifts.add(LockEdits.lift());
    }
    Desk.Done done =
        lifts.isEmpty()
            ? new Desk.Done("It was not disabled.", "")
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
  private Desk.Done reset(Entry account) {
    String password =
        new String(writes.security().writes().choosePassword(account.toString()), UTF_8);
    List<Mod> mods =
        List.of(Mod.replace(Types.USER_PASSWORD, password), Mod.replace(Types.PWD_RESET, "TRUE"));
    Desk.Done done =
        done(
            writeInSameState(account, mods),
            "It must be changed at the next sign-in. The new password is");
    return new Desk.Done(done.message(), password);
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
    Desk.Found shown = view.found(group);
    Desk.Done done =
        save(
            new ParsedWrite.Modify(group.dn(), mods),
            unlessRenamed(account, group),
            (joins ? "Added to " : "Removed from ") + shown.name() + ".");
    if (!joins
        && group.hasUrls()
        && view.directory().get(account.id()) instanceof Entry now
        && view.groupsOf(now).contains(shown)) {
      throw new HttpRefusal(409, "The account is still in that group, whose memberURL finds it.");
    }
    return done;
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
      throw new HttpRefusal(
          409,
          (result.isUnsure() ? "Not confirmed: " : "Not done: ") + Undeletes.explain(result) + ".");
    }
    return new Desk.Done(outcome, "");
  }
}
