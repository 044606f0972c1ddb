package dev.ratchet.security.policy;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.state.change.EntryId;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who a connection signed in as. Rights are not kept here, so that a change to them acts at once.
 */
public final class Caller {
  public static final Caller ANONYMOUS =
      new Caller(EntryId.NONE, "", "", false, List.of(), 0, BarMark.NONE, Standing.GOOD);

  /** The standing as of an applied USN and a time. */
  public record Judgement(Standing standing, long usn, long millis) {}

  /**
   * What a sign-in rests on at a read-only server, whose entries have no passwords.
   *
   * @param bytes a full server's ticket, or else the password
   * @param passwordVersion that of the account's passwords when it was given
   */
  public record Proof(byte[] bytes, boolean isTicket, long passwordVersion) {}

  private final long id;
  private final String dn;
  private final String client;
  private final boolean root;
  private final BarMark mark;
  private final long passwordVersion;

  /** The stored values that it has proved or set, and perhaps an {@link Account#origin}. */
  private volatile List<byte[]> passwords;

  /**
   * With a proof, the versions of the account's passwords that do not end the sign-in. They cannot
   * be told by their order, since a plain write can beat a conditional one with a higher version.
   */
  private volatile Set<Long> provedVersions = Set.of();

  private volatile Judgement judgement;
  private volatile boolean ended;
  private volatile @Nullable Proof proof;
  private volatile @Nullable CompletableFuture<Proof> expectedTicket;
  private volatile @Nullable ClientCertificate certificate;
  private volatile @Nullable Caller proxy;
  private @Nullable SentKeys sentKeys;

  public Caller(
      long id,
      String dn,
      String client,
      boolean root,
      List<byte[]> passwords,
      long passwordVersion,
      BarMark mark,
      Standing standing) {
    this.id = id;
    this.dn = dn;
    this.client = client;
    this.root = root;
    this.passwords = passwords;
    this.passwordVersion = passwordVersion;
    this.mark = mark;
    this.judgement = new Judgement(standing, 0, 0);
  }

  /** Only a name for the audit log, with the rights of an anonymous caller. */
  public static Caller named(String dn) {
    return new Caller(EntryId.NONE, dn, "", false, List.of(), 0, BarMark.NONE, Standing.GOOD);
  }

  /** A copy of another server's caller, whose standing is judged anew here. */
  public static Caller read(ByteReader in) {
    Caller caller =
        new Caller(
            in.varLong(),
            in.text(),
            in.text(),
            in.flag(),
            in.list(ByteReader::bytes),
            in.signedVarLong(),
            new BarMark(in.signedVarLong(), in.varInt()),
            Standing.GOOD);
    caller.ended = in.flag();
    caller.certificate = in.flag() ? ClientCertificate.read(in) : null;
    caller.proxy = in.flag() ? read(in) : null;
    return caller;
  }

  public void write(ByteWriter out) {
    out.varLong(id).text(dn).text(client).flag(root).list(passwords, (each, to) -> to.bytes(each));
    out.signedVarLong(passwordVersion)
        .signedVarLong(mark.versions())
        .varLong(mark.deletions())
        .flag(ended)
        .flag(certificate != null);
    if (certificate != null) {
      certificate.write(out);
    }
    out.flag(proxy != null);
    if (proxy != null) {
      proxy.write(out);
    }
  }

  /** Lets the sign-in outlive a change of password that its copy has made on another server. */
  public void adoptPasswords(Caller copy) {
    learn(copy.passwords);
  }

  /** A copy that has the proof in place of any hash. */
  public Caller restingOn(Proof given) {
    Caller copy =
        new Caller(id, dn, client, root, List.of(), passwordVersion, mark, judgement.standing);
    copy.adopt(given);
    return copy;
  }

  /** Lets the sign-in outlive this version of the passwords, which its copy may still show. */
  public synchronized void outlives(long version) {
    provedVersions =
        Stream.concat(provedVersions.stream(), Stream.of(version)).collect(toUnmodifiableSet());
  }

  /** Null on a full server. */
  public @Nullable Proof proof() {
    return proof;
  }

  /** A full server is being told of this sign-in, and may answer with a ticket. */
  public void expectTicket(CompletableFuture<Proof> ticket) {
    expectedTicket = ticket;
  }

  /** Takes that ticket in place of the password, if it has come. */
  public synchronized void takeExpectedTicket() {
    if (proof != null && !proof.isTicket && expectedTicket != null && expectedTicket.isDone()) {
      adopt(expectedTicket.join());
    }
  }

  /** The answers to pipelined writes may come in any order. */
  public synchronized void adopt(Proof later) {
    outlives(later.passwordVersion);
    if (proof == null || later.passwordVersion >= proof.passwordVersion) {
      proof = later;
    }
  }

  /** The account's at sign-in. */
  public long passwordVersion() {
    return passwordVersion;
  }

  /** Keeps the known ones, which may include that of a change that is still under way. */
  private synchronized void learn(List<byte[]> more) {
    List<byte[]> known = passwords;
    passwords =
        Stream.concat(
                known.stream(),
                more.stream()
                    .filter(set -> known.stream().noneMatch(old -> Arrays.equals(old, set))))
            .toList();
  }

  /** This caller, with the client's address even if it has not signed in. */
  public Caller at(String address) {
    return isAnonymous()
        ? new Caller(id, dn, address, false, List.of(), 0, BarMark.NONE, Standing.GOOD)
        : this;
  }

  /** The entry's name at sign-in; empty for an anonymous caller. */
  public String dn() {
    return dn;
  }

  public boolean isAnonymous() {
    return id == EntryId.NONE && !root;
  }

  /** Whether, at their last request, the caller could do nothing but change their own password. */
  public boolean mustChangePassword() {
    return judgement.standing == Standing.MUST_CHANGE_PASSWORD;
  }

  public long id() {
    return id;
  }

  public String client() {
    return client;
  }

  /** Whether this is {@code cn=admin,BASE}, whose rights depend on no rule. */
  public boolean root() {
    return root;
  }

  /** Whether the account still has a password that this caller has proved or set. */
  public boolean knowsPasswordOf(Entry account) {
    if (proof != null) {
      return provedVersions.contains(Account.passwordVersion(account));
    } else if (Account.holdsAny(account, passwords)) {
      return true;
    } else if (Account.holdsUpgradeOf(account, passwordVersion)) {
      learn(Account.passwords(account));
      return true;
    }
    List<byte[]> upgrades = Account.upgradesOf(account, passwords);
    if (!upgrades.isEmpty()) {
      learn(upgrades);
      return true;
    }
    return Account.passwordVersion(account) == passwordVersion
        && passwords.stream().anyMatch(known -> Arrays.equals(known, Account.newestProof(account)));
  }

  /** Before any other use: the sign-in rests on this, and on no password. */
  public void restOn(ClientCertificate shown) {
    certificate = shown;
  }

  /** The account as the caller of one of this caller's requests. Nothing is checked here. */
  public Caller actingFor(Entry account) {
    Caller other =
        new Caller(
            account.id(),
            account.dn().toString(),
            client,
            false,
            List.of(Account.newestProof(account)),
            Account.passwordVersion(account),
            BarMark.of(account),
            Standing.GOOD);
    other.proxy = this;
    return other;
  }

  /** Who has signed in, if that is someone who acts for this caller. */
  public @Nullable Caller proxy() {
    return proxy;
  }

  public @Nullable ClientCertificate certificate() {
    return certificate;
  }

  /** Lets the sign-in outlive the caller's own change of password, which is about to be made. */
  public synchronized void sets(Entry account, List<byte[]> stored) {
    passwords =
        Stream.concat(
                passwords.stream()
                    .filter(old ->
                        Account.holdsAny(account, List.of(old))
                            || Arrays.equals(old, Account.newestProof(account))),
                stored.stream())
            .toList();
  }

  /** A copy on another server starts with none. */
  public synchronized SentKeys sentKeys() {
    if (sentKeys == null) {
      sentKeys = proxy instanceof Caller sender ? sender.sentKeys() : new SentKeys();
    }
    return sentKeys;
  }

  /** The account's at sign-in. */
  public BarMark mark() {
    return mark;
  }

  /** Whether the sign-in is over, whatever happens to the account from now on. */
  public boolean hasEnded() {
    return ended;
  }

  public void end() {
    ended = true;
  }

  public Judgement judgement() {
    return judgement;
  }

  public void judged(Judgement next) {
    judgement = next;
  }
}
