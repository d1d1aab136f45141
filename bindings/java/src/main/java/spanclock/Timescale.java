package spanclock;

/** Whose time a stamp is. Two stamps can be compared only if theirs are equal. */
public record Timescale(long cluster, long era, Scope scope, long scopeId) {
  @Override
  public String toString() {
    Caller caller = Caller.take();
    try {
      long out = caller.out.address;
      return caller.result(Native.timescaleToText(cluster, era, scope.ordinal(), scopeId, out)).text(0);
    } finally {
      caller.uses = Caller.FREE;
    }
  }
}
