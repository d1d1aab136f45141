package spanclock;

/** A span with its timescale. */
public record Reading(Span span, Timescale timescale) {
  /** Whether this was provably read before {@code other}, which takes the same timescale. */
  public boolean isBefore(Reading other) {
    return timescale.equals(other.timescale) && span.isBefore(other.span);
  }
}
