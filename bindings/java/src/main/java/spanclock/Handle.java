package spanclock;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * A C handle that no thread can free under another's call. Calls in progress are counted on several
 * cache lines, so that threads seldom share one.
 */
final class Handle {
  private static final int LANES = Runtime.getRuntime().availableProcessors() * 2;
  private static final int INTS_A_LANE = 32;

  /** What one thread needs for its calls. */
  static final class Caller {
    final Scratch out = Scratch.own();
    /** Null until its first id on this handle. */
    LastId lastId;
    private final int lane;

    private Caller(int lane) {
      this.lane = lane;
    }
  }

  final long pointer;
  private final LongConsumer free;
  private final AtomicIntegerArray calls = new AtomicIntegerArray((LANES + 1) * INTS_A_LANE);
  private final AtomicBoolean closed = new AtomicBoolean();
  private final AtomicInteger threads = new AtomicInteger();
  // Lane 0 is unused, since it shares its line with the array's length, which every call reads.
  private final ThreadLocal<Caller> callers =
      ThreadLocal.withInitial(
          () -> new Caller((Math.floorMod(threads.getAndIncrement(), LANES) + 1) * INTS_A_LANE));

  Handle(long pointer, LongConsumer free) {
    this.pointer = pointer;
    this.free = free;
  }

  /** Keeps {@code pointer} valid until {@link #leave}. */
  Caller enter() {
    Caller caller = callers.get();
    calls.getAndIncrement(caller.lane);
    if (closed.get()) {
      calls.getAndDecrement(caller.lane);
      throw new IllegalStateException("the clock is closed");
    }
    return caller;
  }

  /** Returns the C call's result. */
  int leave(Caller caller, int error) {
    calls.getAndDecrement(caller.lane);
    return error;
  }

  /** Waits for the calls in progress. */
  void close() {
    if (closed.getAndSet(true)) return;
    for (int lane = 0; lane < calls.length(); lane += INTS_A_LANE) {
      while (calls.get(lane) != 0) LockSupport.parkNanos(100_000);
    }
    free.accept(pointer);
  }
}
