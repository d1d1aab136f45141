import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.function.LongSupplier;
import spanclock.Clock;
import spanclock.Id;
import spanclock.RemoteClock;
import spanclock.Scope;
import spanclock.Timescale;

/** Times the jar. tests/bindings/run.py starts a cluster for it. */
public final class JavaBench {
  static long sink;

  static void time(String name, LongSupplier call) {
    time(100_000, name, call);
  }

  /** The median of several rounds, the first of which warm the compiler up. */
  static void time(int calls, String name, LongSupplier call) {
    double[] rounds = new double[41];
    for (int round = 0; round < rounds.length; round++) {
      long start = System.nanoTime();
      for (int i = 0; i < calls; i++) sink += call.getAsLong();
      rounds[round] = (double) (System.nanoTime() - start) / calls;
    }
    Arrays.sort(rounds);
    System.out.printf("| Java | %s | %.0f |%n", name, rounds[rounds.length / 2]);
  }

  public static void main(String[] arguments) {
    try (Clock clock = Clock.open()) {
      long[] pair = new long[2];
      long[] batch = new long[32];
      time("`Instant.now`", () -> Instant.now().getNano());
      time("`now`", () -> clock.now().latestNs());
      time("`nowUtc`", () -> clock.nowUtc().latestNs());
      time("`nextId`", () -> clock.nextId().timeNs());
      spanclock.IdWriter writer = clock.newWriter();
      time("`begin` and `end`", () -> { writer.end(writer.begin()); return 0; });
      time("`watermark`", writer::watermark);
      time("`nextIds`, for 1", () -> { clock.nextIds(pair); return pair[0]; });
      time("`nextIds`, for 16", () -> { clock.nextIds(batch); return batch[0]; });
      Id id = clock.nextId();
      String text = id.toString();
      Timescale timescale = clock.read().timescale();
      time("`nowMonotonic`", () -> clock.nowMonotonic().latestNs());
      String token = clock.nextToken().text();
      time("`nextToken`, after one", () -> clock.nextToken(token).id().timeNs());
      try (Clock site = Clock.open(null, "site")) {
        time("`convert`", () -> site.convert(token).latestNs());
      }
      time("`nextIdSpan`", () -> clock.nextIdSpan().span().latestNs());
      time("`read`", () -> clock.read().timescale().scope().ordinal());
      time("`readAll`", () -> clock.readAll().size());
      time("`untilPastNs`", () -> clock.untilPastNs(0));
      time("`waitPast`, already past", () -> { clock.waitPast(0, Duration.ofSeconds(1)); return 0; });
      time("`doubtful`", () -> clock.doubtful().hashCode());
      time("`scopeName`", () -> clock.scopeName(Scope.SITE).length());
      time("`Id.toString`", () -> id.toString().length());
      time("`Id.parse`", () -> Id.parse(text).timeNs());
      time("`Id.toUuid`", () -> id.toUuid().hashCode());
      time("`Timescale.toString`", () -> timescale.toString().length());
    }
    try (RemoteClock remote = RemoteClock.open(Path.of(System.getenv("AGENT_CONFIG")))) {
      time(200, "a remote `now`", () -> remote.now(Duration.ofSeconds(1)).latestNs());
    }
  }
}
