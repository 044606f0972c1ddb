package dev.ratchet.readonly.source;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.server.Permit;
import dev.ratchet.server.Server;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The read-only servers that follow one full server, and all others that may answer clients. */
public final class KnownFollowers {
  private KnownFollowers() {}

  public static List<FollowerStatus> of(Server server, Directory directory) {
    long now = server.handle().orElseThrow().timeMillis();
    List<FollowerStatus> heard = Source.of(server).map(Source::followers).orElse(List.of());
    List<FollowerStatus> known = new ArrayList<>();
    for (Entry enrolment : Permit.enrolments(directory)) {
      Map<String, Permit> permits = new HashMap<>(Permit.latestIn(enrolment));
      permits.values().removeIf(permit -> !permit.mayBeInUseAt(now));
      for (FollowerStatus status : heard) {
        if (status.enrolment() == enrolment.id()
            && (permits.remove(status.hello().address()) != null || status.linked())) {
          known.add(status);
        }
      }
      permits.values().forEach(permit -> known.add(FollowerStatus.unheard(enrolment.id(), permit)));
    }
    return known;
  }
}
