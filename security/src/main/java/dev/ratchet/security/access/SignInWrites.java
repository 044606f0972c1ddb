package dev.ratchet.security.access;

import static dev.ratchet.write.request.Refusal.denied;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.ControlFlags;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.CertificateRule;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.GeneralSetting;
import dev.ratchet.security.policy.ModifiedValues;
import dev.ratchet.security.policy.SignInTerms;
import dev.ratchet.security.signin.AccountName;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which writes change how an account signs in: those of its secrets and second factors, of its
 * token's entry, of the names by which a certificate or a ticket finds it, and of the groups that
 * choose its policy. Each could take the account over or shut it out, so none may reach an account
 * that is {@link Guarded guarded} from the caller.
 */
final class SignInWrites {
  private final ParsedWrite update;
  private final @Nullable Entry target;
  private final List<Mod> edits;
  private final ReadAccess reading;
  private final Guarded guarded;
  private final Configuration configuration;
  private final Directory directory;
  private final Schema schema;

  /** The target is null for an add. A rename's edits are those of the values in its names. */
  SignInWrites(
      ParsedWrite update,
      @Nullable Entry target,
      List<Mod> edits,
      ReadAccess reading,
      Configuration configuration) {
    this.update = update;
    this.target = target;
    this.edits = edits;
    this.reading = reading;
    this.configuration = configuration;
    guarded = new Guarded(reading.rights(), configuration);
    directory = configuration.directory();
    schema = directory.schema();
  }

  void check() throws Refusal {
    refuseIf(reachesProof(), "its password, keys or second factors");
    refuseIf(reachesToken(), "its authenticator");
    refuseIf(reachesName(), "the names by which a certificate or a ticket finds it");
    refuseIf(
        new PolicyMoves(update, target, edits, guarded).reachGuarded(),
        "the groups that choose its password policy");
  }

  private static void refuseIf(boolean reaches, String what) throws Refusal {
    if (reaches) {
      throw denied("you may not reset an account's password, so you cannot change " + what);
    }
  }

  private boolean reachesProof() throws Refusal {
    return target != null
        && (changesSmartCardFlag(target)
            || edits.stream()
                .map(mod -> mod.attr().type())
                .anyMatch(type -> ReadAccess.declaredSecret(type) || SignInTerms.isOfFactor(type)))
        && guarded.test(target);
  }

  private boolean changesSmartCardFlag(Entry account) throws Refusal {
    Attr flags = schema.attr(ControlFlags.KEY);
    return edits.stream().anyMatch(mod -> mod.attr().equals(flags))
        && SignInTerms.isFactor(ControlFlags.KEY, account.values(flags))
            != SignInTerms.isFactor(ControlFlags.KEY, ModifiedValues.after(account, flags, edits));
  }

  /** An account may know its token only by name, so a rename counts under both names. */
  private boolean reachesToken() {
    Filter users = SignInTerms.tokenUsers(schema);
    if (users.equals(Filter.Constant.FALSE)) {
      return false;
    }
    Dn name = target == null ? update.dn() : target.dn();
    boolean isToken = SignInTerms.mayBeToken(target, edits);
    Predicate<Dn> reached = name::equals;
    if (update instanceof ParsedWrite.Rename rename) {
      reached = token -> token.isWithin(name) || token.isWithin(rename.newDn());
      isToken = isToken || guarded.anyEntry(name, SignInTerms.tokens(schema), _ -> true);
    } else if (update instanceof ParsedWrite.Modify
        && target != null
        && edits.stream().noneMatch(mod -> SignInTerms.isOfFactor(mod.attr().type()))) {
      // The codes stay as they are, but a role holder's token is as untouchable as the holder.
      return isToken && !Account.isOne(target) && configuration.isPrivilegedToken(name);
    }
    return isToken && anyUser(users, reached);
  }

  private boolean anyUser(Filter users, Predicate<Dn> ofToken) {
    return guarded.anyEntry(
        directory.base(),
        users,
        user ->
            SignInTerms.tokenNames(user, directory).stream().anyMatch(ofToken)
                && guarded.isAccount(user));
  }

  private boolean reachesName() {
    for (CertificateRule rule : configuration.certificateRules()) {
      if (reachesName(AccountName.searchedFor(rule.field().attribute), rule::covers)) {
        return true;
      }
    }
    List<String> ofTickets = AccountName.ofTickets(schema);
    // A KDC that keeps its principals here reads them whether or not tickets sign in here.
    return (schema.type("krbPrincipalName").known()
            || !configuration.values(GeneralSetting.KEYTAB).isEmpty())
        && reachesName(ofTickets, _ -> true);
  }

  private boolean reachesName(List<String> attributes, Predicate<Entry> inScope) {
    Predicate<Entry> atStake = inScope.and(AccountName::hasNames).and(guarded);
    return attributes.stream()
        .map(schema::type)
        .anyMatch(type ->
            type.equals(Types.ENTRY_DN)
                ? update instanceof ParsedWrite.Rename
                    && guarded.anyEntry(update.dn(), Filter.Constant.TRUE, atStake)
                : editsOwnName(type, atStake) || takesAnothersName(type, atStake));
  }

  private boolean editsOwnName(AttributeType type, Predicate<Entry> atStake) {
    return target != null
        && editsOf(type).stream().anyMatch(mod -> !writesBack(target, mod.attr()))
        && atStake.test(target);
  }

  /** Never of a hidden attribute, where success would confirm a guess. */
  private boolean writesBack(Entry entry, Attr attr) {
    try {
      return reading.attribute(entry, attr.type())
          && asSet(entry.values(attr)).equals(asSet(ModifiedValues.after(entry, attr, edits)));
    } catch (Refusal invalid) {
      return false;
    }
  }

  private static Set<ByteBuffer> asSet(List<byte[]> values) {
    return values.stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
  }

  /** A name that two accounts have signs in neither. */
  private boolean takesAnothersName(AttributeType type, Predicate<Entry> atStake) {
    if (configuration.uniqueTypes().contains(type)) {
      return false;
    }
    return newNames(type)
        .map(value -> new AccountName(type.name(), new String(value, UTF_8)))
        .flatMap(name -> name.withTwin(directory.base()).stream())
        .flatMap(name -> name.holders(atStake, directory).stream())
        .anyMatch(atStake);
  }

  /** An undelete gives the entry all its names anew. */
  private Stream<byte[]> newNames(AttributeType type) {
    List<byte[]> held = target == null ? List.of() : target.values(type.attr());
    return update instanceof ParsedWrite.Undelete
        ? held.stream()
        : editsOf(type).stream()
            .filter(mod -> mod.kind() != Mod.Kind.DELETE)
            .flatMap(mod -> mod.values().stream())
            .filter(value -> ValueList.indexOf(type.attr(), held, value) < 0);
  }

  /** Without a value of its own, sAMAccountName shows the uid. */
  private List<Mod> editsOf(AttributeType type) {
    return edits.stream()
        .filter(mod ->
            type.attr().selects(mod.attr())
                || (type.view() == View.ACCOUNT_NAME && mod.attr().type().equals(Types.UID)))
        .toList();
  }
}
