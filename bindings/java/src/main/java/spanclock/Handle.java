package spanclock;

import java.util.function.LongConsumer;

/** A C handle that no thread can free under another's call. */
final class Handle {
  final long pointer;
  private final LongConsumer free;
  private volatile boolean closed;
  private boolean freed;

  Handle(long pointer, LongConsumer free) {
    this.pointer = pointer;
    this.free = free;
  }

  /** Keeps {@code pointer} valid until the caller is given back. */
  Caller enter() {
    Caller caller = Caller.take(pointer);
    if (!closed) return caller;
    caller.uses = Caller.FREE;
    throw new IllegalStateException("the clock is closed");
  }

  boolean isClosed() {
    return closed;
  }

  /** Waits for the calls in progress. If it throws, another call finishes its work. */
  synchronized void close() {
    if (freed) return;
    closed = true;
    Caller.awaitAll(pointer);
    free.accept(pointer);
    freed = true;
  }
}
