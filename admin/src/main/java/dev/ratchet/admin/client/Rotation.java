package dev.ratchet.admin.client;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.SecretMessages.HeldSecrets;
import dev.ratchet.admin.api.SecretMessages.Holders;
import dev.ratchet.admin.api.SecretMessages.NewSecrets;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.SecretLabel;
import dev.ratchet.peer.trust.SecretParcel;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Takes a running cluster through a {@link Keyring}'s three steps.
 *
 * <p>Each step goes first to the server with the lowest address, which decides between rotations
 * that are run at once. It goes last into the operator's own credentials, which may be a server's.
 * They are then at most one step behind, so a rotation that is cut short can always be run again.
 */
public final class Rotation {
  private static final Duration WAIT = Duration.ofSeconds(5);

  /** A gate that waited for a server opens only after that one is removed. */
  private static final Duration WAIT_AFTER_REMOVAL = Duration.ofSeconds(30);

  /** The new secret's number, and the servers that will fetch it by themselves. */
  public record Outcome(int number, List<Member> away) {}

  private final Path credentials;
  private final List<Member> contacts;
  private final Set<String> leftOut;
  private final Consumer<String> progress;
  private final AdminClient client;
  private volatile Keyring keyring;

  /** {@code leftOut} has the addresses of servers that must not learn the new secret. */
  public Rotation(
      Path credentials,
      List<Member> contacts,
      Set<String> leftOut,
      AdminClient like,
      Consumer<String> progress)
      throws IOException {
    this.credentials = credentials;
    this.contacts = contacts;
    this.leftOut = leftOut;
    this.progress = progress;
    keyring = Credentials.load(credentials);
    client = like.holding(() -> keyring);
  }

  /**
   * Returns once no server that answers accepts any other secret than the new one.
   *
   * @param forRemoval whether listed servers that are away, or are reverted later, may get it too
   */
  public Outcome run(boolean forRemoval) throws IOException {
    Muster first = muster(forRemoval);
    finishEarlier(first);
    Member decider = Collections.min(first.present(), Comparator.comparing(Member::address));
    // Always a fresh one: a secret that was staged earlier may be known to a server since removed.
    int highest = Math.max(first.newest(), first.holders().highest());
    advance(keyring.stage(highest, forRemoval ? first.entitled() : List.of()), decider, first);
    advance(keyring.step(), decider, muster(forRemoval));
    Muster last = muster(forRemoval);
    advance(keyring.step(), decider, last);
    return new Outcome(
        keyring.inUse().label().number(),
        last.away().stream().filter(each -> keyring.entitled().test(each.address())).toList());
  }

  /** It changes nothing unless a server that answers accepts a secret that a removed one knows. */
  public Outcome runIfKnownToRemoved() throws IOException {
    Muster muster = muster(true);
    List<Holders> holders =
        AllAtOnce.map(
            muster.present(), each -> client.ask(each.adminUrl(), "secret/holders", Holders.class));
    return holders.stream().allMatch(its -> its.removed().isEmpty())
        ? new Outcome(keyring.inUse().label().number(), List.of())
        : run(true);
  }

  /** The number of the newest secret in the credentials, or on any server that answers. */
  public int newestHeld() throws IOException {
    return Math.max(keyring.newest().label().number(), newestHeld(client, contacts, leftOut));
  }

  /** The same without any credentials. */
  public static int newestHeld(AdminClient client, List<Member> contacts, Set<String> leftOut)
      throws IOException {
    return Muster.take(client, contacts, leftOut, true).newest();
  }

  /** Once any server presents a new secret, the only way that cuts no link is forward. */
  private void finishEarlier(Muster muster) throws IOException {
    int furthest = muster.held().values().stream().mapToInt(HeldSecrets::inUse).max().orElseThrow();
    if (furthest > keyring.newest().label().number()) {
      throw new IOException(
          "a rotation to secret %d is under way, and %s lacks it; %s"
              .formatted(furthest, credentials, SecretLabel.REMEDY));
    }
    Keyring switched =
        keyring.staged() && furthest > keyring.inUse().label().number() ? keyring.step() : keyring;
    if (switched.rotating() && !switched.staged()) {
      int number = switched.inUse().label().number();
      spread(switched, muster.holding(its -> its.inUse() < number), muster);
      spread(
          switched.step(),
          muster.holding(its -> its.inUse() < number || its.newest() <= number),
          muster);
    }
  }

  /** Takes a step that no server has taken yet. */
  private void advance(Keyring next, Member decider, Muster muster) throws IOException {
    if (!muster.held().containsKey(decider.address())) {
      throw new IOException(decider.name() + " stopped answering half-way");
    }
    send(next, "secret?deciding=true", decider, muster);
    spread(next, muster.present(), muster);
  }

  private void spread(Keyring next, List<Member> members, Muster muster) throws IOException {
    AllAtOnce.map(members, member -> send(next, "secret", member, muster));
    keyring = next;
    Keyring own = Credentials.load(credentials);
    try {
      own.requireForward(next);
    } catch (IllegalArgumentException e) {
      throw new IOException("another rotation has overtaken this one in " + credentials, e);
    }
    if (!own.stagesLaterThan(next)) {
      Credentials.replace(credentials, next);
    }
    if (!members.isEmpty()) {
      progress.accept("%s: %s".formatted(Muster.names(members), next));
    }
  }

  /** Whoever has only claimed a server's key cannot read the step. */
  private HeldSecrets send(Keyring next, String path, Member member, Muster muster)
      throws IOException {
    try {
      NewSecrets body =
          muster.heldBy(member).diskKey() instanceof String key
              ? new NewSecrets("", SecretParcel.sealStep(next, key))
              : new NewSecrets(next.pem(), "");
      return client.post(member.adminUrl(), path, body, HeldSecrets.class);
    } catch (IOException e) {
      throw new IOException(member.name() + ": " + e.getMessage(), e);
    }
  }

  /** Taken before each step, because a server may have joined or returned since the last. */
  private Muster muster(boolean forRemoval) throws IOException {
    long began = System.nanoTime();
    while (true) {
      Muster muster = Muster.take(client, contacts, leftOut, forRemoval);
      if (!(muster.refusal().or(muster::delay).orElse(null) instanceof String obstacle)) {
        return muster;
      }
      Duration wait = forRemoval && muster.mayOpen() ? WAIT_AFTER_REMOVAL : WAIT;
      if (muster.refusal().isPresent() || System.nanoTime() - began > wait.toNanos()) {
        throw new IOException(obstacle);
      }
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
    }
  }
}
