package spanclock;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.function.LongToIntFunction;
import spanclock.SpanclockException.Reason;

/** For tests. It needs no agent, and moves only when it is told to. */
public final class FakeClock implements AutoCloseable {
  private final Clock clock;

  public FakeClock(long timeNs, Duration halfWidth) {
    long halfNs = NANOSECONDS.convert(halfWidth);
    Scratch.Opener opener = (path, name, out, reason, size) -> Native.openFake(timeNs, halfNs, out);
    clock = new Clock(Scratch.open(null, "", opener), true);
  }

  private FakeClock(Clock clock) {
    this.clock = clock;
  }

  /** The same host's clock in a region or a site, {@code offset} ahead of the cluster's. Close it too. */
  public FakeClock addScope(Scope scope, String name, Duration offset, Duration halfWidth) {
    int kind = scope.ordinal();
    long offsetNs = NANOSECONDS.convert(offset);
    long halfNs = NANOSECONDS.convert(halfWidth);
    Caller caller = clock.handle.enter();
    try {
      Scratch.Opener opener =
          (path, text, out, reason, size) ->
              Native.fakeAddScope(clock.handle.pointer, kind, text, offsetNs, halfNs, out);
      return new FakeClock(new Clock(Scratch.open(null, name, opener), true));
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** Give this to the code under test. */
  public Clock clock() {
    return clock;
  }

  /** It may go back. */
  public void set(long timeNs) {
    call(pointer -> Native.fakeSet(pointer, timeNs));
  }

  public void advance(Duration by) {
    call(pointer -> Native.fakeAdvance(pointer, NANOSECONDS.convert(by)));
  }

  /** Sets the half-width, so it narrows too. */
  public void widen(Duration halfWidth) {
    call(pointer -> Native.fakeWiden(pointer, NANOSECONDS.convert(halfWidth)));
  }

  /** Reads throw with that reason, until it is null. */
  public void refuse(Reason reason) {
    if (reason == Reason.UNKNOWN) throw new IllegalArgumentException("no read fails with UNKNOWN");
    call(pointer -> Native.fakeRefuse(pointer, reason == null ? 0 : reason.ordinal()));
  }

  /** Changes the timescale, and leaves the time as it is. */
  public void beginEra() {
    call(Native::fakeBeginEra);
  }

  @Override
  public void close() {
    clock.close();
  }

  private void call(LongToIntFunction change) {
    Caller caller = clock.handle.enter();
    try {
      Native.check(change.applyAsInt(clock.handle.pointer));
    } finally {
      caller.uses = Caller.FREE;
    }
  }
}
