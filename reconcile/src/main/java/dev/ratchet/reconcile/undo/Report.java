package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.reconcile.api.Undoing;
import dev.ratchet.reconcile.write.Waves;
import dev.ratchet.schema.Dn;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;

/** Takes an undo's lines, and runs its work in waves between them. For the thread of the run. */
record Report(Directory directory, Consumer<Undoing.Line> listener, Runnable betweenWaves) {
  private static final int AT_ONCE = 4096;

  void undone(Dn dn, String text) {
    listener.accept(new Undoing.Line(Undoing.Kind.UNDONE, dn.toString(), text));
  }

  void problem(Dn dn, String text) {
    listener.accept(new Undoing.Line(Undoing.Kind.PROBLEM, dn.toString(), text));
  }

  void problem(String text) {
    listener.accept(new Undoing.Line(Undoing.Kind.PROBLEM, "", text));
  }

  /** For a later pass, which would say the same again. */
  Report withoutLeft() {
    return new Report(
        directory,
        line -> {
          if (line.kind() != Undoing.Kind.LEFT) {
            listener.accept(line);
          }
        },
        betweenWaves);
  }

  void progress(String text) {
    listener.accept(new Undoing.Line(Undoing.Kind.PROGRESS, "", text));
  }

  <R> void inWaves(String doing, long[] ids, Function<Long, R> work, Consumer<R> done) {
    RecycleBin bin = new RecycleBin(directory);
    inWaves(doing, LongStream.of(ids).boxed().toList(), bin::recordBytes, work, done);
  }

  /** {@code work} runs on many threads, and {@code done} on this one, in the items' order. */
  <T, R> void inWaves(
      String doing,
      List<T> items,
      ToIntFunction<T> bytesOf,
      Function<T, R> work,
      Consumer<R> done) {
    for (int from = 0; from < items.size(); from += AT_ONCE) {
      List<T> some = items.subList(from, Math.min(items.size(), from + AT_ONCE));
      if (from > 0) {
        betweenWaves.run();
      }
      Waves.run(some, _ -> 0, bytesOf, work).forEach(done);
      progress("%s %,d of %,d entries".formatted(doing, from + some.size(), items.size()));
    }
  }
}
