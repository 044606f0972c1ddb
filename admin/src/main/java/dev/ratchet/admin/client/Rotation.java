package dev.ratchet.admin.client;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.HeldSecrets;
import dev.ratchet.admin.api.Messages.NewSecrets;
import dev.ratchet.admin.api.RosterReport;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.SecretLabel;
import dev.ratchet.platform.Wording;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Takes a running cluster through a {@link Keyring}'s three steps.
 *
 * <p>Each step goes first to the server with the lowest address, which decides between rotations
 * that are run at once. It goes last into the operator's own credentials, which may be a server's.
 * They are then at most one step behind, so a rotation that is cut short can always be run again.
 */
public final class Rotation {
  private static final int GATE_SECONDS = 5;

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
      Duration patience,
      Consumer<String> progress)
      throws IOException {
    this.credentials = credentials;
    this.contacts = contacts;
    this.leftOut = leftOut;
    this.progress = progress;
    keyring = Credentials.load(credentials);
    client = new AdminClient(() -> keyring, patience);
  }

  /**
   * Returns the new secret's number once no server accepts any other.
   *
   * @param forRemoval whether the servers that get it may get it again after a revert
   */
  public int run(boolean forRemoval) throws IOException {
    List<Member> members = everyMember();
    List<HeldSecrets> held = held(members);
    finishEarlier(members, held);
    // Always a fresh one: a secret that was staged earlier may be known to a server since removed.
    List<String> entitled = forRemoval ? members.stream().map(Member::address).toList() : List.of();
    advance(keyring.stage(newest(held), entitled), members);
    advance(keyring.step(), everyMember());
    advance(keyring.step(), everyMember());
    return keyring.inUse().label().number();
  }

  /**
   * Takes the first step on the servers that answer, which then raise an alarm until the last. It
   * leaves a staged secret alone, because a server that does not answer may already present it.
   */
  public void markAsOwed() throws IOException {
    List<Member> members =
        survey().stream().filter(ServerReport::answered).map(ServerReport::server).toList();
    List<HeldSecrets> held = held(members);
    if (!keyring.rotating() && held.stream().allMatch(its -> its.newest() == its.inUse())) {
      advance(keyring.stage(newest(held)), members);
    }
  }

  /** Once any server presents a new secret, the only way that cuts no link is forward. */
  private void finishEarlier(List<Member> members, List<HeldSecrets> held) throws IOException {
    int furthest = held.stream().mapToInt(HeldSecrets::inUse).max().orElseThrow();
    if (furthest > keyring.newest().label().number()) {
      throw new IOException(
          "a rotation to secret %d is under way, and %s lacks it; %s"
              .formatted(furthest, credentials, SecretLabel.REMEDY));
    }
    Keyring switched =
        keyring.staged() && furthest > keyring.inUse().label().number() ? keyring.step() : keyring;
    if (switched.rotating() && !switched.staged()) {
      int number = switched.inUse().label().number();
      spread(switched, holding(members, held, its -> its.inUse() < number));
      spread(
          switched.step(),
          holding(members, held, its -> its.inUse() < number || its.newest() <= number));
    }
  }

  private static List<Member> holding(
      List<Member> members, List<HeldSecrets> held, Predicate<HeldSecrets> which) {
    return IntStream.range(0, members.size())
        .filter(i -> which.test(held.get(i)))
        .mapToObj(members::get)
        .toList();
  }

  /** Takes a step that no server has taken yet. */
  private void advance(Keyring next, List<Member> members) throws IOException {
    send(
        next,
        "secret?deciding=true",
        members.stream().min(Comparator.comparing(Member::address)).stream().toList());
    spread(next, members);
  }

  private void spread(Keyring next, List<Member> members) throws IOException {
    send(next, "secret", members);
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
      progress.accept(
          "%s: %s".formatted(Wording.some(members.stream().map(Member::name).toList()), next));
    }
  }

  private void send(Keyring next, String path, List<Member> members) throws IOException {
    NewSecrets body = new NewSecrets(next.pem());
    AllAtOnce.map(
        members, member -> call(member, url -> client.post(url, path, body, HeldSecrets.class)));
  }

  private List<HeldSecrets> held(List<Member> members) throws IOException {
    return AllAtOnce.map(
        members, member -> call(member, url -> client.ask(url, "secret", HeldSecrets.class)));
  }

  private static int newest(List<HeldSecrets> held) {
    return held.stream().mapToInt(HeldSecrets::newest).max().orElse(0);
  }

  private static HeldSecrets call(Member member, AllAtOnce.Call<String, HeldSecrets> request)
      throws IOException {
    try {
      return request.apply(member.adminUrl());
    } catch (IOException e) {
      String cause = String.valueOf(e.getMessage());
      throw new IOException(
          member.name()
              + ": "
              + (cause.contains("there is no GET")
                  ? "its version cannot rotate; upgrade it first"
                  : cause),
          e);
    }
  }

  /** Asked before each step, because a server may have joined since the last. */
  private List<Member> everyMember() throws IOException {
    List<ServerReport> reports = survey();
    // A gate that waited for a server opens a moment after that one is removed.
    for (int second = 0;
        second < GATE_SECONDS
            && (reports.stream().allMatch(report -> report.answered() && !report.serving())
                || !joining(reports).isEmpty());
        second++) {
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      reports = survey();
    }
    List<ServerReport> silent = reports.stream().filter(report -> !report.answered()).toList();
    if (!silent.isEmpty()) {
      throw new IOException(
          "%s would be shut out, for lack of an answer (%s). Start or remove them, or name them with --without"
              .formatted(
                  Wording.some(silent.stream().map(report -> report.server().name()).toList()),
                  silent.getFirst().nextStep()));
    }
    if (reports.stream().noneMatch(ServerReport::serving)) {
      throw new IOException("no server is serving, so the list of servers may be incomplete");
    }
    if (!joining(reports).isEmpty()) {
      throw new IOException(
          "%s would be shut out while joining. Wait until they serve, or name them with --without"
              .formatted(Wording.some(joining(reports))));
    }
    return reports.stream().map(ServerReport::server).toList();
  }

  /** A server has links from its start, but enters the roster only once it has caught up. */
  private List<String> joining(List<ServerReport> reports) {
    Set<String> known = new HashSet<>(leftOut);
    reports.forEach(report -> known.add(report.server().address()));
    return reports.stream()
        .flatMap(report -> report.links().stream())
        .map(ServerReport.Link::address)
        .filter(address -> !known.contains(address))
        .distinct()
        .toList();
  }

  /** Only the roster counts: a contact may be a removed server that was started again. */
  private List<ServerReport> survey() throws IOException {
    Member guide = Survey.best(Survey.ask(client, contacts)).server();
    List<Member> members =
        client.ask(guide.adminUrl(), "roster", RosterReport.class).members().stream()
            .filter(member -> !leftOut.contains(member.address()))
            .map(member -> member.address().equals(guide.address()) ? guide : member)
            .toList();
    return Survey.ask(client, members);
  }
}
