package dev.ratchet.security.audit;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.platform.Periodic;
import dev.ratchet.platform.Wording;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One JSON line for each sign-in, write and audited read. Events are queued, and an answer waits
 * until the queue is with the kernel, so one write serves many answers. A frozen disk holds up only
 * the log's own threads, or one caller of {@link #writeHere}. Events carry attribute names and
 * never values, so no secret can reach the file.
 *
 * <p>What was done to the directory goes into a second file too, where no flood of sign-ins or
 * refusals pushes it out.
 */
public final class AuditLog implements AutoCloseable {
  public static final long NO_READ = -1;

  private static final System.Logger LOG = System.getLogger(AuditLog.class.getName());
  private static final CompletableFuture<Void> NO_WAIT = CompletableFuture.completedFuture(null);
  private static final String LASTING_SUFFIX = ".writes";
  private static final long PROMPT_MILLIS = 100;
  private static final long FLUSH_MILLIS = 50;
  private static final long LOOK_MILLIS = 50;
  private static final long LOCK_WAIT_MILLIS = 1;

  /** Counted, and not timed, so that a pause of the whole process is no stall of the disk. */
  private static final int LOOKS_TO_STALL = 5;

  /** Rarer than a flush, because the journal may share the disk. */
  private static final long SYNC_MILLIS = 1000;

  /** At most two seconds of the busiest server's sign-ins. A line counts what was dropped. */
  private static final long MAX_QUEUED_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 24, 96 << 20);

  private static final int EVENT_OVERHEAD_BYTES = 200;
  private static final int MAX_TEXT_LENGTH = 1024;

  /**
   * One line of the log.
   *
   * @param detail the attributes that a write named, or why a sign-in failed
   * @param proxy who acted for the actor, or empty
   * @param entries how many a read has returned, or {@link #NO_READ}
   */
  public record Event(
      long timeMillis,
      String operation,
      String client,
      String actor,
      String target,
      ResultCode result,
      String detail,
      String proxy,
      long entries) {
    public Event(
        long timeMillis,
        String operation,
        String client,
        String actor,
        String target,
        ResultCode result,
        String detail) {
      this(timeMillis, operation, client, actor, target, result, detail, "", NO_READ);
    }

    /** Padding must not push a grant out of the line of a write that may have been made. */
    String shownDetail() {
      return mayBeDone() ? detail : clip(detail);
    }

    private boolean changesNothing() {
      return entries != NO_READ || operation.equals("bind") || operation.equals("secret");
    }

    private boolean isLasting() {
      return !changesNothing() && mayBeDone();
    }

    private boolean mayBeDone() {
      return result.equals(ResultCode.SUCCESS) || result.equals(ResultCode.TIME_LIMIT_EXCEEDED);
    }
  }

  /** An event, and its text once someone has asked for that. */
  private static final class Line {
    final Event event;
    private byte @Nullable [] text;

    Line(Event event) {
      this.event = event;
    }

    byte[] text() {
      if (text == null) {
        text = LineFormat.of(event);
      }
      return text;
    }
  }

  private final AuditFile all;
  private final AuditFile lasting;
  private final ScheduledExecutorService upkeep =
      Executors.newSingleThreadScheduledExecutor(threads("audit"));

  /** Apart from the upkeep, so that no answer waits for a sync. */
  private final ExecutorService writer = Executors.newSingleThreadExecutor(threads("audit-writer"));

  /** Never touches the disk. */
  private final ScheduledExecutorService watch =
      Executors.newSingleThreadScheduledExecutor(threads("audit-watch"));

  // Guarded by this.
  private List<Line> queued = new ArrayList<>();
  private long queuedBytes;
  private long dropped;
  private @Nullable CompletableFuture<Void> queuedWritten;
  private CompletableFuture<Void> takenWritten = NO_WAIT;
  private int looksSinceWrite;
  private boolean closed;

  /** Held from taking the queue until its lines are with the kernel. */
  private final ReentrantLock writing = new ReentrantLock();

  // Guarded by writing.
  private List<byte[]> forLasting = new ArrayList<>();
  private long forLastingBytes;
  private long droppedForLasting;

  /** False while the file is stalled, or is no plain file. */
  private volatile boolean answersWait;

  public AuditLog(Path file, long maxFileBytes) {
    all = new AuditFile(file, maxFileBytes);
    lasting = new AuditFile(Path.of(file + LASTING_SUFFIX), maxFileBytes);
    answersWait = all.isPlain();
    Periodic.schedule(upkeep, "audit-flush", FLUSH_MILLIS, this::flush);
    Periodic.schedule(upkeep, "audit-sync", SYNC_MILLIS, this::sync);
    Periodic.schedule(watch, "audit-watch", LOOK_MILLIS, this::lookForStall);
  }

  private static ThreadFactory threads(String name) {
    return Thread.ofPlatform().name(name).daemon().factory();
  }

  public void add(Event event) {
    Line line = new Line(event);
    if (event.changesNothing()) {
      // These come on many threads, which so share the work. Writes come on the replica's.
      var _ = line.text();
    }
    synchronized (this) {
      if (queuedBytes < MAX_QUEUED_BYTES) {
        queued.add(line);
        queuedBytes +=
            EVENT_OVERHEAD_BYTES
                + event.actor.length()
                + event.target.length()
                + event.detail.length();
      } else {
        dropped++;
      }
    }
  }

  /** Completes once the events so far would outlive this process, or the file has stalled. */
  public synchronized CompletableFuture<Void> written() {
    if (!answersWait || closed) {
      return NO_WAIT;
    } else if (queued.isEmpty()) {
      return takenWritten;
    } else if (queuedWritten == null) {
      queuedWritten = new CompletableFuture<>();
      writer.execute(this::writeForAnswers);
    }
    return queuedWritten;
  }

  /**
   * Like {@link #written}, but saves two wake-ups by writing on the calling thread, which can hang
   * with the disk.
   */
  public CompletableFuture<Void> writeHere() {
    try {
      if (answersWait && writing.tryLock(LOCK_WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
        try {
          write();
          return NO_WAIT;
        } finally {
          writing.unlock();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return written();
  }

  private void writeForAnswers() {
    writing.lock();
    try {
      write();
    } finally {
      writing.unlock();
    }
  }

  private void lookForStall() {
    List<CompletableFuture<Void>> waits;
    synchronized (this) {
      waits = List.of(takenWritten, queuedWritten == null ? NO_WAIT : queuedWritten);
      if (waits.stream().allMatch(CompletableFuture::isDone)
          || ++looksSinceWrite < LOOKS_TO_STALL) {
        return;
      }
    }
    boolean waited = answersWait;
    answersWait = false;
    waits.forEach(wait -> wait.complete(null));
    if (waited) {
      LOG.log(System.Logger.Level.WARNING, "the audit log has stalled; answers no longer wait");
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    upkeep.close();
    writer.close();
    watch.close();
    flush();
    sync();
  }

  public void flush() {
    boolean plain = all.isPlain();
    List<byte[]> lines;
    long lost;
    writing.lock();
    try {
      if (write() && plain) {
        answersWait = true;
      }
      all.release();
      lines = forLasting;
      lost = droppedForLasting;
      forLasting = new ArrayList<>();
      forLastingBytes = 0;
      droppedForLasting = 0;
    } finally {
      writing.unlock();
    }
    all.rotateIfFull();
    if (plain) {
      lasting.append(lines, lost);
      lasting.release();
      lasting.rotateIfFull();
    }
  }

  /** Returns whether it has written lines, and promptly. */
  private boolean write() {
    List<Line> lines;
    long lost;
    CompletableFuture<Void> done;
    synchronized (this) {
      lines = queued;
      lost = dropped;
      done = queuedWritten == null ? new CompletableFuture<>() : queuedWritten;
      queued = new ArrayList<>();
      queuedBytes = 0;
      dropped = 0;
      queuedWritten = null;
      takenWritten = done;
      looksSinceWrite = 0;
    }
    List<byte[]> texts = new ArrayList<>(lines.size());
    for (Line line : lines) {
      texts.add(line.text());
      if (line.event.isLasting()) {
        keep(line.text());
      }
    }
    long start = System.nanoTime();
    all.append(texts, lost);
    boolean prompt = System.nanoTime() - start < TimeUnit.MILLISECONDS.toNanos(PROMPT_MILLIS);
    done.complete(null);
    return prompt && !lines.isEmpty();
  }

  private void keep(byte[] text) {
    if (forLastingBytes < MAX_QUEUED_BYTES) {
      forLasting.add(text);
      forLastingBytes += text.length;
    } else {
      droppedForLasting++;
    }
  }

  private void sync() {
    all.sync();
    lasting.sync();
  }

  static String clip(String text) {
    return Wording.shortened(text, MAX_TEXT_LENGTH);
  }
}
