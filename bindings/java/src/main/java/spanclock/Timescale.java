package spanclock;

/** Whose time a stamp is. Two stamps can be compared only if theirs are equal. */
public record Timescale(long cluster, long era, Scope scope, long scopeId) {
  @Override
  public String toString() {
    Scratch out = Scratch.own();
    Native.check(Native.timescaleToText(cluster, era, scope.ordinal(), scopeId, out.address));
    return out.text(0);
  }
}
