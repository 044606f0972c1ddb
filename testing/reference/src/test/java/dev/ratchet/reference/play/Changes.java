package dev.ratchet.reference.play;

import dev.ratchet.model.Change;
import dev.ratchet.model.Stamp;
import dev.ratchet.reference.model.Deed;
import dev.ratchet.reference.server.Server;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The changes that each saved request of one play has made. */
final class Changes {
  private final Map<Deed, List<Stamp>> made = new HashMap<>();

  /** The server's journal had that length before the request. */
  void note(Deed deed, Server server, int length) {
    made.put(
        deed,
        server.core().journal().stream()
            .skip(length)
            .filter(it -> !it.control())
            .map(Change::stamp)
            .toList());
  }

  Stamp first(Deed deed) {
    return made.get(deed).getFirst();
  }

  Instant time(Deed deed) {
    return Instant.ofEpochMilli(first(deed).timeMillis());
  }

  boolean isDeleteInSteps(Deed deed) {
    return deed.step().verb().equals("delete") && made.get(deed).size() > 1;
  }
}
