import java.time.Instant;
import java.util.Arrays;
import java.util.function.LongSupplier;
import spanclock.Clock;

/** Times the jar. tests/bindings/run.py starts a cluster for it. */
public final class JavaBench {
  static final int CALLS = 200_000;
  static long sink;

  /** The median of several rounds, the first of which warm the compiler up. */
  static void time(String name, LongSupplier call) {
    double[] rounds = new double[41];
    for (int round = 0; round < rounds.length; round++) {
      long start = System.nanoTime();
      for (int i = 0; i < CALLS; i++) sink += call.getAsLong();
      rounds[round] = (double) (System.nanoTime() - start) / CALLS;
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
    }
  }
}
