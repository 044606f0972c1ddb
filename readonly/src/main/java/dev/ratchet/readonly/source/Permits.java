package dev.ratchet.readonly.source;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.readonly.link.CallThreads;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.schema.Types;
import dev.ratchet.server.Permit;
import dev.ratchet.server.ServingParts;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * Writes the {@link Permit}s that followers ask for. Nobody waits for that: a follower asks again
 * until its copy shows its permit. Any thread.
 */
final class Permits {
  private static final System.Logger LOG = System.getLogger(Permits.class.getName());

  /** A write under cn=config has all followers' passwords reviewed, so clones share one. */
  private static final Executor AFTER_GATHERING =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, CallThreads::start);

  /** A request that would add less is a repeat from a follower whose copy lags. */
  private static final Duration LEAST_GAIN = Duration.ofMinutes(15);

  private final ServingParts run;
  private final AtomicReference<String> lastRefusal = new AtomicReference<>("");

  /** By enrolment and address. */
  private Map<Long, Map<String, Permit>> gathered = new HashMap<>();

  Permits(ServingParts run) {
    this.run = run;
  }

  synchronized void request(Enrolment enrolment, Messages.Hello asker, long termMillis) {
    if (gathered.isEmpty()) {
      AFTER_GATHERING.execute(() -> takeGathered().forEach(this::writeUnlessClosed));
    }
    long end =
        run.handle().timeMillis() + Math.clamp(termMillis, 0, Permit.LONGEST_TERM.toMillis());
    gathered
        .computeIfAbsent(enrolment.id(), _ -> new HashMap<>())
        .put(
            asker.address(),
            new Permit(
                asker.address(),
                asker.site(),
                Permit.details(asker.details(), asker.newestFormat()),
                end));
  }

  /** If it is not saved, the server is asked again at its next call. */
  void confirmRemoval(Enrolment deleted, String address) {
    for (Entry removal : Removal.awaiting(run.directory(), deleted, address)) {
      var _ =
          run.writer()
              .write(Removal.confirmation(removal, address), WriteOptions.NONE, WriteGuard.NONE)
              .join();
    }
  }

  private synchronized Map<Long, Map<String, Permit>> takeGathered() {
    var taken = gathered;
    gathered = new HashMap<>();
    return taken;
  }

  private void writeUnlessClosed(long enrolment, Map<String, Permit> wanted) {
    try {
      write(enrolment, wanted);
    } catch (StoreClosedException runHasEnded) {
      // The followers ask their next source.
    }
  }

  private void write(long enrolment, Map<String, Permit> wanted) {
    if (run.directory().get(enrolment) instanceof Entry entry) {
      List<Mod> mods = modsFor(entry, wanted, run.handle().timeMillis());
      // The permits go last, so that the followers ask again if anything fails.
      if (!mods.isEmpty() && endRemovals(entry, wanted.keySet())) {
        var _ = save(new ParsedWrite.Modify(entry.dn(), mods));
      }
    }
  }

  private boolean endRemovals(Entry enrolment, Set<String> addresses) {
    for (String address : addresses) {
      for (Entry removal : Removal.replacedBy(run.directory(), enrolment, address)) {
        if (!save(Removal.confirmation(removal, address))) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean save(ParsedWrite update) {
    WriteResult result = run.writer().write(update, WriteOptions.NONE, WriteGuard.NONE).join();
    String refusal = result.saved() ? "" : result.message();
    if (!lastRefusal.getAndSet(refusal).equals(refusal) && !refusal.isEmpty()) {
      LOG.log(Level.INFO, "cannot save read-only servers' permits for now: " + refusal);
    }
    return result.saved();
  }

  /** A permit goes only once it is over, or along with the adding of a longer one. */
  static List<Mod> modsFor(Entry enrolment, Map<String, Permit> wanted, long nowMillis) {
    Map<String, Permit> kept = new HashMap<>(Permit.latestIn(enrolment));
    kept.values().removeIf(permit -> !permit.mayBeInUseAt(nowMillis));
    List<Permit> added = new ArrayList<>();
    for (Permit permit : wanted.values()) {
      Permit held = kept.get(permit.address());
      if (held == null
          ? kept.size() < Source.MOST_CLONES
          : permit.format() != held.format()
              || permit.endMillis() - held.endMillis() >= LEAST_GAIN.toMillis()) {
        Permit next = held == null ? permit : permit.outlasting(held);
        kept.put(next.address(), next);
        added.add(next);
      }
    }
    List<Permit> dropped =
        Permit.allIn(enrolment).stream()
            .filter(old ->
                !(kept.get(old.address()) instanceof Permit longest)
                    || longest.endMillis() > old.endMillis())
            .toList();
    return Stream.of(mod(Mod.Kind.DELETE, dropped), mod(Mod.Kind.ADD, added))
        .filter(mod -> !mod.values().isEmpty())
        .toList();
  }

  static Mod mod(Mod.Kind kind, List<Permit> permits) {
    return new Mod(kind, Types.PERMIT.attr(), permits.stream().map(Permit::encode).toList());
  }
}
