package dev.ratchet.admin.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Servers speak of each other by address; people know them by name. */
public final class Names {
  private static final Pattern ADDRESS = Pattern.compile("(\\[[\\w:.%]+]|[\\w.-]+):\\d+");

  private final Map<String, String> byAddress = new HashMap<>();

  public Names(List<ServerReport> servers) {
    servers.forEach(report -> byAddress.put(report.server().address(), report.server().name()));
  }

  /** The text, with each server's address replaced by its name. */
  public String in(String text) {
    return ADDRESS
        .matcher(text)
        .replaceAll(m -> Matcher.quoteReplacement(byAddress.getOrDefault(m.group(), m.group())));
  }
}
