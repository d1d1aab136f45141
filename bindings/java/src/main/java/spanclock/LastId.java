package spanclock;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The time of a thread's last id in one scope, whichever clock gave it. C keeps the same for each of
 * its threads, but a virtual thread moves between those.
 *
 * <p>All class loaders that hold this jar share the times, so they are kept in the JDK's types.
 */
final class LastId {
  private static final ThreadLocal<Map<List<Long>, long[]>> BY_SCOPE =
      Native.firstOffered(new ThreadLocal<>());

  private LastId() {}

  /** The calling thread's, as an array of one. Ids rise through a new era, so all eras share it. */
  static long[] in(Timescale timescale) {
    if (BY_SCOPE.get() == null) BY_SCOPE.set(new HashMap<>());
    List<Long> scope =
        List.of(timescale.cluster(), (long) timescale.scope().ordinal(), timescale.scopeId());
    return BY_SCOPE.get().computeIfAbsent(scope, unknown -> new long[1]);
  }
}
