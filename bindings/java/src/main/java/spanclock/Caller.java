package spanclock;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/**
 * What a call into C needs while it runs: memory for its result, and a mark that its handle is in
 * use. There are only as many as calls have run at once, however many threads come and go.
 *
 * <p>Give one back in a {@code finally}, by setting {@link #uses} to {@link #FREE}. That is no
 * method, because calling one fails when the stack has overflowed.
 */
final class Caller {
  static final long FREE = 0;
  private static final long NO_HANDLE = 1;
  /** Room for the largest result of a read: a reading in each of three scopes. */
  private static final int RESULT_BYTES = 144;

  private static final AtomicReference<Caller> NEWEST = new AtomicReference<>();
  /**
   * The one that a thread had last, so that threads seldom meet at one. It is held weakly, or a
   * pool's thread would keep the class loader.
   */
  private static final ThreadLocal<WeakReference<?>[]> LAST =
      ThreadLocal.withInitial(() -> new WeakReference<?>[1]);
  private static final VarHandle USES;

  static {
    try {
      USES = MethodHandles.lookup().findVarHandle(Caller.class, "uses", long.class);
    } catch (ReflectiveOperationException error) {
      throw new ExceptionInInitializerError(error);
    }
  }

  /** The C handle that the call uses. */
  volatile long uses;
  /** They keep two callers off one cache line. */
  @SuppressWarnings("unused")
  private long pad1, pad2, pad3, pad4, pad5, pad6, pad7, pad8, pad9, pad10, pad11, pad12, pad13;

  Scratch out = new Scratch(RESULT_BYTES);
  private final Caller older;
  private final WeakReference<Caller> weakly = new WeakReference<>(this);

  private Caller(Caller older) {
    this.older = older;
  }

  /** For a call that takes no handle. */
  static Caller take() {
    return take(NO_HANDLE);
  }

  /** Once it has marked one, it calls nothing more. */
  static Caller take(long handle) {
    WeakReference<?>[] last = LAST.get();
    Caller usual = last[0] == null ? null : (Caller) last[0].get();
    if (usual != null && USES.compareAndSet(usual, FREE, handle)) return usual;
    while (true) {
      Caller newest = NEWEST.get();
      for (Caller caller = newest; caller != null; caller = caller.older) {
        if (caller.uses == FREE && USES.compareAndSet(caller, FREE, handle)) {
          last[0] = caller.weakly;
          return caller;
        }
      }
      NEWEST.compareAndSet(newest, new Caller(newest));
    }
  }

  /** Returns once the calls that use the handle now have ended. */
  static void awaitAll(long handle) {
    for (Caller caller = NEWEST.get(); caller != null; caller = caller.older) {
      while (caller.uses == handle) LockSupport.parkNanos(100_000);
    }
  }

  /** As {@link #out}, with at least so many bytes. */
  Scratch room(int size) {
    if (out.bytes.capacity() < size) out = new Scratch(size);
    return out;
  }

  /** Throws unless the call succeeded, and gives its result. */
  Scratch result(int error) {
    Native.check(error);
    return out;
  }
}
