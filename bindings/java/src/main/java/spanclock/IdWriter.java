package spanclock;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import spanclock.SpanclockException.Reason;

/**
 * Gives ids, and a watermark below all that are in flight or yet to come. Threads may share one. Its
 * name is not Writer, which would clash with that of java.io.
 */
public final class IdWriter implements AutoCloseable {
  // This follows the library's writer.cc, which has the argument. It is in Java because a second
  // call into C would nearly double the cost of an id.
  //
  // Any call may overflow the stack, even that of `unlock`. So a `catch` unlocks by a store.
  private static final int LANES = 64;
  private static final int MOST_IN_A_LANE = 1 << 22;

  private final Clock clock;
  private final AtomicLong floor = new AtomicLong(Long.MIN_VALUE);
  private final IdsInFlight[] lanes = new IdsInFlight[LANES];
  private volatile boolean closed;

  IdWriter(Clock clock) {
    this.clock = clock;
    checkOpen();
    Arrays.setAll(lanes, lane -> new IdsInFlight());
  }

  /** As {@link Clock#nextId}, and the id holds the watermark back until it is ended. */
  public Id begin() {
    while (true) {
      Id id = clock.nextIdAbove(floorIfOpen());
      if (admit(id.timeNs(), id.unique())) return id;
    }
  }

  /** As {@link #begin}, with the span that was read for it. */
  public Stamp beginSpan() {
    while (true) {
      Stamp stamp = clock.nextIdSpanAbove(floorIfOpen());
      if (admit(stamp.id().timeNs(), stamp.id().unique())) return stamp;
    }
  }

  /** Call it once the event is ahead of any later watermark on its way, or will never be sent. */
  public void end(Id id) {
    checkOpen();
    IdsInFlight lane = laneOf(id.unique());
    lane.lock();
    try {
      if (!lane.remove(id.timeNs(), id.unique())) Native.check(Reason.ARGUMENT.ordinal());
      lane.unlock();
    } catch (Throwable error) {
      lane.state = IdsInFlight.FREE;
      throw error;
    }
  }

  /** It never falls, and is certainly past. */
  public long watermark() {
    checkOpen();
    long mark = floor.accumulateAndGet(clock.now().earliestNs() - 1, Math::max);
    for (IdsInFlight lane : lanes) {
      if (lane.isFreeAndEmpty()) continue;
      lane.lock();
      try {
        mark = Math.min(mark, lane.lowestTimeNs() - 1);
        lane.unlock();
      } catch (Throwable error) {
        lane.state = IdsInFlight.FREE;
        throw error;
      }
    }
    return mark;
  }

  /** Closing the clock does this too. Later calls throw IllegalStateException. */
  @Override
  public void close() {
    closed = true;
  }

  /** False if this thread was held up, and a watermark has passed the id. */
  private boolean admit(long timeNs, long unique) {
    IdsInFlight lane = laneOf(unique);
    boolean added = false;
    lane.lock();
    try {
      if (timeNs > floor.get()) {
        if (lane.size() == MOST_IN_A_LANE) Native.check(Reason.FULL.ordinal());
        lane.add(timeNs, unique);
        added = true;
      }
      lane.unlock();
    } catch (Throwable error) {
      lane.state = IdsInFlight.FREE;
      if (!added) throw error; // an id in flight must reach the caller, who alone can end it
    }
    return added;
  }

  /** Each thread keeps the unique part of its ids for a while. */
  private IdsInFlight laneOf(long unique) {
    return lanes[(int) unique & (LANES - 1)];
  }

  private long floorIfOpen() {
    checkOpen();
    return floor.get();
  }

  private void checkOpen() {
    if (closed || clock.handle.isClosed()) throw new IllegalStateException("the writer or its clock is closed");
  }
}
