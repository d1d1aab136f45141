package spanclock;

import java.util.HashMap;
import java.util.Map;

/**
 * A thread's last id in one scope, whichever clock gave it. C keeps the same for each of its
 * threads, but a virtual thread moves between those.
 */
final class LastId {
  private static final ThreadLocal<Map<Timescale, LastId>> BY_SCOPE =
      ThreadLocal.withInitial(HashMap::new);

  long timeNs;

  /** The calling thread's. Ids go on rising through a new era, so all eras share one. */
  static LastId in(Timescale timescale) {
    Timescale anyEra = new Timescale(timescale.cluster(), 0, timescale.scope(), timescale.scopeId());
    return BY_SCOPE.get().computeIfAbsent(anyEra, scope -> new LastId());
  }
}
