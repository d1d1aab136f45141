package spanclock;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** A spanclock_queue whose tags stand for futures, and the thread that completes them. */
final class Waits {
  private static final int BATCH = 1024;

  /** Leaves the queue if anything else completes it first, as a cancel or a timeout does. */
  private final class Wait extends CompletableFuture<Void> {
    final Long tag = tags.incrementAndGet();

    void release() {
      super.complete(null);
    }

    @Override
    public boolean complete(Void value) {
      withdraw(tag);
      return super.complete(value);
    }

    @Override
    public boolean completeExceptionally(Throwable error) {
      withdraw(tag);
      return super.completeExceptionally(error);
    }

    @Override
    public boolean cancel(boolean interrupt) {
      withdraw(tag);
      return super.cancel(interrupt);
    }
  }

  private final Handle queue;
  private final AtomicLong tags = new AtomicLong();
  private final ConcurrentHashMap<Long, Wait> pending = new ConcurrentHashMap<>();
  private volatile RuntimeException whyEnded;

  /** Takes over a queue, whose clock must stay open until {@link #end} has returned. */
  Waits(long pointer) {
    queue = new Handle(pointer, Native::queueClose);
    Thread thread = new Thread(this::release, "spanclock-waits");
    thread.setDaemon(true);
    thread.start();
  }

  CompletableFuture<Void> push(long timeNs) {
    Wait wait = new Wait();
    pending.put(wait.tag, wait);
    try {
      Caller caller = queue.enter();
      try {
        Native.check(Native.queuePush(queue.pointer, timeNs, wait.tag));
      } finally {
        caller.uses = Caller.FREE;
      }
    } catch (SpanclockException | IllegalStateException error) {
      wait.completeExceptionally(hasEnded() ? whyEnded : error);
    }
    return wait;
  }

  boolean hasEnded() {
    return whyEnded != null;
  }

  /** Closes the queue. Its thread then fails the waits that are left, and exits. */
  synchronized void end(RuntimeException why) {
    if (!hasEnded()) whyEnded = why;
    if (!queue.isClosed()) Native.queueShutdown(queue.pointer);
    queue.close();
  }

  private void withdraw(Long tag) {
    if (pending.remove(tag) == null) return;
    try {
      Caller caller = queue.enter();
      try {
        Native.queueCancel(queue.pointer, tag);
      } finally {
        caller.uses = Caller.FREE;
      }
    } catch (IllegalStateException closed) {
      // The wait went with the queue.
    }
  }

  /** Waits for some tags, and returns how many. */
  private int take(long[] taken) {
    Caller caller = queue.enter();
    try {
      Scratch out = caller.room((1 + BATCH) * Long.BYTES); // a count, and that many tags
      int count = (int) caller.result(Native.queueTake(queue.pointer, out.address, BATCH)).word(0);
      for (int n = 0; n < count; n++) taken[n] = out.word(1 + n);
      return count;
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  private void release() {
    try {
      for (long[] taken = new long[BATCH]; ; ) {
        for (int n = 0, count = take(taken); n < count; n++) {
          Wait wait = pending.remove(taken[n]);
          if (wait != null) wait.release();
        }
      }
    } catch (RuntimeException error) {
      end(error);
    } catch (Error error) {
      end(new IllegalStateException("the thread that ends waits has failed", error));
    }
    pending.values().forEach(wait -> wait.completeExceptionally(whyEnded));
  }
}
