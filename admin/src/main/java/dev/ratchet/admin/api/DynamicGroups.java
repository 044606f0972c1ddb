package dev.ratchet.admin.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;

/** Tells the entries whose members a followed server's dynlist overlay may compute. */
public final class DynamicGroups {
  private static final String SEARCH = "ldap:///";

  private DynamicGroups() {}

  /** The overlay can be told to take its URL from any attribute. A referral's is no search. */
  public static boolean isSearch(String attribute, List<byte[]> values) {
    return !attribute.equalsIgnoreCase("ref")
        && values.stream()
            .map(value -> new String(value, 0, Math.min(value.length, SEARCH.length()), US_ASCII))
            .anyMatch(SEARCH::equalsIgnoreCase);
  }
}
