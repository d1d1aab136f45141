package spanclock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import spanclock.SpanclockException.Reason;

/**
 * Reads the local agent's page. Any number of threads may share one.
 *
 * <pre>{@code
 * try (Clock clock = Clock.open()) {
 *   Id id = clock.nextId();
 *   clock.waitPast(id.timeNs(), Duration.ofSeconds(1)); // every later id, anywhere, is above it
 * }
 * }</pre>
 *
 * <p>A call that can't answer throws {@link SpanclockException}. Those that fill an array allocate
 * nothing.
 */
public final class Clock implements AutoCloseable {
  /** A wait looks this often for an interrupt or a close. */
  private static final long SLICE_NS = 10_000_000;
  /** A deadline near Long.MAX_VALUE overflows in the timer that all virtual threads share. */
  private static final long LONGEST_PARK_NS = Duration.ofDays(1).toNanos();
  private static final int WORDS_A_READING = 6;

  final Handle handle;
  private final boolean fake;
  /** Null until a thread's first id on this clock. */
  private final ThreadLocal<long[]> lastIds = new ThreadLocal<>();
  private volatile Waits waits;

  Clock(long pointer, boolean fake) {
    this.fake = fake;
    handle = new Handle(pointer, Native::close);
  }

  /** Opens $SPANCLOCK_PAGE, or else /run/spanclock/page. The page may come later. */
  public static Clock open() {
    return open(null);
  }

  public static Clock open(Path page) {
    return open(page, "cluster");
  }

  /**
   * @param page null for the default
   * @param scope "cluster", "site", or the name of this host's region. Every call then works in it.
   */
  public static Clock open(Path page, String scope) {
    return new Clock(
        Scratch.open(page, scope, (path, name, out, reason, size) -> Native.open(path, name, out)),
        false);
  }

  /**
   * Stamps an event, above this thread's earlier ids. All that are taken after commit wait on its
   * time are higher.
   */
  public Id nextId() {
    return nextIdAbove(0);
  }

  Id nextIdAbove(long afterNs) {
    long[] last = lastId();
    Caller caller = handle.enter();
    try {
      return drawId(caller, last, afterNs).id();
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** As {@link #nextId}, with the span that was read for it. */
  public Stamp nextIdSpan() {
    return nextIdSpanAbove(0);
  }

  Stamp nextIdSpanAbove(long afterNs) {
    long[] last = lastId();
    Caller caller = handle.enter();
    try {
      Scratch both = drawId(caller, last, afterNs);
      return new Stamp(both.id(), both.span(2));
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /**
   * Stamps {@code out.length / 2} events, at most 2^24, from one read. Each id takes two places: its
   * time, which they all share, and its unique part.
   */
  public void nextIds(long[] out) {
    if (out.length % 2 != 0) throw new IllegalArgumentException("an id takes two places");
    if (out.length == 0) return;
    long[] last = lastId();
    Caller caller = handle.enter();
    try {
      if (out.length == 2) { // handing C the array would cost more than the id
        drawId(caller, last, 0).copyTwoWords(out);
      } else {
        Native.check(Native.nextIds(handle.pointer, last[0], out, out.length / 2));
        last[0] = out[0];
      }
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** As {@link #nextId}, with the id's token. */
  public Token nextToken() {
    return nextToken(null);
  }

  /** The same, and above the token {@code after}, which is null or of this clock's scope. */
  public Token nextToken(String after) {
    long[] last = lastId();
    Caller caller = handle.enter();
    try {
      Scratch room = caller.room(Scratch.TOKENS_SIZE);
      Token token =
          caller.result(Native.nextToken(handle.pointer, room.put(after), last[0], room.address)).token();
      last[0] = token.id().timeNs();
      return token;
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** Bounds on this scope's time, at the instant of a token from any of the host's scopes. */
  public Span convert(String token) {
    Caller caller = handle.enter();
    try {
      Scratch room = caller.room(Scratch.TOKENS_SIZE);
      return caller.result(Native.convert(handle.pointer, room.put(token), room.address)).span(0);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** Opens a writer, which gives ids and their watermark. */
  public IdWriter newWriter() {
    return new IdWriter(this);
  }

  /** Takes no lock, and never waits for the agent. */
  public Span now() {
    Caller caller = handle.enter();
    try {
      return caller.result(Native.now(handle.pointer, caller.out.address)).span(0);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** As {@link #now()}, with the earliest in {@code out[0]} and the latest in {@code out[1]}. */
  public void now(long[] out) {
    Caller caller = handle.enter();
    try {
      caller.result(Native.now(handle.pointer, caller.out.address)).copyTwoWords(out);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** As {@link #now()}, but the center never goes back between such reads of this clock. */
  public Span nowMonotonic() {
    Caller caller = handle.enter();
    try {
      return caller.result(Native.nowMonotonic(handle.pointer, caller.out.address)).span(0);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** Throws with the reason NO_UTC unless most of the cluster's references have lately agreed. */
  public Utc nowUtc() {
    Caller caller = handle.enter();
    try {
      return caller.result(Native.nowUtc(handle.pointer, caller.out.address)).utc();
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** As {@link #nowUtc()}, with the earliest in {@code out[0]} and the latest in {@code out[1]}. */
  public void nowUtc(long[] out) {
    Caller caller = handle.enter();
    try {
      caller.result(Native.nowUtc(handle.pointer, caller.out.address)).copyTwoWords(out);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** As {@link #now()}, with the span's timescale. */
  public Reading read() {
    Caller caller = handle.enter();
    try {
      return caller.result(Native.read(handle.pointer, caller.out.address)).reading(0);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** A reading in each of the host's scopes that has a span, the widest first. */
  public List<Reading> readAll() {
    Caller caller = handle.enter();
    try {
      Scratch all = caller.result(Native.readAll(handle.pointer, caller.out.address));
      List<Reading> readings = new ArrayList<>(Scratch.SCOPES.length);
      for (int scope = 0; scope < Scratch.SCOPES.length; scope++) {
        Reading reading = all.reading(scope * WORDS_A_READING);
        if (reading.timescale().scopeId() != 0) readings.add(reading);
      }
      return readings;
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** The name of this host's site or region. */
  public String scopeName(Scope scope) {
    int kind = scope.ordinal();
    Caller caller = handle.enter();
    try {
      return caller.result(Native.scopeName(handle.pointer, kind, caller.out.address)).text(0);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** Waits until a read succeeds, and throws if that takes longer than {@code timeout}. */
  public void waitReady(Duration timeout) {
    waitPast(Long.MIN_VALUE, timeout);
  }

  /**
   * Commit wait: returns once {@code timeNs} is certainly past. It rides out refusals. After {@code
   * timeout} it throws with the reason TIMEOUT, and so it does early, within 10 ms, if the thread is
   * interrupted. The interrupt stays set.
   */
  public void waitPast(long timeNs, Duration timeout) {
    long allowed = Math.max(NANOSECONDS.convert(timeout), 0);
    long start = System.nanoTime();
    // A virtual thread that waited in C would hold its carrier. Java 17 has no Thread.isVirtual.
    boolean virtual = Thread.currentThread().getClass().getName().equals("java.lang.VirtualThread");
    long sliceNs = virtual ? 0 : SLICE_NS;
    for (long left = allowed; ; ) {
      int error = waitInC(timeNs, Math.min(left, sliceNs));
      if (error == 0) return;
      left = allowed - (System.nanoTime() - start);
      if (Reason.of(error) != Reason.TIMEOUT || left <= 0 || Thread.currentThread().isInterrupted()) {
        Native.check(error);
      }
      if (virtual) parkUntilPast(timeNs, Math.min(left, LONGEST_PARK_NS));
    }
  }

  /**
   * Commit wait that holds no thread of the caller's. It rides out refusals until the future is
   * cancelled or otherwise completed, as by {@link CompletableFuture#orTimeout}.
   *
   * <p>One thread completes all of a clock's futures, in the order of their times. Actions that run
   * there must be quick, and must not wait for another such future. Give others an executor.
   */
  public CompletableFuture<Void> whenPast(long timeNs) {
    try {
      return waits().push(timeNs);
    } catch (SpanclockException | IllegalStateException error) {
      return CompletableFuture.failedFuture(error);
    }
  }

  /** Zero if {@code timeNs} is certainly past, or else how long to sleep before asking again. */
  public long untilPastNs(long timeNs) {
    Caller caller = handle.enter();
    try {
      return caller.result(Native.untilPast(handle.pointer, timeNs, caller.out.address)).word(0);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** Makes this clock refuse past a half-width, as well as past the cluster's limit. */
  public void setLimit(Duration halfWidth) {
    long limitNs = NANOSECONDS.convert(halfWidth);
    Caller caller = handle.enter();
    try {
      Native.check(Native.setLimit(handle.pointer, limitNs));
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** The latest window in which this host's reads may have been wrong, if there was one. */
  public Optional<Doubt> doubtful() {
    Caller caller = handle.enter();
    try {
      Scratch doubt = caller.result(Native.doubtful(handle.pointer, caller.out.address));
      long count = doubt.word(0);
      return count == 0 ? Optional.empty() : Optional.of(new Doubt(count, doubt.span(1)));
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** Safe beside other threads' calls. Later calls, and waits, throw IllegalStateException. */
  @Override
  public void close() {
    synchronized (handle) {
      endWaits();
      handle.close();
    }
  }

  private int waitInC(long timeNs, long timeoutNs) {
    Caller caller = handle.enter();
    try {
      return Native.waitPast(handle.pointer, timeNs, timeoutNs);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  long[] lastId() {
    long[] last = lastIds.get();
    if (last != null) return last;
    // A handle stays with the scope of its first span. Fakes share a timescale, but no ids.
    last = fake ? new long[1] : LastId.in(read().timescale());
    lastIds.set(last);
    return last;
  }

  /** The id, and after it its span. */
  private Scratch drawId(Caller caller, long[] last, long afterNs) {
    long above = Math.max(last[0], afterNs);
    Scratch id = caller.result(Native.nextId(handle.pointer, above, caller.out.address));
    last[0] = id.word(0);
    return id;
  }

  /** Opens a queue at the first wait, and again after an error has ended one. */
  private Waits waits() {
    Waits open = waits;
    if (open != null && !open.hasEnded()) return open;
    synchronized (handle) {
      if (waits != null && !waits.hasEnded()) return waits;
      endWaits();
      Caller caller = handle.enter();
      try {
        return waits = new Waits(caller.result(Native.queueOpen(handle.pointer, caller.out.address)).word(0));
      } finally {
        caller.uses = Caller.FREE;
      }
    }
  }

  /** Returns once no queue uses the clock. */
  private void endWaits() {
    if (waits != null) waits.end(new IllegalStateException("the clock is closed"));
  }

  /** Returns early on any trouble, which the caller's next look at the clock will meet too. */
  private void parkUntilPast(long timeNs, long timeoutNs) {
    CompletableFuture<Void> past = whenPast(timeNs);
    try {
      past.get(timeoutNs, NANOSECONDS);
    } catch (InterruptedException interrupt) {
      past.cancel(false);
      Thread.currentThread().interrupt();
    } catch (TimeoutException timeout) {
      past.cancel(false);
    } catch (ExecutionException error) {
      LockSupport.parkNanos(Math.min(timeoutNs, SLICE_NS)); // the queue may be full
    }
  }
}
