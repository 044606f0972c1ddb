package dev.ratchet.admin.client;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Positions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds out which servers have everything that other servers held a moment ago. */
public final class Coverage {
  private Coverage() {}

  /** For each of {@code holders}, those of {@code sources} whose present journal it still lacks. */
  public static List<List<Member>> lacking(
      AdminClient client, List<Member> sources, List<Member> holders, Duration wait)
      throws IOException {
    List<String> tokens = positions(client, sources);
    return AllAtOnce.map(holders, holder -> lacking(client, sources, tokens, holder, wait));
  }

  /**
   * For each source, the holders that have all that it held when this call began. It returns early
   * once every source has {@code enough}. A holder that does not answer holds nothing.
   */
  public static List<List<Member>> holders(
      AdminClient client, List<Member> sources, List<Member> holders, int enough, Duration wait)
      throws IOException {
    List<String> tokens = positions(client, sources);
    long deadline = System.nanoTime() + wait.toNanos();
    while (true) {
      List<List<Member>> lacks =
          AllAtOnce.map(
              holders,
              holder -> {
                try {
                  return lacking(client, sources, tokens, holder, Duration.ofMillis(200));
                } catch (IOException e) {
                  return sources;
                }
              });
      List<List<Member>> result = new ArrayList<>();
      for (Member source : sources) {
        List<Member> having = new ArrayList<>();
        for (int i = 0; i < holders.size(); i++) {
          if (!lacks.get(i).contains(source)) {
            having.add(holders.get(i));
          }
        }
        result.add(having);
      }
      if (holders.size() < enough
          || result.stream().allMatch(having -> having.size() >= enough)
          || System.nanoTime() - deadline > 0) {
        return result;
      }
    }
  }

  private static List<String> positions(AdminClient client, List<Member> sources)
      throws IOException {
    return AllAtOnce.map(
        sources,
        source -> client.ask(source.adminUrl(), "position", Positions.class).tokens().getFirst());
  }

  private static List<Member> lacking(
      AdminClient client, List<Member> sources, List<String> tokens, Member holder, Duration wait)
      throws IOException {
    String path = "lacking?waitMillis=" + wait.toMillis();
    Positions lacked = client.post(holder.adminUrl(), path, new Positions(tokens), Positions.class);
    return lacked.tokens().stream().map(token -> sources.get(tokens.indexOf(token))).toList();
  }
}
