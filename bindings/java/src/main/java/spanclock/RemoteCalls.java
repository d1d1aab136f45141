package spanclock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import spanclock.SpanclockException.Reason;

/**
 * Makes a remote handle's calls on threads of its own. Nothing can end a call in C early, and a
 * virtual thread would hold its carrier there.
 */
final class RemoteCalls {
  private static final int MOST = 256;
  /** A call comes back from C this often. The library takes as long to blame a key's file. */
  private static final long SLICE_NS = SECONDS.toNanos(3);

  interface Call<T> {
    T make(long pointer, Caller caller, long timeoutNs);
  }

  private final Handle handle;
  private final Semaphore places = new Semaphore(MOST, true);
  private final Set<CompletableFuture<?>> pending = ConcurrentHashMap.newKeySet();
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Executor threads =
      new ThreadPoolExecutor(0, Integer.MAX_VALUE, 5, SECONDS, new SynchronousQueue<>(), work -> {
        Thread thread = new Thread(null, work, "spanclock-remote", 0, false);
        thread.setDaemon(true);
        return thread;
      });

  RemoteCalls(long pointer) {
    handle = new Handle(pointer, Native::remoteClose);
  }

  /** An interrupt that comes meanwhile ends it as a timeout does. Any interrupt stays set. */
  <T> T make(long timeoutNs, Call<T> call) {
    long start = System.nanoTime();
    boolean interrupted = Thread.interrupted();
    CompletableFuture<T> result = new CompletableFuture<>();
    pending.add(result);
    try {
      if (closed.getCount() == 0) throw new IllegalStateException("the clock is closed");
      if (!places.tryAcquire(timeoutNs, NANOSECONDS)) throw Native.failure(Reason.TIMEOUT);
      try {
        if (result.isDone()) places.release();
        else threads.execute(() -> run(call, start, timeoutNs, result));
      } catch (OutOfMemoryError noThread) {
        places.release();
        throw noThread;
      }
      return result.get();
    } catch (InterruptedException interrupt) {
      interrupted = true;
      result.cancel(false);
      throw Native.failure(Reason.TIMEOUT);
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof Error error) throw error;
      throw (RuntimeException) failure.getCause().fillInStackTrace();
    } finally {
      pending.remove(result);
      if (interrupted) Thread.currentThread().interrupt();
    }
  }

  /** Ends early if it is closed, and throws if the thread is interrupted. */
  void sleep(long lengthNs) {
    try {
      closed.await(lengthNs, NANOSECONDS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw Native.failure(Reason.TIMEOUT);
    }
  }

  synchronized void close() {
    if (closed.getCount() == 0) return;
    closed.countDown();
    boolean idle = places.availablePermits() == MOST;
    for (CompletableFuture<?> result : pending) {
      result.completeExceptionally(new IllegalStateException("the clock is closed"));
    }
    places.release(); // each that waits for a place passes it on
    if (idle) handle.close();
    else threads.execute(handle::close);
  }

  private <T> void run(Call<T> call, long start, long timeoutNs, CompletableFuture<T> result) {
    try {
      while (!result.isDone()) {
        long left = Math.max(timeoutNs - (System.nanoTime() - start), 0);
        Caller caller = handle.enter();
        try {
          result.complete(call.make(handle.pointer, caller, Math.min(left, SLICE_NS)));
        } catch (SpanclockException error) {
          if (error.reason() != Reason.TIMEOUT || left <= SLICE_NS) throw error;
        } finally {
          caller.uses = Caller.FREE;
        }
      }
    } catch (RuntimeException | Error error) {
      result.completeExceptionally(error);
    } finally {
      places.release();
    }
  }
}
