import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import spanclock.*;
import spanclock.SpanclockException.Reason;

/** The jar, on the live cluster that run.py starts. Run it with assertions on. */
public final class JavaTest {
  static final Duration LONG = Duration.ofSeconds(30);
  static final Path OTHER_PAGE = Path.of(System.getenv("OTHER_PAGE"));

  static <T extends Throwable> T thrown(Class<T> type, Runnable call) {
    try {
      call.run();
    } catch (RuntimeException error) {
      return type.cast(error instanceof CompletionException ? error.getCause() : error);
    }
    throw new AssertionError("nothing was thrown");
  }

  static Reason reason(Runnable call) {
    return thrown(SpanclockException.class, call).reason();
  }

  static List<CompletableFuture<Void>> onThreads(int count, Runnable work) {
    List<CompletableFuture<Void>> runs = new ArrayList<>();
    while (runs.size() < count) runs.add(CompletableFuture.runAsync(work, run -> new Thread(run).start()));
    return runs;
  }

  static void commitWaitOrdersIdsOnTwoHosts(String scope) {
    try (Clock here = Clock.open(null, scope);
        Clock there = Clock.open(OTHER_PAGE, scope)) {
      here.waitReady(LONG);
      there.waitReady(LONG);
      Runnable commits =
          () -> {
            for (int round = 0; round < 50; round++) {
              Span span = here.now();
              Id id = here.nextId();
              assert !there.now().isBefore(span);
              here.waitPast(id.timeNs(), LONG);
              assert here.now().earliestNs() > id.timeNs();
              assert there.now().latestNs() > id.timeNs();
              assert there.nextId().compareTo(id) > 0;
            }
          };
      onThreads(4, commits).forEach(CompletableFuture::join);
    }
  }

  static void idsRiseAndNeverRepeat(Clock clock) {
    Set<Id> all = ConcurrentHashMap.newKeySet();
    Runnable stamps =
        () -> {
          Id last = new Id(0, 0);
          for (int round = 0; round < 5000; round++) {
            long[] batch = new long[2 * (round % 4)];
            List<Id> ids = new ArrayList<>(List.of(clock.nextId()));
            clock.nextIds(batch);
            for (int at = 0; at < batch.length; at += 2) ids.add(new Id(batch[at], batch[at + 1]));
            for (Id id : ids) {
              assert id.compareTo(last) > 0 && all.add(id);
              last = id;
            }
          }
        };
    onThreads(4, stamps).forEach(CompletableFuture::join);
    assert all.size() == 4 * 12_500;
  }

  /**
   * A virtual thread takes its last id along to a thread whose ids are behind. Java 17 has none, so
   * this puts the last id ahead by hand, and in another class loader.
   */
  static void aThreadsLastIdBindsAllItsClocksOfOneScope(Clock clock) throws Exception {
    long ahead = clock.nextId().timeNs() + 100_000_000;
    var jar = Clock.class.getProtectionDomain().getCodeSource().getLocation();
    try (var loader = new java.net.URLClassLoader(new java.net.URL[] {jar}, null);
        var other = (AutoCloseable) loader.loadClass("spanclock.Clock").getMethod("open").invoke(null)) {
      var lastId = other.getClass().getDeclaredMethod("lastId");
      lastId.setAccessible(true);
      ((long[]) lastId.invoke(other))[0] = ahead;
    }
    try (Clock site = Clock.open(null, "site");
        Clock second = Clock.open(OTHER_PAGE)) {
      Stamp apart = site.nextIdSpan();
      assert apart.id().timeNs() - apart.span().latestNs() < 50_000_000;
      Stamp raised = second.nextIdSpan();
      assert raised.id().timeNs() > ahead && !raised.span().isAfter(second.now());
    }
    clock.waitPast(ahead, LONG);
  }

  static void anIdComesWithItsSpan(Clock clock) {
    Span before = clock.now();
    Stamp stamp = clock.nextIdSpan();
    assert !stamp.span().isBefore(before) && !stamp.span().isAfter(clock.now());
    assert stamp.id().timeNs() >= stamp.span().latestNs() && clock.nextId().compareTo(stamp.id()) > 0;
  }

  static void idsHaveTextAndUuids() {
    Id id = new Id(1_645_557_742_000_999_999L, 0xabc);
    assert id.toString().equals("2022-02-22T19:22:22.000999999Z-00000000000abc");
    assert id.toUuid().equals(UUID.fromString("017f22e2-79b0-7f42-8fc0-000000000abc"));
    assert Id.parse(id.toString()).equals(id) && Id.fromUuid(id.toUuid()).equals(id);
    thrown(IllegalArgumentException.class, () -> Id.parse("é".repeat(45)));
    thrown(IllegalArgumentException.class, () -> Id.parse(id + "0".repeat(500)));
    thrown(IllegalArgumentException.class, () -> Id.fromUuid(UUID.randomUUID()));
  }

  static void readingsNameTheirTimescales(Clock clock) {
    List<Reading> all = clock.readAll();
    Reading first = all.get(0);
    assert first.timescale().toString().matches("[0-9a-f]{16}/[0-9]+/cluster");
    clock.waitPast(first.span().latestNs(), LONG);
    assert first.isBefore(clock.read());
    Reading site = clock.readAll().get(1);
    assert site.timescale().scope() == Scope.SITE && !first.isBefore(site);
    assert clock.scopeName(Scope.SITE).equals(System.getenv("SITE"));
  }

  static void waitsEndInEveryWay(Clock clock, Path folder) {
    long soon = clock.nowMonotonic().latestNs() + 30_000_000;
    clock.whenPast(soon).join();
    assert clock.untilPastNs(soon) == 0;
    clock.waitPast(soon + 30_000_000, Duration.ofSeconds(Long.MAX_VALUE));
    assert clock.now().earliestNs() > soon + 30_000_000;
    assert reason(() -> clock.waitPast(Long.MAX_VALUE, Duration.ofMillis(25))) == Reason.TIMEOUT;
    Thread.currentThread().interrupt();
    assert reason(() -> clock.waitPast(Long.MAX_VALUE, Duration.ofDays(1))) == Reason.TIMEOUT;
    assert Thread.interrupted();

    Clock early = Clock.open(folder.resolve("page"));
    thrown(TimeoutException.class, early.whenPast(0).orTimeout(25, TimeUnit.MILLISECONDS)::join);
    CompletableFuture<Void> never = early.whenPast(0);
    early.close();
    thrown(IllegalStateException.class, never::join);
  }

  static void futuresEndInOrderBesideABusyCommonPool(Clock clock) {
    var busy = new CompletableFuture<Void>();
    for (int n = 0; n < ForkJoinPool.getCommonPoolParallelism(); n++) {
      ForkJoinPool.commonPool().execute(() -> { while (!busy.isDone()) LockSupport.parkNanos(10_000_000); });
    }
    List<Long> ended = new ArrayList<>();
    List<CompletableFuture<Void>> waits = new ArrayList<>();
    try (Clock held = Clock.open()) {
      held.setLimit(Duration.ofNanos(1)); // so that all are in the queue before one ends
      long start = clock.now().latestNs() + 20_000_000;
      for (long n = 0; n < 2000; n++) {
        long time = start + n * 7919 % 2000 * 10_000;
        waits.add(held.whenPast(time).thenRun(() -> {
          assert held.now().earliestNs() > time;
          ended.add(time);
        }));
      }
      assert waits.stream().noneMatch(CompletableFuture::isDone);
      held.setLimit(LONG);
      CompletableFuture.allOf(waits.toArray(CompletableFuture[]::new)).orTimeout(30, TimeUnit.SECONDS).join();
    }
    busy.complete(null);
    assert ended.size() == 2000 && ended.equals(ended.stream().sorted().toList());
  }

  static void cancelledFuturesMakeRoomAndAnActionMayClose() {
    Clock clock = Clock.open();
    for (int n = 0; n <= 1 << 22; n++) assert clock.whenPast(Long.MAX_VALUE).cancel(false);
    CompletableFuture<Void> never = clock.whenPast(Long.MAX_VALUE);
    clock.whenPast(clock.now().latestNs() + 20_000_000).thenRun(clock::close).join();
    thrown(IllegalStateException.class, never::join);
    thrown(IllegalStateException.class, clock.whenPast(0)::join);
  }

  static void anErrorEndsTheFuturesButNotTheClock(Path folder) throws Exception {
    Path page = folder.resolve("link");
    try (Clock clock = Clock.open(page)) {
      CompletableFuture<Void> wait = clock.whenPast(0);
      Files.createDirectory(page);
      assert reason(wait::join) == Reason.BAD_PAGE;
      Files.delete(page);
      Files.createSymbolicLink(page, OTHER_PAGE);
      clock.whenPast(0).join();
    }
  }

  static void aCloseEndsOtherThreadsCalls() {
    for (int round = 0; round < 50; round++) {
      Clock clock = Clock.open();
      var runs = onThreads(1, () -> clock.waitPast(Long.MAX_VALUE, Duration.ofDays(1)));
      runs.addAll(onThreads(1, () -> { while (true) clock.whenPast(0).join(); }));
      runs.addAll(onThreads(2, () -> { while (true) clock.nextId(); }));
      clock.waitPast(clock.now().latestNs(), LONG);
      clock.close();
      clock.close();
      runs.forEach(run -> thrown(IllegalStateException.class, run::join));
    }
  }

  static void theArrayFormsAllocateNothing(Clock clock) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long[] pair = new long[2];
    long[] batch = new long[32];
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int round = 0; round < 20_000; round++) {
      clock.now(pair);
      clock.nowUtc(pair);
      clock.nextIds(pair);
      clock.nextIds(batch);
      clock.waitPast(0, LONG);
    }
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assert bytes < 20_000 : bytes + " bytes"; // the JVM takes a few as it links each call
  }

  static void errorsAreNamed(Path folder) {
    assert reason(() -> Clock.open(folder)) == Reason.BAD_PAGE;
    assert reason(() -> Clock.open(null, "nowhere")) == Reason.NO_SCOPE;
    thrown(IllegalArgumentException.class, () -> Clock.open(null, "site\0"));
    assert thrown(SpanclockException.class, () -> RemoteClock.open(folder.resolve("absent.toml")))
        .getMessage()
        .contains("absent.toml");
    try (Clock strict = Clock.open()) {
      assert strict.doubtful().isEmpty();
      strict.setLimit(Duration.ofNanos(1000));
      assert reason(strict::now) == Reason.TOO_WIDE && reason(strict::nextId).isRefusal();
    }
  }

  static void remoteReadsAgreeWithLocalOnes(String scope) {
    try (Clock clock = Clock.open(null, scope);
        RemoteClock remote = RemoteClock.open(Path.of(System.getenv("AGENT_CONFIG")), scope)) {
      assert remote.read(LONG).timescale().equals(clock.read().timescale());
      for (int round = 0; round < 20; round++) {
        Span before = clock.now();
        Span span = remote.now(LONG);
        assert !span.isBefore(before) && !span.isAfter(clock.now());
      }
      Token local = clock.nextToken();
      long far = remote.nextToken(local.text(), LONG).id().timeNs();
      assert local.id().timeNs() < far && far < remote.nextId(LONG).timeNs();
      remote.waitPast(far + 20_000_000, LONG);
      assert clock.now().latestNs() > far + 20_000_000;
      String text = local.text();
      String ahead = text.substring(0, text.length() - 16) + String.format("%016x", far + 300_000_000);
      long led = clock.nextToken(ahead).id().timeNs();
      assert led < remote.nextId(LONG).timeNs() : "a thread's ids rise on all its clocks";
      remote.waitPast(led + 1, LONG);
      assert reason(() -> remote.nextToken("", LONG)) == Reason.BAD_TOKEN;
      assert reason(() -> remote.waitPast(Long.MAX_VALUE, Duration.ofMillis(10))) == Reason.TIMEOUT;
    }
  }

  static void utcIsThatOfTheReference(Clock clock) {
    long ahead = Long.parseLong(System.getenv("UTC_AHEAD_S"));
    try (RemoteClock remote = RemoteClock.open(Path.of(System.getenv("AGENT_CONFIG")))) {
      Instant before = Instant.now().plusSeconds(ahead);
      for (Utc utc : List.of(clock.nowUtc(), remote.nowUtc(LONG))) {
        assert !utc.latest().isBefore(before) && !utc.earliest().isAfter(Instant.now().plusSeconds(ahead));
        assert utc.halfWidth().toMillis() <= 250;
      }
    }
  }

  static void tokensRiseAndConvertBetweenAFakeClocksScopes() {
    final long start = 1_000_000_000;
    try (FakeClock cluster = new FakeClock(start, Duration.ofNanos(50));
        FakeClock behind = new FakeClock(start, Duration.ZERO);
        FakeClock east = cluster.addScope(Scope.REGION, "east", Duration.ofNanos(-1000), Duration.ofNanos(10))) {
      String first = cluster.clock().nextToken().text();
      assert behind.clock().nextToken(first).id().timeNs() == start + 51;
      Span bounds = east.clock().convert(first);
      assert bounds.earliestNs() - start > -1020 && bounds.earliestNs() - start <= -1010;
      assert bounds.latestNs() - start >= -890 && bounds.latestNs() - start < -880;
      assert reason(() -> east.clock().nextToken(first)) == Reason.FOREIGN_TOKEN;
      for (String bad : List.of("", first + "\0", first + ".\u00e9", first + "." + first)) {
        assert reason(() -> east.clock().convert(bad)) == Reason.BAD_TOKEN;
      }
    }
  }

  static void aWriterAndAWaitFollowAFakeClock() {
    FakeClock fake = new FakeClock(1000, Duration.ofNanos(5));
    IdWriter writer = fake.clock().newWriter();
    fake.widen(Duration.ofNanos(10));
    Id id = writer.begin();
    CompletableFuture<Void> past = fake.clock().whenPast(id.timeNs());
    fake.advance(Duration.ofNanos(21));
    past.orTimeout(30, TimeUnit.SECONDS).join();
    assert writer.watermark() == 1009;
    writer.end(id);
    assert reason(() -> writer.end(id)) == Reason.ARGUMENT;
    fake.set(2000);
    assert writer.watermark() == 1989;
    fake.beginEra();
    assert fake.clock().read().timescale().era() == 2;
    fake.refuse(Reason.CLOCK_BREAK);
    assert reason(writer::watermark) == Reason.CLOCK_BREAK;
    fake.close();
    thrown(IllegalStateException.class, writer::watermark);
  }

  static void theWatermarkStaysBelowIdsInFlightAndHoldsThroughAStepBack() {
    final long start = 1_000_000_000_000L;
    try (FakeClock fake = new FakeClock(start, Duration.ZERO)) {
      IdWriter writer = fake.clock().newWriter();
      List<Id> begun = new ArrayList<>();
      while (begun.size() < 1000) begun.add(writer.beginSpan().id());
      fake.advance(Duration.ofMillis(1));
      for (Random random = new Random(); !begun.isEmpty(); ) {
        assert writer.watermark() == begun.get(0).timeNs() - 1;
        Id id = begun.remove(random.nextInt(begun.size()) * random.nextInt(2));
        writer.end(id);
        assert reason(() -> writer.end(id)) == Reason.ARGUMENT;
      }
      long mark = writer.watermark();
      fake.set(start / 2);
      assert writer.watermark() == mark && reason(writer::begin) == Reason.TOO_WIDE;
      fake.set(start);
      assert writer.begin().timeNs() == mark + 1;
      writer.close();
      thrown(IllegalStateException.class, writer::begin);
    }
  }

  /** Threads that share a lane may reach it in any order. */
  static void aLaneSortsItsIds() throws Exception {
    Class<?> type = Class.forName("spanclock.IdsInFlight");
    var make = type.getDeclaredConstructor();
    var add = type.getDeclaredMethod("add", long.class, long.class);
    var remove = type.getDeclaredMethod("remove", long.class, long.class);
    var lowest = type.getDeclaredMethod("lowestTimeNs");
    List.of(make, add, remove, lowest).forEach(member -> member.setAccessible(true));
    Object lane = make.newInstance();
    for (long n = 0; n < 101; n++) add.invoke(lane, (n + 5) * 37 % 101, 0);
    for (long n = 0; n < 101; n++) assert lowest.invoke(lane).equals(n) && (boolean) remove.invoke(lane, n, 0);
  }

  /** With no width and a clock that leaps, a watermark overtakes any id that is not yet in its lane. */
  static void theWatermarkNeverReachesAnIdThatIsBeingBegun() {
    try (FakeClock fake = new FakeClock(1000, Duration.ZERO)) {
      IdWriter writer = fake.clock().newWriter();
      AtomicLong published = new AtomicLong();
      Runnable stamps =
          () -> {
            for (int round = 0; round < 100_000; round++) {
              Id id = writer.begin();
              assert id.timeNs() > published.get();
              writer.end(id);
            }
          };
      for (CompletableFuture<Void> run : onThreads(3, stamps)) {
        while (!run.isDone()) {
          fake.advance(Duration.ofMillis(1));
          long mark = writer.watermark();
          assert mark >= published.getAndSet(mark);
        }
        run.join();
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    if (!JavaTest.class.desiredAssertionStatus()) throw new AssertionError("run it with -ea");
    Path folder = Files.createDirectory(Path.of("empty"));
    for (String scope : List.of("cluster", "site")) {
      commitWaitOrdersIdsOnTwoHosts(scope);
      remoteReadsAgreeWithLocalOnes(scope);
    }
    try (Clock clock = Clock.open()) {
      idsRiseAndNeverRepeat(clock);
      aThreadsLastIdBindsAllItsClocksOfOneScope(clock);
      anIdComesWithItsSpan(clock);
      readingsNameTheirTimescales(clock);
      utcIsThatOfTheReference(clock);
      waitsEndInEveryWay(clock, folder);
      futuresEndInOrderBesideABusyCommonPool(clock);
      theArrayFormsAllocateNothing(clock);
    }
    cancelledFuturesMakeRoomAndAnActionMayClose();
    anErrorEndsTheFuturesButNotTheClock(folder);
    aWriterAndAWaitFollowAFakeClock();
    tokensRiseAndConvertBetweenAFakeClocksScopes();
    aWriterAndAWaitFollowAFakeClock(); // the first one's ids must not raise these
    theWatermarkStaysBelowIdsInFlightAndHoldsThroughAStepBack();
    theWatermarkNeverReachesAnIdThatIsBeingBegun();
    aLaneSortsItsIds();
    idsHaveTextAndUuids();
    aCloseEndsOtherThreadsCalls();
    errorsAreNamed(folder);
  }
}
