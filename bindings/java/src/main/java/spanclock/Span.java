package spanclock;

import java.time.Duration;

/** Contains cluster time, in nanoseconds since the Unix epoch. */
public record Span(long earliestNs, long latestNs) {
  public long centerNs() {
    return earliestNs + (latestNs - earliestNs) / 2;
  }

  /** How far cluster time may be from the center. */
  public Duration halfWidth() {
    return Duration.ofNanos(latestNs - centerNs());
  }

  /** Whether this was provably read before {@code other}. If neither was, the order is uncertain. */
  public boolean isBefore(Span other) {
    return latestNs < other.earliestNs;
  }

  public boolean isAfter(Span other) {
    return other.isBefore(this);
  }
}
