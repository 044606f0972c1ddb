package dev.ratchet.reference.model;

import dev.ratchet.reference.model.Fact.Deleted;
import dev.ratchet.reference.model.Fact.Value;
import dev.ratchet.reference.model.Fact.Wiped;
import dev.ratchet.reference.model.Handles.Kind;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Who can sign in. */
public record SignIns(View view, String account) {
  /** Of every policy that a history adds. */
  public static final int MAX_AGE_HOURS = 2;

  /** The same for an idle limit. */
  public static final int MAX_IDLE_HOURS = 3;

  private static final Set<Attribute> TERMS =
      Set.of(
          Attribute.PASSWORD, Attribute.DISABLED, Attribute.LOCKED, Attribute.START, Attribute.END);

  public Truth with(String password) {
    return withPasswordAndCode(password).and(new Codes(view, account).areNeeded().not());
  }

  public boolean worksWithEveryPassword() {
    Set<String> passwords = view.values(account, Attribute.PASSWORD).keySet();
    return !passwords.isEmpty() && passwords.stream().allMatch(it -> with(it) == Truth.YES);
  }

  public Truth lacksToken() {
    return new Codes(view, account).areNeeded().and(view.hasAny(account, Attribute.SECRET).not());
  }

  /** Histories begin at midnight. */
  private Truth isOutsideItsHours() {
    return view.values(account, Attribute.HOURS).entrySet().stream()
        .filter(it -> (it.getKey().charAt(0) & (1 << (view.hour % Byte.SIZE))) == 0)
        .map(it -> it.getValue().truth())
        .reduce(Truth.NO, Truth::or);
  }

  /** If the code is right. */
  Truth withPasswordAndCode(String password) {
    return Truth.of(view.tree.isLive(account))
        .and(view.has(account, Attribute.PASSWORD, password))
        .and(isBarred().not())
        .and(hasExpired(password).not());
  }

  /** One that surely signs in. */
  public Optional<String> password() {
    return view.values(account, Attribute.PASSWORD).keySet().stream()
        .filter(password -> with(password) == Truth.YES)
        .findFirst();
  }

  /** Whether a connection that signed in at that earlier view of its server still works. */
  public Truth lasts(View began, String password) {
    if (!view.tree.isLive(account)) {
      return Truth.NO;
    }
    List<Said<Fact>> earlier = began.factsOf(account);
    List<Said<Fact>> news =
        view.factsOf(account).stream()
            .filter(it -> it.fact() instanceof Deleted || isOfSigningIn(it.fact()))
            .filter(it -> !earlier.contains(it))
            .toList();
    // Lifting a bar does not revive the connection. One that lost its conflict may not have shown.
    boolean wasShutOut =
        news.stream()
            .filter(it -> it.fact() instanceof Deleted || isDisabling(it.fact()))
            .filter(it -> it.write().tested().isEmpty())
            .anyMatch(bar -> earlier.stream().allMatch(it -> bar.write().saw(it.write())));
    Truth holds =
        Truth.of(!wasShutOut)
            .and(view.has(account, Attribute.PASSWORD, password))
            .and(isShutOut().not())
            .and(anyHour(Attribute.END, 0, view.hour).not());
    boolean undisturbed = news.isEmpty() && !dependsOnTime() && !view.tree.wasContested(account);
    return undisturbed ? holds : holds.and(Truth.MAYBE);
  }

  private static boolean isOfSigningIn(Fact fact) {
    return (fact instanceof Wiped wiped && TERMS.contains(wiped.attribute())) || isDisabling(fact);
  }

  private static boolean isDisabling(Fact fact) {
    return fact instanceof Value value
        && value.attribute() == Attribute.DISABLED
        && value.value().equals("TRUE");
  }

  /** Whether a read-only server for that group gets its passwords. Time alone may act late. */
  public Truth isHeldFor(String group) {
    boolean timed = dependsOnTime() || view.tree.entries().stream().anyMatch(view::hasHadEnds);
    Truth member = view.admits(group, account);
    Truth powerless = new Rights(view, account).isGuarded().not();
    Truth held = member.and(powerless).and(isShutOut().not());
    return timed && isShutOut() != Truth.YES ? Truth.MAYBE : held;
  }

  /** Whether a password reader sees its passwords. */
  Truth showsHashes() {
    return isBarred()
        .not()
        .and(hasPolicy().not().or(Truth.MAYBE))
        .and(new Rights(view, account).isGuarded().not());
  }

  public Truth isBarred() {
    return isShutOut()
        .or(new IdleLimits(view).bar(account))
        .or(isOutsideItsHours())
        .or(anyHour(Attribute.START, view.hour + 1, Integer.MAX_VALUE))
        .or(anyHour(Attribute.END, 0, view.hour));
  }

  /** By a bar that has nothing to do with the time. */
  public Truth isShutOut() {
    return Truth.of(view.tree.isLoser(account))
        .or(view.has(account, Attribute.DISABLED, "TRUE"))
        .or(view.hasAny(account, Attribute.LOCKED));
  }

  /** Whether time alone could ever bar it, or end a password. */
  public boolean dependsOnTime() {
    return !view.values(account, Attribute.START).isEmpty()
        || !view.values(account, Attribute.END).isEmpty()
        || !view.values(account, Attribute.HOURS).isEmpty()
        || hasPolicy() != Truth.NO;
  }

  private Truth anyHour(Attribute attribute, int first, int last) {
    return view.values(account, attribute).entrySet().stream()
        .filter(it -> Integer.parseInt(it.getKey()) >= first)
        .filter(it -> Integer.parseInt(it.getKey()) <= last)
        .map(it -> it.getValue().truth())
        .reduce(Truth.NO, Truth::or);
  }

  private Truth hasPolicy() {
    return view.all(Kind.POLICY).stream()
        .map(policy -> view.reaches(policy, account))
        .reduce(Truth.NO, Truth::or);
  }

  /** Each password expires by its own age. An imported one has none, and nor has a service's. */
  private Truth hasExpired(String password) {
    List<Truth> byEachWrite =
        view.additions(account, Attribute.PASSWORD, password).stream()
            .map(write -> {
              int age = view.hour - write.hour();
              boolean open = age == MAX_AGE_HOURS || write.number() < Model.FOUNDING.size();
              return open ? Truth.MAYBE : Truth.of(age > MAX_AGE_HOURS);
            })
            .distinct()
            .toList();
    Truth old = byEachWrite.size() == 1 ? byEachWrite.getFirst() : Truth.MAYBE;
    return view.hasPolicy(account, Attribute.MAX_AGE)
        .and(old)
        .and(new Rights(view, account).holdsRole().not().or(Truth.MAYBE));
  }
}
