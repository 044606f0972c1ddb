package dev.ratchet.admin.status;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Whether others could take the clients of a server that is full or slow. If none could, it stays
 * ready, so that load never takes a whole site out of its balancer. For one thread at a time.
 */
final class Relief {
  private final Function<String, CompletableFuture<Boolean>> takesMore;
  private final Map<String, CompletableFuture<Boolean>> asked = new HashMap<>();
  private final Map<String, Boolean> answers = new HashMap<>();

  Relief(Function<String, CompletableFuture<Boolean>> takesMore) {
    this.takesMore = takesMore;
  }

  /**
   * How many of them have last said that they take more clients. It asks again, without waiting.
   */
  long count(List<String> mates) {
    asked.keySet().retainAll(mates);
    answers.keySet().retainAll(mates);
    for (String mate : mates) {
      CompletableFuture<Boolean> last = asked.get(mate);
      if (last == null || last.isDone()) {
        answers.put(mate, last != null && last.join());
        asked.put(mate, takesMore.apply(mate).exceptionally(_ -> false));
      }
    }
    return answers.values().stream().filter(yes -> yes).count();
  }
}
