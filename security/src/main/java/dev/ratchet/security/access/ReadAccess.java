package dev.ratchet.security.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroups;
import dev.ratchet.directory.dynamic.Memberships;
import dev.ratchet.directory.dynamic.Reader;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.FilterTarget;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.BarPolicies;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.Rights;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Rule;
import dev.ratchet.security.policy.SignInTerms;
import dev.ratchet.security.signin.AccountName;
import dev.ratchet.security.signin.Way;
import dev.ratchet.state.change.EntryId;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one caller may read during one request. Several threads may ask at once. */
public final class ReadAccess implements Reader {
  /** What pages and commands show in place of a name or a value. */
  public static final String HIDDEN = "(hidden)";

  private final Caller caller;
  private final Directory directory;
  private final Configuration configuration;
  private final Callers callers;
  private volatile @Nullable Rights rights;
  private @Nullable Memberships memberships;
  private volatile @Nullable HiddenChains chains;
  private ReadTrail trail = ReadTrail.NONE;
  private boolean showsWhatItAsks;
  private volatile boolean keepsCopy;
  private volatile boolean checksPasswords;

  public ReadAccess(
      Caller caller, Directory directory, Configuration configuration, Callers callers) {
    this.caller = caller;
    this.directory = directory;
    this.configuration = configuration;
    this.callers = callers;
  }

  /** Before any other use: the caller is to see the computed members of these groups too. */
  public ReadAccess withMembersOf(DynamicGroups groups) {
    memberships = new Memberships(groups, this);
    return this;
  }

  /** Before any other use: what is read for the caller is audited. */
  public ReadAccess leaving(ReadTrail given) {
    trail = given;
    given.readsThrough(this);
    return this;
  }

  MembershipClues clues() {
    return new MembershipClues(
        directory, memberships, rights().administrator() || readsSomeSecrets());
  }

  /**
   * The same for a page that tells of an attribute in its own words, and never shows a secret. Each
   * attribute that passes {@link #attribute} counts as shown.
   */
  public ReadAccess leavingAllIn(ReadTrail given) {
    showsWhatItAsks = true;
    return leaving(given);
  }

  public ReadTrail trail() {
    return trail;
  }

  /** A feed sends no entry when a bar ends by itself, so such a bar withholds no secret from it. */
  public void forFeed() {
    keepsCopy = true;
  }

  /** The copy signs people in, so not even an administrator's gets a barred account's hash. */
  public void forServer() {
    checksPasswords = true;
  }

  /** The filter by which a search must find the candidates for {@link #matches}. */
  public Filter forIndexes(Filter filter) {
    return memberships == null ? filter : memberships.forIndexes(filter);
  }

  /** The computed attributes that the caller may find in the entry. */
  public List<Attr> derived(Entry entry) {
    return memberships == null ? entry.derived() : memberships.derived(entry);
  }

  /** Takes up any change of rights, and throws if the sign-in no longer holds. */
  public void renew() throws LDAPException {
    Rights now = callers.rights(caller);
    rights = now;
    chains = null;
    trail.renew();
    now.standing().requireGood();
  }

  /**
   * The entry at which a read starts. One that the caller may not see is answered exactly like one
   * that does not exist, unless a search has to pass it to reach a subtree that they may see.
   */
  public Entry start(Dn dn) throws LDAPException {
    renew();
    Entry entry = dn.isRoot() ? null : directory.get(dn);
    if (entry == null || !mayName(entry)) {
      throw noSuchObject(dn);
    }
    return entry;
  }

  /**
   * The account that has the name. One whose name the caller cannot read is as one that is none.
   */
  public Entry account(AccountName name) throws LDAPException {
    Entry account = name.find(directory, () -> {});
    if (account == null || account.id() != caller.id()) {
      renew();
      if (account == null
          || !entry(account)
          || !attribute(account, directory.schema().type(name.attribute()))) {
        throw new LDAPException(ResultCode.NO_SUCH_OBJECT, "no single account has that name");
      }
    }
    return account;
  }

  @Override
  public boolean entry(Entry entry) {
    return rights().reads(entry);
  }

  /** For an entry that passed {@link #entry}. It governs filters, compares and sorting too. */
  @Override
  public boolean attribute(Entry entry, AttributeType type) {
    boolean readable = mayRead(entry, type);
    if (showsWhatItAsks && readable && !secret(type)) {
      trail.shows(entry, type);
    }
    return readable;
  }

  private boolean mayRead(Entry entry, AttributeType type) {
    Rights now = rights();
    if (type.equals(Types.MEMBER_END)
        && !(now.reads(entry, Types.MEMBER) && now.reads(entry, Types.UNIQUE_MEMBER))) {
      return false;
    }
    if ((configuration.secretsAreBlank() && (secret(type) || SignInTerms.isSecretFactor(type)))
        || (checksPasswords
            && type.equals(Types.USER_PASSWORD)
            && callers.staysClosed(Way.HASH, entry))) {
      return false;
    }
    if (now.administrator() || !declaredSecret(type)) {
      return now.reads(entry, type);
    }
    boolean key = Secrets.isServiceKey(type);
    boolean granted =
        key
            ? now.grants().readsKeysOf(entry)
                && !entry.dn().equals(configuration.rootDn())
                && (!Secrets.isNtHash(type)
                    || !configuration.privileged(entry)
                    || now.grants().readsKeysOfExactly(entry))
            : now.grants().has(Role.PASSWORD_READER, entry)
                && !configuration.privileged(entry)
                && !(type.key().equals("oathsecret")
                    && configuration.isPrivilegedToken(entry.dn()));
    Way way = key ? Way.KEY : Account.isOne(entry) ? Way.HASH : Way.OTHER_SECRET;
    return granted
        && (!type.known() || now.reads(entry, type))
        && ((keepsCopy ? !callers.staysClosed(way, entry) : callers.isOpen(way, entry))
            || (key && Secrets.isMasterPrincipal(entry)));
  }

  @Override
  public boolean membership(Entry member, Entry group) {
    return !(hiddenGroupsOf(member) instanceof HiddenMemberships hidden && hidden.hides(group));
  }

  /** Whether the caller may see a value that an entry's history has in that attribute. */
  public boolean pastValue(Entry entry, Attr attr, byte[] value) {
    return asSeen(Attribute.of(attr, List.of(value))) != null
        && !(attr.type().equals(Types.MEMBER_OF)
            && hiddenGroupsOf(entry) instanceof HiddenMemberships hidden
            && hidden.hidesPast(value));
  }

  /** Null if no rule hides any group's members from the caller. */
  @Nullable HiddenMemberships hiddenGroupsOf(Entry member) {
    return isUnderRules() && rights().readRules().mayHideMembers(rights())
        ? new HiddenMemberships(member, this, directory)
        : null;
  }

  HiddenChains hiddenChains() {
    HiddenChains known = chains;
    if (known == null) {
      known = new HiddenChains(this, directory, memberships);
      chains = known;
    }
    return known;
  }

  /** Whether a filter matches an entry that passed {@link #entry}, by what the caller may read. */
  public boolean matches(Filter filter, Entry entry) {
    return filter.matches(asSeen(entry), type -> attribute(entry, type));
  }

  /** The entry for a filter that may lead on to other entries. */
  public FilterTarget asSeen(Entry entry) {
    return memberships == null ? asStored(entry) : memberships.target(entry);
  }

  @Override
  public FilterTarget asStored(Entry entry) {
    return isUnderRules() ? new SeenEntry(entry, this, directory) : entry;
  }

  /** An attribute that passed {@link #attribute}, with the values that the caller sees. */
  public @Nullable Attribute asSeen(Entry entry, Attr attr) {
    trail.looksUp(entry, attr.type());
    Attribute stored = storedAsSeen(entry, attr);
    return memberships == null ? stored : memberships.complete(entry, attr, stored);
  }

  private @Nullable Attribute storedAsSeen(Entry entry, Attr attr) {
    if (!SeenEntry.sumsUpOthers(attr) || !isUnderRules()) {
      return entry.attribute(attr) instanceof Attribute whole ? asSeen(entry, whole) : null;
    }
    List<byte[]> values = new SeenEntry(entry, this, directory).summary(attr);
    return values.isEmpty() ? null : Attribute.of(attr, values);
  }

  /** The same as {@link #asSeen(Attribute)} for any attribute of this entry, memberOf too. */
  public @Nullable Attribute asSeen(Entry entry, Attribute whole) {
    if (!whole.attr().type().equals(Types.MEMBER_OF)
        || !(hiddenGroupsOf(entry) instanceof HiddenMemberships hidden)) {
      return asSeen(whole);
    }
    List<byte[]> shown = whole.values().stream().filter(value -> !hidden.hides(value)).toList();
    return shown.isEmpty() ? null : asSeen(Attribute.of(whole.attr(), shown));
  }

  /** The attribute without the values that name hidden entries, or null if that leaves none. */
  public @Nullable Attribute asSeen(Attribute whole) {
    if (!hidesNamesIn(whole.attr())) {
      return whole;
    }
    List<byte[]> shown = hiddenNames().shown(whole.values());
    return shown.isEmpty() ? null : Attribute.of(whole.attr(), shown);
  }

  /** Any text, unless it is the name of a hidden entry. */
  public String seenName(String name) {
    return hidesNamesIn(Types.MEMBER.attr()) && hiddenNames().hides(name.getBytes(UTF_8))
        ? HIDDEN
        : name;
  }

  /** Whether some of the attribute's values may name entries that are hidden from the caller. */
  public boolean hidesNamesIn(Attr attr) {
    return HiddenNames.canBeIn(attr) && isUnderRules() && rights().readRules().mayHideAny(rights());
  }

  HiddenNames hiddenNames() {
    return new HiddenNames(this, directory);
  }

  /** Whether a read rule may hide anything from the caller. */
  public boolean isUnderRules() {
    Rights now = rights();
    return !now.administrator() && !now.readRules().isEmpty();
  }

  /** Differs if the rules would show the caller something else of the same entries. */
  public int digest() {
    return RightsDigest.of(rights(), readsSomeSecrets() ? guards() : Stream.empty());
  }

  /** Null if time alone takes no secret from the caller. */
  public @Nullable Closings closings() {
    return readsSomeSecrets() ? callers.closings : null;
  }

  /**
   * Stands for the rules and policies that keep secrets from their readers. The first item sets it
   * apart from that of release 0.7.0, whose feeds left closed accounts their secrets.
   */
  Stream<String> guards() {
    return Stream.concat(Stream.of("closings"), guardsIn(EntryId.CONFIG));
  }

  /** Whether belonging to this group hides an account's secrets from the caller. */
  public boolean guardsSecrets(Entry group) {
    return readsSomeSecrets()
        && (Rule.read(group, directory) != null
            || configuration.privileged(group)
            || BarPolicies.reach(group, directory));
  }

  private Stream<String> guardsIn(long id) {
    return Stream.concat(
        Stream.ofNullable(directory.get(id))
            .map(entry ->
                Rule.read(entry, directory) != null ? Long.toString(id) : BarPolicies.terms(entry))
            .filter(text -> !text.isEmpty()),
        LongStream.of(directory.children(id, Integer.MAX_VALUE)).boxed().flatMap(this::guardsIn));
  }

  private boolean readsSomeSecrets() {
    return rights().administrator()
        ? checksPasswords
        : rights().grants().has(Role.PASSWORD_READER) || rights().grants().has(Role.KEY_READER);
  }

  /** Whether the caller may learn of past changes, and so of deleted entries. */
  public boolean followsChanges() {
    return rights().administrator() || rights().grants().serviceAccount();
  }

  /** {@link #entry}, for one that may be deleted. */
  public boolean follows(Entry entry) {
    return entry(entry)
        && !(isUnderRules() && rights().readRules().hideByDeletedScope(entry.dn(), rights()));
  }

  /** Whether the server's size and time limits are lifted. */
  public boolean unlimited() {
    return rights().administrator() || rights().grants().serviceAccount();
  }

  /**
   * Whether the attribute's values must be kept from all but administrators and readers of secrets.
   * One that has no definition counts, because it may have been defined as a secret.
   */
  public static boolean secret(AttributeType type) {
    return !type.known() || declaredSecret(type);
  }

  /** Whether it is a {@link #secret} by its name or its supertype, and not for want of those. */
  public static boolean declaredSecret(AttributeType type) {
    return Secrets.include(type);
  }

  public Rights rights() {
    Rights known = rights;
    if (known == null) {
      known = callers.rights(caller);
      rights = known;
    }
    return known;
  }

  boolean mayName(Entry entry) {
    return entry(entry) || rights().readRules().leadsToOpenScope(entry.dn(), rights());
  }

  /** It gives the nearest entry above the name that the caller may know of. */
  LDAPException noSuchObject(Dn missing) {
    Dn matched = directory.matched(missing);
    while (!matched.isRoot()
        && !(directory.get(matched) instanceof Entry entry && mayName(entry))) {
      matched = matched.parent();
    }
    String hint =
        caller.isAnonymous() ? "anonymous callers see only what a rule opens; bind first" : "";
    return new LDAPException(ResultCode.NO_SUCH_OBJECT, hint, matched.toString(), null);
  }
}
