import java.time.Duration;

/** As examples/stamp.c. */
class Stamp {
  public static void main(String[] arguments) {
    try (spanclock.Clock clock = spanclock.Clock.open()) {
      clock.waitReady(Duration.ofSeconds(10));
      spanclock.Span span = clock.now();
      clock.waitPast(span.latestNs(), Duration.ofSeconds(10));
      System.out.printf("{\"earliest_ns\": %d, \"latest_ns\": %d}%n", span.earliestNs(), span.latestNs());
    }
  }
}
