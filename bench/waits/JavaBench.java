import java.util.concurrent.locks.LockSupport;
import spanclock.Clock;

/** The Java side of run.py, which describes the loads and the output. */
public final class JavaBench {
  static final Clock CLOCK = Clock.open();
  static final int[] LATE_US = new int[1_000_000]; // only the clock's thread runs the actions
  static volatile boolean counting;

  static long dueBy(long elapsedNs, long aSecond) {
    long part = elapsedNs % 20_000_000;
    long even = elapsedNs - part + (part < 5_000_000 ? 2 * part : 10_000_000 + (part - 5_000_000) * 2 / 3);
    return even / 1000 * aSecond / 1_000_000;
  }

  static void event(boolean again) {
    long time = CLOCK.nextId().timeNs();
    CLOCK.whenPast(time).whenComplete((none, error) -> {
      long late = CLOCK.now().earliestNs() - time;
      if (error != null || late <= 0) Runtime.getRuntime().halt(1);
      if (counting) LATE_US[(int) Math.min(late / 1000, LATE_US.length - 1)]++;
      if (again) event(true);
    });
  }

  public static void main(String[] arguments) throws InterruptedException {
    boolean waiters = arguments[0].equals("waiters");
    long number = Long.parseLong(arguments[1]);
    Thread arrivals = new Thread(() -> {
      long start = System.nanoTime();
      for (long made = 0; !waiters || made < number; LockSupport.parkNanos(1000)) {
        long due = dueBy(System.nanoTime() - start, waiters ? number * 50 : number);
        for (; made < (waiters ? Math.min(due, number) : due); made++) event(waiters);
      }
    });
    arrivals.start();
    Thread.sleep(2000); // for the compiler, and for the heap to find its size
    System.out.println("start");
    counting = true;
    Thread.sleep(1000 * Long.parseLong(arguments[3]));
    counting = false;
    System.out.println("end");
    for (int us = 0; us < LATE_US.length; us++) {
      if (LATE_US[us] > 0) System.out.println(us + " " + LATE_US[us]);
    }
    Runtime.getRuntime().halt(0);
  }
}
