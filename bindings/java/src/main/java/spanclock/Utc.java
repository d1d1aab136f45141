package spanclock;

import java.time.Duration;
import java.time.Instant;

/** Contains UTC, in nanoseconds of Unix time. It is no stamp, and proves no order. */
public record Utc(long earliestNs, long latestNs) {
  public Instant earliest() {
    return Instant.EPOCH.plusNanos(earliestNs);
  }

  public Instant latest() {
    return Instant.EPOCH.plusNanos(latestNs);
  }

  public Duration halfWidth() {
    return Duration.ofNanos((latestNs - earliestNs + 1) / 2);
  }
}
