package spanclock;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Asks the servers at every read, and so needs no agent and trusts no local clock. Any number of
 * threads may share one.
 */
public final class RemoteClock implements AutoCloseable {
  private final Handle handle;

  private RemoteClock(long pointer) {
    handle = new Handle(pointer, Native::remoteClose);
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
    long timeoutNs = Math.max(TimeUnit.NANOSECONDS.convert(timeout), 0);
    Caller caller = handle.enter();
    try {
      return caller.result(Native.remoteRead(handle.pointer, timeoutNs, caller.out.address)).reading(0);
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** The same, for UTC. */
  public Utc nowUtc(Duration timeout) {
    long timeoutNs = Math.max(TimeUnit.NANOSECONDS.convert(timeout), 0);
    Caller caller = handle.enter();
    try {
      return caller.result(Native.remoteNowUtc(handle.pointer, timeoutNs, caller.out.address)).utc();
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** Stamps an event, above this clock's earlier ids on any thread. */
  public Id nextId(Duration timeout) {
    return nextToken(null, timeout).id();
  }

  /** The same with its token, above the token {@code after}, which is null or of this clock's scope. */
  public Token nextToken(String after, Duration timeout) {
    long timeoutNs = Math.max(TimeUnit.NANOSECONDS.convert(timeout), 0);
    Caller caller = handle.enter();
    try {
      Scratch room = caller.room(Scratch.TOKENS_SIZE);
      return caller.result(Native.remoteNextToken(handle.pointer, room.put(after), timeoutNs, room.address)).token();
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /**
   * Commit wait: returns once {@code timeNs} is certainly past, or throws with the reason TIMEOUT. As
   * a read does, it holds its thread, and no interrupt ends it.
   */
  public void waitPast(long timeNs, Duration timeout) {
    long timeoutNs = Math.max(TimeUnit.NANOSECONDS.convert(timeout), 0);
    Caller caller = handle.enter();
    try {
      Native.check(Native.remoteWaitPast(handle.pointer, timeNs, timeoutNs));
    } finally {
      caller.uses = Caller.FREE;
    }
  }

  /** Waits for the calls in progress. Later ones throw {@link IllegalStateException}. */
  @Override
  public void close() {
    handle.close();
  }
}
