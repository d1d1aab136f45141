package spanclock;

/**
 * Gives ids, and a watermark below all that are in flight or yet to come. Threads may share one. Its
 * name is not Writer, which would clash with that of java.io.
 */
public final class IdWriter implements AutoCloseable {
  private final Clock clock;
  private final Handle handle;

  IdWriter(Clock clock, long pointer) {
    this.clock = clock;
    handle = new Handle(pointer, Native::writerClose);
  }

  /** As {@link Clock#nextId}, and the id holds the watermark back until it is ended. */
  public Id begin() {
    return beginSpan().id();
  }

  /** As {@link #begin}, with the span that was read for it. */
  public Stamp beginSpan() {
    LastId last = clock.lastId();
    Caller caller = handle.enter();
    try {
      Scratch both = caller.result(Native.writerBegin(handle.pointer, last.timeNs, caller.out.address));
      last.timeNs = both.word(0);
      return new Stamp(both.id(), both.span(2));
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** Call it once the event is ahead of any later watermark on its way, or will never be sent. */
  public void end(Id id) {
    Caller caller = handle.enter();
    try {
      Native.check(Native.writerEnd(handle.pointer, id.timeNs(), id.unique()));
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** It never falls, and is certainly past. */
  public long watermark() {
    Caller caller = handle.enter();
    try {
      return caller.result(Native.writerWatermark(handle.pointer, caller.out.address)).word(0);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** Closing the clock does this too. Later calls throw IllegalStateException. */
  @Override
  public void close() {
    handle.close();
    clock.writers.remove(this);
  }
}
