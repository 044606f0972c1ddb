package dev.ratchet.server.setup;

import dev.ratchet.peer.trust.Keyring;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/**
 * The ledger's proof that secrets were replaced. It exposes credentials that have gone back further
 * than the data. Each mark is a rotation's signed notice, with the number of a later secret.
 *
 * @param marksUnder gives the marks whose names begin so, by the rest of their names
 */
public record EndedSecrets(Keyring held, Function<String, Map<String, Long>> marksUnder) {
  /** Marks the rotations that led to the secret in use. */
  public void note(ObjLongConsumer<String> mark) {
    Map<String, Long> known = marksUnder.apply(notices());
    held.notices().stream()
        .filter(notice -> !known.containsKey(notice))
        .forEach(notice -> mark.accept(notices() + notice, number()));
  }

  public boolean includeOwn() {
    return marksUnder.apply(notices()).entrySet().stream()
        .anyMatch(notice -> notice.getValue() > number() && held.isShutOutBy(notice.getKey()));
  }

  /** A backup from before format 7 has only the numbers that its servers accepted. */
  boolean mayIncludeOwn() {
    return marksUnder.apply(notices()).isEmpty()
        ? marksUnder.apply("secret " + held.clusterId() + " accepts ").values().stream()
            .anyMatch(oldest -> oldest > number())
        : includeOwn();
  }

  private String notices() {
    return "notice " + held.clusterId() + " ";
  }

  private int number() {
    return held.inUse().label().number();
  }
}
