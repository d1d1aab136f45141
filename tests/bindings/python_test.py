"""The Python package, on the live cluster that run.py starts."""

import _thread
import asyncio
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from operator import methodcaller
from pathlib import Path
from typing import Callable

import spanclock
from spanclock import Scope


class Live(unittest.TestCase):
    def setUp(self) -> None:
        self.here = self.enterContext(spanclock.Clock())
        self.there = self.enterContext(spanclock.Clock(Path(os.environ["OTHER_PAGE"])))
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_commit_wait_orders_reads_on_two_hosts(self) -> None:
        def commit(_: int) -> None:
            stamp = self.here.now()
            self.assertFalse(self.there.now().before(stamp))
            self.here.wait_past(stamp.latest_ns)
            self.assertTrue(self.here.now().after(stamp))
            self.assertGreater(self.there.now().latest_ns, stamp.latest_ns)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(commit, range(200)))

    def test_commit_wait_orders_ids_in_a_site(self) -> None:
        here = spanclock.Clock(scope="site")
        there = spanclock.Clock(os.environ["OTHER_PAGE"], scope="site")
        here.wait_ready(30)
        there.wait_ready(30)
        for _ in range(50):
            stamp = here.next_id()
            here.wait_past(stamp.time_ns)
            self.assertGreater(there.now().latest_ns, stamp.time_ns)

    def test_ids_rise_and_never_repeat(self) -> None:
        def stamps(_: int) -> list[spanclock.Id]:
            ids = [id for _ in range(2000) for id in (self.here.next_id(), *self.here.next_ids(3))]
            self.assertEqual(ids, sorted(ids))
            return ids

        with ThreadPoolExecutor(4) as pool:
            self.assertEqual(len({id for ids in pool.map(stamps, range(4)) for id in ids}), 32_000)

    def test_ids_rise_when_a_plugin_loads_the_library_again(self) -> None:
        program = """if True:
            import _ctypes, ctypes
            times, id = [], (ctypes.c_int64 * 2)()
            for lead in 200_000_000, None:
                library, clock = ctypes.CDLL("libspanclock.so"), ctypes.c_void_p()
                assert library.spanclock_open(None, ctypes.byref(clock)) == 0
                assert library.spanclock_next_id(clock, id) == 0
                after, count = ctypes.c_int64(id[0] + lead if lead else 0), ctypes.c_uint64(1)
                assert library.spanclock_next_ids_after(clock, after, id, count) == 0
                times.append(id[0])
                library.spanclock_close(clock)
                _ctypes.dlclose(library._handle)
            assert times[0] < times[1]"""
        subprocess.run([sys.executable, "-c", program], check=True)

    def test_an_id_comes_with_its_span(self) -> None:
        before, (id, span), after = self.here.now(), self.here.next_id_span(), self.here.now()
        self.assertFalse(span.before(before) or span.after(after))
        self.assertTrue(span.latest_ns <= id.time_ns < self.here.next_id().time_ns)

    def test_ids_have_text_and_uuids(self) -> None:
        id = spanclock.Id(1_645_557_742_000_999_999, 0xabc)
        self.assertEqual(str(id), "2022-02-22T19:22:22.000999999Z-00000000000abc")
        self.assertEqual(str(id.uuid()), "017f22e2-79b0-7f42-8fc0-000000000abc")
        self.assertEqual(spanclock.Id.from_text(str(id)), id)
        self.assertEqual(spanclock.Id.from_uuid(id.uuid()), id)
        self.assertRaises(ValueError, spanclock.Id.from_text, "soon")
        self.assertRaises(ValueError, spanclock.Id.from_uuid, uuid.uuid4())
        self.assertRaises(ValueError, self.here.next_ids, -1)

    def test_results_hash_as_equal_tuples_do(self) -> None:
        for result in (self.here.now(), self.here.next_id()):
            self.assertEqual(hash(result), hash((result[0], result[1])))

    def test_readings_name_their_timescales(self) -> None:
        site = spanclock.Clock(scope="site")
        site.wait_ready(30)
        first = site.read_all()
        self.assertEqual(list(first), [Scope.CLUSTER, Scope.SITE])
        self.assertRegex(first[Scope.CLUSTER].timescale, "^[0-9a-f]{16}/[0-9]+/cluster$")
        site.wait_past(first[Scope.SITE].span.latest_ns + 20_000_000)
        self.assertTrue(site.read().after(first[Scope.SITE]))
        self.assertFalse(site.read().after(first[Scope.CLUSTER]))
        remote = spanclock.RemoteClock(os.environ["AGENT_CONFIG"], scope="site")
        self.assertEqual(remote.read(30).timescale, site.read().timescale)
        self.assertEqual(site.scope_name(Scope.SITE), os.environ["SITE"])
        self.assertRaisesRegex(spanclock.Error, "no such scope", spanclock.Clock, scope="nowhere")

    def test_a_new_handle_converts_a_token_from_before_the_last_sync(self) -> None:
        with spanclock.Clock(scope="site") as site:
            site.wait_ready(30)
            before, token = site.now(), self.here.next_token()
            self.here.wait_past(token.id.time_ns)
            after = site.now()
        self.here.wait_past(token.id.time_ns + 500_000_000)
        bounds = spanclock.Clock(scope="site").convert(token.text)
        self.assertFalse(bounds.before(before) or bounds.after(after))

    def test_a_long_wait_ends_in_either_style(self) -> None:
        soon = self.here.now_monotonic().latest_ns + 120_000_000
        self.here.wait_past(soon, timeout=30)
        self.assertEqual(self.here.until_past_ns(soon), 0)
        asyncio.run(self.here.wait_past_async(soon + 20_000_000))
        self.assertGreater(self.here.now().earliest_ns, soon + 20_000_000)

    def test_tasks_wake_in_order_unless_cancelled(self) -> None:
        start = self.here.now().latest_ns + 30_000_000
        times = [start + n * 7919 % 1000 * 10_000 for n in range(1000)]
        ended = []

        async def wait(time_ns: int) -> None:
            await self.here.wait_past_async(time_ns)
            self.assertGreater(self.here.now().earliest_ns, time_ns)
            ended.append(time_ns)

        async def main() -> None:
            tasks = [asyncio.create_task(wait(time_ns)) for time_ns in times]
            await asyncio.sleep(0)
            for task in tasks[::2]:
                task.cancel()
            await asyncio.gather(*tasks[1::2])

        asyncio.run(main())
        self.assertEqual(ended, sorted(times[1::2]))

    def test_an_error_or_a_close_ends_the_tasks(self) -> None:
        page = self.folder / "page"
        clock = spanclock.Clock(page)

        async def wait_beside(time_ns: int, event: Callable[[], object]) -> None:
            asyncio.get_running_loop().call_later(0.005, event)
            await clock.wait_past_async(time_ns)

        async def main() -> None:
            with self.assertRaisesRegex(spanclock.Error, "not a Spanclock"):
                await wait_beside(0, page.mkdir)
            page.rmdir()
            await wait_beside(0, lambda: page.symlink_to(os.environ["OTHER_PAGE"]))
            for _ in range(2):
                with self.assertRaisesRegex(ValueError, "closed"):
                    await wait_beside(2**63 - 1, clock.close)

        asyncio.run(main())

    def test_each_loop_has_a_queue_in_any_thread_or_child_and_leaves_no_descriptor(self) -> None:
        def run(_: int) -> None:
            asyncio.run(self.here.wait_past_async(self.here.next_id().time_ns))

        async def forks_and_drops_clocks() -> None:
            waiting = asyncio.create_task(
                self.here.wait_past_async(self.here.now().latest_ns + 50_000_000))
            for _ in range(20):
                await spanclock.Clock().wait_past_async(0)
            if (child := os.fork()) == 0:
                try:
                    run(0)
                    self.here.close()
                    os._exit(0)
                finally:
                    os._exit(1)
            self.assertEqual(os.waitpid(child, 0)[1], 0)
            await waiting
            await self.here.wait_past_async(0)
            self.assertLess(len(os.listdir("/proc/self/fd")), before + 10)

        before = len(os.listdir("/proc/self/fd"))
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(run, range(40)))
        self.assertLessEqual(len(os.listdir("/proc/self/fd")), before)
        asyncio.run(forks_and_drops_clocks())

    def test_waits_time_out(self) -> None:
        self.assertRaises(TimeoutError, self.here.wait_past, 2**63 - 1, 0.01)
        self.assertRaises(spanclock.Timeout, self.here.wait_past, 2**63 - 1, -1)
        early = spanclock.Clock(self.folder / "page")
        self.assertRaises(spanclock.Timeout, early.wait_ready, 0.01)
        with self.assertRaises(asyncio.TimeoutError):
            asyncio.run(asyncio.wait_for(early.wait_past_async(0), 0.01))

    def test_an_endless_wait_ends_on_a_signal_or_a_close(self) -> None:
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        with self.assertRaises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.02)
            self.here.wait_past(2**63 - 1)
        threading.Timer(0.02, self.here.close).start()
        self.assertRaisesRegex(ValueError, "closed", self.here.wait_past, 2**63 - 1)

    def test_utc_is_that_of_the_reference(self) -> None:
        remote = spanclock.RemoteClock(os.environ["AGENT_CONFIG"])
        ahead = int(os.environ["UTC_AHEAD_S"]) * 10**9
        before = time.time_ns() + ahead
        for utc in self.here.now_utc(), remote.now_utc(30):
            self.assertTrue(utc.earliest_ns <= time.time_ns() + ahead and before <= utc.latest_ns)
            self.assertTrue(0 < utc.half_width_ns <= 250_000_000)

    def test_errors(self) -> None:
        self.assertRaisesRegex(spanclock.Error, "not a Spanclock", spanclock.Clock, self.folder)
        self.assertRaisesRegex(spanclock.Refused, "limit", spanclock.Clock(limit_ns=1000).now)
        self.assertRaisesRegex(spanclock.Error, "absent.toml", spanclock.RemoteClock,
                               self.folder / "absent.toml")
        self.assertRaises(ValueError, spanclock.Clock, "a\0b")
        self.assertRaises(OverflowError, self.here.wait_past, 2**63)
        self.assertIsNone(self.here.doubtful())

    def test_remote_ids_and_waits_keep_order_with_local_ones(self) -> None:
        remote = spanclock.RemoteClock(os.environ["AGENT_CONFIG"])
        local = self.here.next_token()
        far = remote.next_token(local.text, 30)
        self.assertTrue(local.id < far.id < remote.next_id(30))
        remote.wait_past(far.id.time_ns + 20_000_000)
        self.assertGreater(self.here.now().latest_ns, far.id.time_ns + 20_000_000)
        self.assertRaises(spanclock.InvalidArgument, remote.next_token, "")
        self.assertRaises(spanclock.Timeout, remote.wait_past, 2**62, 0.01)

    def test_remote_reads_agree_with_local_ones_in_threads_and_children(self) -> None:
        remote = self.enterContext(spanclock.RemoteClock(os.environ["AGENT_CONFIG"]))

        def agrees(_: int) -> bool:
            before, span, after = self.here.now(), remote.now(timeout=30), self.here.now()
            return not span.before(before) and not span.after(after)

        self.assertTrue(agrees(0))
        child = os.fork()
        if child == 0:
            try:
                os._exit(0 if all(map(agrees, range(50))) else 1)
            finally:
                os._exit(1)
        with ThreadPoolExecutor(4) as pool:
            self.assertTrue(all(pool.map(agrees, range(100))))
        self.assertEqual(os.waitpid(child, 0)[1], 0)


class Fake(unittest.TestCase):
    def test_tokens_rise_and_convert_between_its_scopes(self) -> None:
        cluster = spanclock.FakeClock(10**9, 50)
        east = cluster.add_scope(spanclock.Scope.REGION, "east", -1000, 10)
        first = cluster.next_token()
        behind = spanclock.FakeClock(10**9, 0)
        self.assertEqual(behind.next_token(first.text).id.time_ns, 10**9 + 51)
        bounds = east.convert(first.text)
        self.assertTrue(-1020 < bounds.earliest_ns - 10**9 <= -1010, bounds)
        self.assertTrue(-890 <= bounds.latest_ns - 10**9 < -880, bounds)
        for token, code in ((first.text, spanclock.Code.FOREIGN_TOKEN),
                            *((bad, spanclock.Code.BAD_TOKEN)
                              for bad in ("", first.text + "\0", "\ud800", "x" * 999))):
            with self.assertRaises(spanclock.InvalidArgument) as caught:
                east.next_token(token)
            self.assertEqual(caught.exception.code, code)
        self.assertRaises(TypeError, east.convert, first)

    def test_a_writer_and_a_wait_follow_it(self) -> None:
        with spanclock.FakeClock(1000, 5) as clock, spanclock.Writer(clock) as writer:
            clock.widen(10)
            stamp, span = writer.begin_span()
            self.assertEqual(span, (990, 1010))
            threading.Timer(0.02, clock.advance, [21]).start()
            asyncio.run(asyncio.wait_for(clock.wait_past_async(stamp.time_ns), 30))
            self.assertEqual(writer.watermark(), 1009)
            writer.end(stamp)
            self.assertRaises(spanclock.InvalidArgument, writer.end, stamp)
            self.assertEqual(writer.watermark(), 1010)
            clock.set(2000)
            self.assertEqual(writer.begin().time_ns, 2010)
            self.assertEqual(clock.read().timescale, "0000000000000000/1/fake")
            clock.begin_era()
            self.assertEqual(clock.read().timescale, "0000000000000000/2/fake")
            clock.refuse()
            self.assertRaises(spanclock.Refused, writer.watermark)
            clock.refuse(spanclock.Code.BAD_PAGE)
            with self.assertRaisesRegex(spanclock.Error, "damaged") as caught:
                clock.wait_ready()
            self.assertEqual(caught.exception.code, spanclock.Code.BAD_PAGE)

    def test_only_an_id_that_never_reached_the_program_is_ended_for_it(self) -> None:
        before = signal.signal(signal.SIGINT, signal.default_int_handler)
        self.addCleanup(signal.signal, signal.SIGINT, before)
        with spanclock.FakeClock(1000, 5) as clock, spanclock.Writer(clock) as writer:
            for begin in (writer.begin, writer.begin_span):
                with self.assertRaises(KeyboardInterrupt):  # no bytecode runs between the two calls
                    max(map(methodcaller("__call__"), (_thread.interrupt_main, begin)), key=bool)
            clock.set(2000)
            self.assertEqual(writer.watermark(), 1994)

            def begin_and_keep_text() -> spanclock.Id:
                texts.append(str(stamp := writer.begin()))
                return stamp

            texts: list[str] = []
            with self.assertRaises(ValueError):
                print(begin_and_keep_text(), int("no number"))
            clock.set(3000)
            self.assertEqual(writer.watermark(), 2004)
            writer.end(spanclock.Id.from_text(texts[0]))

    def test_a_writer_outlives_its_clock_and_refuses_what_is_no_id(self) -> None:
        with spanclock.Writer(spanclock.FakeClock(1000, 5)) as writer:
            stamp = writer.begin()
            for wrong in (None, (1,), ("1", 2), (1, 2.0)):
                self.assertRaises(TypeError, writer.end, wrong)
            self.assertRaises(OverflowError, writer.end, (2**64, 0))
            writer.end(stamp)
        self.assertRaisesRegex(ValueError, "closed", writer.end, stamp)
        for call in (writer.begin, writer.begin_span, writer.watermark):
            self.assertRaisesRegex(ValueError, "closed", call)


if __name__ == "__main__":
    unittest.main()
