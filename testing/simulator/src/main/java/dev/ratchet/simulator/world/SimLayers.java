package dev.ratchet.simulator.world;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import dev.ratchet.replication.port.Intake;
import dev.ratchet.replication.port.Layers;
import dev.ratchet.replication.port.Outflow;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.LayerRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One process's layers. A layer is a stretch of its maker's history, and in an erratic world
 * neighbours overlap, as after a mount. Each file takes time to fetch, and fails if its two ends
 * are apart by then.
 */
final class SimLayers implements Layers {
  private static final int CHANGES_A_LAYER = 1000;

  /** In an erratic world, one file in this many arrives damaged. */
  private static final int ODDS = 64;

  private record Fetch(long ticket, @Nullable ReplicaProcess source, List<LayerRef> files) {}

  private record Readying(long ticket, List<LayerRef> files, long doneAt) {}

  private final DiskImage image;
  private final ReplicaProcess process;
  private final World world;
  private final Map<Long, List<LayerRef>> pinned = new HashMap<>();
  private @Nullable Fetch fetch;
  private @Nullable Readying readying;

  /** When the connection for the next fetch is made, or 0 if none has been dialled. */
  private long connectedAt;

  SimLayers(DiskImage image, ReplicaProcess process) {
    this.image = image;
    this.process = process;
    world = process.machine.world;
  }

  @Override
  public void seal(long ticket, ToLongFunction<RunId> heads) {
    if (process.replaying() || process.machine.hangsIn(Hang.SEAL)) {
      return;
    }
    boolean erratic = world.conditions.erratic();
    int lastUsn = (int) process.store.appliedUsn();
    List<LayerOffer.Layer> layers = new ArrayList<>();
    for (int from = (int) image.layersAfterUsn, until; from < lastUsn; from = until) {
      // Older layers are larger.
      int size =
          (lastUsn - from) / 4 + (erratic ? world.conditions.segmentBatches() : CHANGES_A_LAYER);
      until = Math.min(lastUsn, from + size);
      List<Fact> facts = image.facts.subList(erratic ? from - from % 3 : from, until);
      LayerHead head = LayerHead.of(facts.stream().map(Fact::change).toList());
      if (!head.isCoveredBy(heads)) {
        long bytes = facts.stream().mapToLong(fact -> fact.change().weight()).sum();
        LayerRef file = new LayerRef("%032x".formatted(world.layers.size()), 0, bytes);
        world.layers.put(file, List.copyOf(facts));
        layers.add(new LayerOffer.Layer(file, head));
      }
    }
    pinned.put(ticket, layers.stream().map(LayerOffer.Layer::file).toList());
    world.scheduler.after(
        world.vary(world.conditions.syncDelay()),
        () ->
            process.post(
                new Input.LayersSealed(
                    ticket, world.failsSeals ? null : new Sealed(lastUsn, layers))));
  }

  @Override
  public void release(long ticket) {
    pinned.remove(ticket);
  }

  @Override
  public void dial(String address) {
    if (!process.replaying() && world.machineAt(address) instanceof Machine source) {
      connectedAt = world.scheduler.now() + world.wires.dialDelay(process.machine, source);
    }
  }

  @Override
  public void fetch(long ticket, String address, boolean betweenSites, List<LayerRef> files) {
    Violation.unless(fetch == null, "one fetch is under way at a time");
    if (!process.replaying()) {
      fetch =
          new Fetch(
              ticket,
              world.machineAt(address) instanceof Machine source ? source.running() : null,
              files);
      report(fetch, true);
      if (connectedAt == 0) {
        dial(address);
      }
      after(Math.max(0, connectedAt - world.scheduler.now()), fetch, this::fetchNext);
      connectedAt = 0;
    }
  }

  @Override
  public void fetchFurther(
      long ticket, String address, boolean betweenSites, List<LayerRef> files) {
    fetch(ticket, address, betweenSites, files);
  }

  private void fetchNext(Fetch going) {
    LayerRef file =
        going.files.stream().filter(each -> !image.fetched.contains(each)).findFirst().orElse(null);
    ReplicaProcess source = going.source;
    boolean hangs = process.machine.hangsIn(file == null ? Hang.FETCH_SYNC : Hang.FETCH_WRITE);
    report(going, file != null && !hangs);
    if (process.machine.room() != Room.PLENTY) {
      finish(going, new Failure("the disk is full", true));
    } else if (hangs) {
      after(Hang.LOOK, going, this::fetchNext);
    } else if (file == null) {
      fetch = null;
      process.post(new Input.LayersArrived(going.ticket));
    } else if (source == null || !world.wires.reaches(process, source)) {
      finish(going, new Failure("the connection closed", false));
    } else if (source.machine.hangsIn(Hang.UPLOAD)) {
      source.readHangs = true;
      after(Hang.LOOK, going, this::fetchNext);
    } else if (source.store.layers().has(file)) {
      long micros =
          world.wires.fileDelay(
              source.machine, process.machine, file.bytes(), file.equals(going.files.getFirst()));
      after(micros, going, _ -> store(going, source, file));
    } else if (source.store.layers().fetch instanceof Fetch upstream
        && upstream.files.contains(file)) {
      after(MILLISECOND, going, this::fetchNext);
    } else {
      finish(going, new Failure("the source lacks a layer", false));
    }
  }

  /** A machine's delay is for the first files. Further ones are few. */
  @Override
  public void ready(long ticket, List<LayerRef> files) {
    if (process.replaying()) {
      return;
    }
    long now = world.scheduler.now();
    long firstDoneAt =
        readying != null && Collections.indexOfSubList(files, readying.files) == 0
            ? Math.max(now, readying.doneAt)
            : now + process.machine.readyingDelay;
    Readying begun =
        new Readying(ticket, files, firstDoneAt + world.vary(world.conditions.applyDelay()));
    readying = begun;
    world.scheduler.after(begun.doneAt - now, () -> endReadying(begun));
  }

  private void endReadying(Readying going) {
    if (process.ended() || !going.equals(readying)) {
      return;
    }
    if (process.machine.hangsIn(Hang.READYING)) {
      world.scheduler.after(Hang.LOOK, () -> endReadying(going));
    } else {
      process.post(new Input.LayersFetched(going.ticket, going.files, null));
    }
  }

  private void store(Fetch going, ReplicaProcess source, LayerRef file) {
    if (process.machine.microsPerStoredFile == 0) {
      arrive(going, source, file);
    } else {
      report(going, false);
      after(process.machine.microsPerStoredFile, going, _ -> arrive(going, source, file));
    }
  }

  private void arrive(Fetch going, ReplicaProcess source, LayerRef file) {
    if (process.machine.failingFetches > 0
        || (world.conditions.erratic() && world.random.nextInt(ODDS) == 0)) {
      process.machine.failingFetches--;
      finish(going, new Failure("a layer fails its checksum", false));
      return;
    }
    if (world.wires.reaches(process, source)) {
      world.wires.layerArrived(source.machine, process.machine, world.layer(file));
      image.fetched.add(file);
    }
    fetchNext(going);
  }

  private boolean has(LayerRef file) {
    return image.fetched.contains(file)
        || pinned.values().stream().anyMatch(files -> files.contains(file));
  }

  private void finish(Fetch going, Failure failure) {
    fetch = null;
    process.post(new Input.LayersFetched(going.ticket, List.of(), failure));
  }

  private void after(long micros, Fetch going, Consumer<Fetch> step) {
    world.scheduler.after(
        micros,
        () -> {
          if (!process.ended() && going.equals(fetch)) {
            step.accept(going);
          }
        });
  }

  @Override
  public void cancelFetch() {
    connectedAt = 0;
    fetch = null;
    process.layerIntake = Intake.NONE;
  }

  @Override
  public Intake intake() {
    return process.layerIntakeOfStep();
  }

  @Override
  public Outflow outflow() {
    return process.outflowOfStep();
  }

  private void report(Fetch going, boolean awaitsSource) {
    long bytes =
        going.files.stream().filter(image.fetched::contains).mapToLong(LayerRef::bytes).sum();
    process.layerIntake = new Intake(bytes, awaitsSource);
  }

  /** A real store keeps the files of a mount until that is durable. */
  @Override
  public void discardFetched() {
    readying = null;
    if (image.fetched.isEmpty()) {
      return;
    }
    image.fetched.retainAll(
        image.mounts.stream()
            .filter(placed ->
                placed.lastUsn() > image.storedUsn
                    && placed.lastUsn() <= process.store.appliedUsn())
            .flatMap(placed -> placed.mount().layers().stream())
            .toList());
  }

  @Override
  public void keepAfter(long usn) {
    if (world.dropsOldLayers || process.machine.dropsOldLayers) {
      image.layersAfterUsn = Math.max(image.layersAfterUsn, Math.min(usn, image.storedUsn));
    }
  }
}
