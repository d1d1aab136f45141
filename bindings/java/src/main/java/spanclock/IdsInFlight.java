package spanclock;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.locks.LockSupport;

/**
 * A sorted list of ids. One that ends only gets a mark, until those are over half of the list. Hold
 * its lock for each call. It takes numbers, so that the caller's id need not be on the heap.
 *
 * <p>A call may overflow the stack, so a change makes none once it has begun.
 */
final class IdsInFlight {
  /** A bit of the unique part that no id has. */
  private static final long ENDED = Long.MIN_VALUE;

  private static final int FREE_AND_EMPTY = 0;
  static final int FREE = 1;
  private static final int LOCKED = 2;
  private static final AtomicIntegerFieldUpdater<IdsInFlight> STATE =
      AtomicIntegerFieldUpdater.newUpdater(IdsInFlight.class, "state");

  volatile int state = FREE_AND_EMPTY;
  /** Two words for each id: its time and its unique part. */
  private long[] words = {};
  /** The first word of the lowest id that has not ended, and the first word that is unused. */
  private int first, end;
  private int size;
  /** They keep two lists off one cache line. */
  @SuppressWarnings("unused")
  private long pad1, pad2, pad3, pad4, pad5, pad6, pad7, pad8, pad9, pad10, pad11, pad12;

  /** It ends in a sleep, because the holder may need this CPU. */
  void lock() {
    while (STATE.getAndSet(this, LOCKED) == LOCKED) {
      for (int spins = 0; spins < 256 && state == LOCKED; spins++) Thread.onSpinWait();
      if (state == LOCKED) LockSupport.parkNanos(1000);
    }
  }

  /** This is a plain store, where a monitor has a second atomic operation. */
  void unlock() {
    STATE.lazySet(this, size == 0 ? FREE_AND_EMPTY : FREE);
  }

  /** It needs no lock, and is as if the caller had taken that and found no id. */
  boolean isFreeAndEmpty() {
    return state == FREE_AND_EMPTY;
  }

  int size() {
    return size;
  }

  /** Long.MAX_VALUE if it is empty. */
  long lowestTimeNs() {
    return size == 0 ? Long.MAX_VALUE : words[first];
  }

  void add(long timeNs, long unique) {
    if (end == words.length) words = Arrays.copyOf(words, 2 * end + 16);
    int at = end;
    if (size > 0 && !isBelow(end - 2, timeNs, unique)) {
      at = placeOf(timeNs, unique);
      System.arraycopy(words, at, words, at + 2, end - at);
    }
    words[at] = timeNs;
    words[at + 1] = unique;
    end += 2;
    size++;
  }

  boolean remove(long timeNs, long unique) {
    int at = size > 0 && isBelow(first, timeNs, unique) ? placeOf(timeNs, unique) : first;
    if (at == end || words[at] != timeNs || words[at + 1] != unique) return false;
    words[at + 1] |= ENDED;
    if (--size == 0) {
      first = end = 0;
    } else if (4 * size < end) {
      int kept = 0;
      for (int from = first; from < end; from += 2) {
        if ((words[from + 1] & ENDED) != 0) continue;
        words[kept++] = words[from];
        words[kept++] = words[from + 1];
      }
      first = 0;
      end = kept;
    } else {
      while ((words[first + 1] & ENDED) != 0) first += 2;
    }
    return true;
  }

  private int placeOf(long timeNs, long unique) {
    int low = first;
    for (int high = end; low < high; ) {
      int middle = (low + high) / 4 * 2;
      if (isBelow(middle, timeNs, unique)) {
        low = middle + 2;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private boolean isBelow(int at, long timeNs, long unique) {
    return words[at] < timeNs || words[at] == timeNs && (words[at + 1] & ~ENDED) < unique;
  }
}
