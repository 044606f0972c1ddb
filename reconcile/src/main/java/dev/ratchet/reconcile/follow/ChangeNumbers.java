package dev.ratchet.reconcile.follow;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;

/** The newest change sequence number (CSN) of each OpenLDAP server that takes writes. */
final class ChangeNumbers {
  private static final Pattern CSN =
      Pattern.compile("\\d{14}\\.\\d{6}Z#\\p{XDigit}{6}#(\\p{XDigit}{3})#\\p{XDigit}{6}");

  private final Map<String, String> byServer = new HashMap<>();

  /** Takes in those of a cookie, or of {@code contextCSN}. */
  void raise(String text) {
    CSN.matcher(text)
        .results()
        .forEach(csn ->
            byServer.merge(csn.group(1), csn.group(), BinaryOperator.maxBy(String::compareTo)));
  }

  boolean isEmpty() {
    return byServer.isEmpty();
  }

  boolean covers(ChangeNumbers other) {
    return other.byServer.entrySet().stream()
        .allMatch(csn -> byServer.getOrDefault(csn.getKey(), "").compareTo(csn.getValue()) >= 0);
  }
}
