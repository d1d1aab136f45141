package spanclock;

import java.nio.ByteBuffer;

/** The calls of spanclock.h. Each long that is no time is an address, and each int result an error. */
final class Native {
  static {
    Loader.load();
  }

  private Native() {}

  static void check(int error) {
    if (error != 0) throw new SpanclockException(error, strerror(error));
  }

  static SpanclockException failure(SpanclockException.Reason reason) {
    return new SpanclockException(reason.ordinal(), strerror(reason.ordinal()));
  }

  static native long addressOf(ByteBuffer buffer);
  static native String strerror(int error);

  /** The object of the first such call in this JVM, through any class loader. */
  static native <T> T firstOffered(T offer);

  static native int open(long page, long scope, long out);
  static native void close(long clock);
  static native int now(long clock, long out);
  static native int nowMonotonic(long clock, long out);
  static native int nowUtc(long clock, long out);
  static native int waitPast(long clock, long timeNs, long timeoutNs);
  static native int untilPast(long clock, long timeNs, long out);
  static native int setLimit(long clock, long limitNs);
  static native int doubtful(long clock, long out);

  static native int queueOpen(long clock, long out);
  static native int queuePush(long queue, long timeNs, long tag);
  static native int queueTake(long queue, long countAndTags, int most);
  static native int queueCancel(long queue, long tag);
  static native void queueShutdown(long queue);
  static native void queueClose(long queue);

  static native int nextId(long clock, long afterNs, long out);
  static native int nextIds(long clock, long afterNs, long[] out, int count);
  static native int idToText(long timeNs, long unique, long out);
  static native int idToUuid(long timeNs, long unique, long out);
  static native int idFromText(long text, long out);
  static native int idFromUuid(long uuid, long out);

  static native int nextToken(long clock, long after, long afterNs, long idAndToken);
  static native int convert(long clock, long token, long out);

  static native int read(long clock, long out);
  static native int readAll(long clock, long out);
  static native int timescaleToText(long cluster, long era, int scope, long scopeId, long out);
  static native int scopeName(long clock, int scope, long out);

  static native int openFake(long time, long half, long out);
  static native int fakeSet(long clock, long time);
  static native int fakeAdvance(long clock, long by);
  static native int fakeWiden(long clock, long half);
  static native int fakeRefuse(long clock, int error);
  static native int fakeBeginEra(long clock);
  static native int fakeAddScope(long clock, int scope, long name, long offset, long half, long out);

  static native int remoteOpen(long config, long scope, long out, long reason, int reasonSize);
  static native void remoteClose(long remote);
  static native int remoteRead(long remote, long timeoutNs, long out);
  static native int remoteNextToken(long remote, long after, long timeoutNs, long idAndToken);
  static native int remoteNowUtc(long remote, long timeoutNs, long out);
}
