package spanclock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.file.Path;
import java.time.Duration;
import spanclock.SpanclockException.Reason;

/**
 * Asks the servers at every read, and so needs no agent and trusts no local clock. Any number of
 * threads may share one. A virtual thread holds no carrier in its calls. An interrupt during a call
 * ends it with the reason TIMEOUT, and stays set.
 */
public final class RemoteClock implements AutoCloseable {
  /** Each look of a commit wait costs the servers two requests. */
  private static final long AFTER_REFUSAL_NS = MILLISECONDS.toNanos(50);
  /** A new era, or narrower servers, may bring the end of a commit wait forward. */
  private static final long LONGEST_SLEEP_NS = MILLISECONDS.toNanos(1000);

  private final RemoteCalls calls;

  private RemoteClock(long pointer) {
    calls = new RemoteCalls(pointer);
  }

  /** {@code config} is an agent's file, or null for the environment or else /etc/spanclock/agent.toml. */
  public static RemoteClock open(Path config) {
    return open(config, "cluster");
  }

  /** With a scope as in {@link Clock#open(Path, String)}. */
  public static RemoteClock open(Path config, String scope) {
    return new RemoteClock(Scratch.open(config, scope, Native::remoteOpen));
  }

  /** Takes a round trip to the servers, and throws if they don't answer in time. */
  public Span now(Duration timeout) {
    return read(timeout).span();
  }

  /** The same, with the span's timescale. */
  public Reading read(Duration timeout) {
    return read(nanos(timeout));
  }

  /** The same, for UTC. */
  public Utc nowUtc(Duration timeout) {
    return calls.make(nanos(timeout), (remote, caller, sliceNs) ->
        caller.result(Native.remoteNowUtc(remote, sliceNs, caller.out.address)).utc());
  }

  /** Stamps an event, above this clock's earlier ids on any thread, and this thread's on any clock. */
  public Id nextId(Duration timeout) {
    return nextToken(null, timeout).id();
  }

  /** The same with its token, above the token {@code after}, which is null or of this clock's scope. */
  public Token nextToken(String after, Duration timeout) {
    long start = System.nanoTime();
    Token token = draw(after, nanos(timeout));
    TokenText text = new TokenText(token.text());
    long[] last = LastId.in(text.timescale());
    if (token.id().timeNs() <= last[0]) { // C knows only the threads that call it
      try {
        token = draw(text.withTime(last[0]), left(timeout, start));
      } catch (SpanclockException error) {
        throw error.reason() == Reason.FUTURE_TOKEN ? Native.failure(Reason.TOO_WIDE) : error;
      }
    }
    last[0] = token.id().timeNs();
    return token;
  }

  /** Commit wait: returns once {@code timeNs} is certainly past, or throws with the reason TIMEOUT. */
  public void waitPast(long timeNs, Duration timeout) {
    long start = System.nanoTime();
    do {
      long sleepNs = AFTER_REFUSAL_NS;
      try {
        long earliest = read(left(timeout, start)).span().earliestNs();
        if (earliest > timeNs) return;
        sleepNs = Math.min(timeNs - earliest, LONGEST_SLEEP_NS);
      } catch (SpanclockException error) {
        if (error.reason() != Reason.TOO_WIDE) throw error;
      }
      calls.sleep(Math.min(sleepNs, left(timeout, start)));
    } while (left(timeout, start) > 0);
    throw Native.failure(Reason.TIMEOUT);
  }

  /** The calls in progress, and later ones, throw {@link IllegalStateException}. */
  @Override
  public void close() {
    calls.close();
  }

  private Reading read(long timeoutNs) {
    return calls.make(timeoutNs, (remote, caller, sliceNs) ->
        caller.result(Native.remoteRead(remote, sliceNs, caller.out.address)).reading(0));
  }

  private Token draw(String after, long timeoutNs) {
    return calls.make(timeoutNs, (remote, caller, sliceNs) -> {
      Scratch room = caller.room(Scratch.TOKENS_SIZE);
      return caller.result(Native.remoteNextToken(remote, room.put(after), sliceNs, room.address)).token();
    });
  }

  private static long nanos(Duration timeout) {
    return Math.max(NANOSECONDS.convert(timeout), 0);
  }

  private static long left(Duration timeout, long start) {
    return Math.max(nanos(timeout) - (System.nanoTime() - start), 0);
  }
}
