"""CI's rules for sharing the machine, and for playing a check again."""

import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "support"))
from check import LATE, ROOT, SKIP, Check, Result  # noqa: E402
from schedule import Schedule  # noqa: E402
from stall_watch import MS, SHARED_LOG, StallWatch, raw  # noqa: E402


class FixedStalls(StallWatch):
    def __init__(self, longest_ms: int) -> None:
        self.path, self.longest_ms = "", longest_ms

    def longest(self, start: int, end: int) -> int:
        return self.longest_ms * MS


class ScheduleTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def check(self, name: str, script: str) -> Check:
        return Check(name, ["sh", "-c", script], realtime=True, folder=str(self.folder))

    def failing_once(self, status: int) -> Check:
        (self.folder / "tried").unlink(missing_ok=True)
        return self.check("once", f"test -e tried || {{ touch tried; exit {status}; }}")

    def play(self, *checks: Check, stall_ms: int = 0, cores: int = 4) -> list[Result]:
        return Schedule(self.folder, cores, stalls=FixedStalls(stall_ms)).run(checks)

    def outcome(self, check: Check, stall_ms: int = 0) -> tuple[str, bool]:
        [result] = self.play(check, stall_ms=stall_ms)
        return result.verdict, bool(result.replayed)

    def test_a_wrong_answer_fails_even_beside_a_stall(self) -> None:
        for status in (1, 2, 3, 124):
            self.assertEqual(self.outcome(self.failing_once(status), 500), ("FAILED", False))

    def test_lateness_is_played_again_only_beside_a_stall(self) -> None:
        self.assertEqual(self.outcome(self.failing_once(LATE), 9), ("LATE", False))
        self.assertEqual(self.outcome(self.failing_once(LATE), 10), ("ok", True))

    def test_no_stall_explains_a_pure_checks_lateness(self) -> None:
        pure = replace(self.failing_once(LATE), realtime=False)
        self.assertEqual(self.outcome(pure, 500), ("LATE", False))

    def test_nothing_is_played_a_third_time(self) -> None:
        late = self.check("late", f"printf . >>tries; exit {LATE}")
        self.assertEqual(self.outcome(late, 500), ("LATE", True))
        self.assertEqual((self.folder / "tries").read_text(), "..")

    def test_a_sanitizers_report_makes_any_ending_wrong(self) -> None:
        for status in (0, LATE):
            check = self.check("reported", f"echo overflow >report.12; exit {status}")
            check.reports = str(self.folder / "report")
            self.assertEqual(self.outcome(check, 500), ("FAILED", False))

    def test_a_skip_is_played_again_only_if_the_check_says_how(self) -> None:
        skips = self.check("skips", f"exit {SKIP}")
        self.assertEqual(self.outcome(skips), ("skipped", False))
        self.assertEqual(self.outcome(replace(skips, replay=["false"])), ("FAILED", True))

    def test_a_replay_that_sets_no_scene_excuses_no_lateness(self) -> None:
        for first, verdict in ((LATE, "LATE"), (SKIP, "skipped")):
            check = replace(self.check("first", f"exit {first}"),
                            replay=["sh", "-c", f"exit {SKIP}"])
            self.assertEqual(self.outcome(check, 500), (verdict, True))

    def test_a_replay_waits_until_all_else_has_ended(self) -> None:
        late = self.check("late", f"test -e ended || exit {LATE}")
        slow = replace(self.check("slow", "sleep 0.3; touch ended"), realtime=False)
        self.assertEqual([each.verdict for each in self.play(late, slow, stall_ms=500)], 2 * ["ok"])

    def test_a_lane_never_reserves_more_than_its_cores(self) -> None:
        script = "mkdir lock && sleep 0.1 && rmdir lock"
        large = [replace(self.check(f"large{n}", script), cores=3) for n in range(2)]
        alone = [replace(self.check(f"alone{n}", script), alone=True) for n in range(2)]
        self.assertEqual([result.verdict for result in self.play(*alone, *large)], 4 * ["ok"])

    def test_pure_checks_run_at_idle_priority_beside_the_others(self) -> None:
        waits = self.check("waits", "until test -e ran; do sleep 0.01; done")
        pure = replace(self.check("pure", "chrt -p $$; touch ran"), realtime=False)
        results = {result.name: result for result in self.play(waits, pure, cores=1)}
        self.assertEqual(results["waits"].verdict, "ok")
        self.assertIn("SCHED_IDLE", results["pure"].output)

    def test_a_check_fails_at_its_timeout_and_at_the_deadline(self) -> None:
        endless = replace(self.check("endless", "sleep 600"), timeout_s=1)
        self.assertEqual(self.outcome(endless, 500), ("FAILED", False))
        overdue = Schedule(self.folder, deadline=time.time(), stalls=FixedStalls(0))
        self.assertTrue(overdue.run([self.check("quick", "true")])[0].failed)


class LatenessTest(unittest.TestCase):
    def test_a_test_program_is_late_only_if_nothing_else_failed(self) -> None:
        for name, status in {"Late": LATE, "Wrong": 1, "LateAndWrong": 1, "LateAndThrowing": 1,
                             "Late:*.Wrong": 1}.items():
            done = subprocess.run([os.environ["FAILING_TESTS"], f"--gtest_filter=*.{name}"],
                                  capture_output=True)
            self.assertEqual(done.returncode, status, name)

    def test_a_case_is_late_only_if_nothing_is_broken(self) -> None:
        for broken, late, status in ((0, 0, 0), (0, 1, LATE), (1, 0, 1), (1, 1, 1)):
            script = f"from verdicts import verdict; verdict({broken}, '', late={late})"
            done = subprocess.run([sys.executable, "-Bc", script], cwd=ROOT / "tests/cases/kit")
            self.assertEqual(done.returncode, status)

    def test_a_late_case_is_wrong_after_a_crash_or_a_read_out_of_order(self) -> None:
        ended = "watch_for_crash(Popen('kill -{} $$', shell=True)).wait()".format
        for scene, status in {ended("KILL"): LATE, ended("PIPE"): 1,
                              "watch_for_disorder(lambda: 0)": LATE,
                              "watch_for_disorder(lambda: 1)": 1}.items():
            script = f"from verdicts import *; {scene}; verdict(False, 'wide', late=True)"
            done = subprocess.run([sys.executable, "-Bc", script], cwd=ROOT / "tests/cases/kit",
                                  capture_output=True, text=True)
            self.assertEqual((done.returncode, done.stdout.splitlines()[-1]), (status, "wide"))

    def test_a_case_is_late_if_it_needs_a_status_that_no_server_gave(self) -> None:
        for error, status in (("no server answers. They may be down", LATE), ("a bad file", 1)):
            script = f"from verdicts import Status; Status(error={error!r})['era']"
            done = subprocess.run([sys.executable, "-Bc", script], cwd=ROOT / "tests/cases/kit",
                                  capture_output=True)
            self.assertEqual(done.returncode, status)

    def test_the_watch_sees_a_stall(self) -> None:
        os.environ.pop(SHARED_LOG, None)
        watch, began = StallWatch(), raw()
        children = Path(f"/proc/{watch.watcher.pid}/task/{watch.watcher.pid}/children")
        while watch.worst(began, raw()) < 100 * MS:
            self.assertLess(raw() - began, 60_000 * MS)
            if sleepers := children.read_text().split():
                os.kill(int(sleepers[0]), signal.SIGSTOP)
                time.sleep(0.2)
                os.kill(int(sleepers[0]), signal.SIGCONT)
            time.sleep(0.05)
        self.assertEqual(watch.longest(0, began), 0)


if __name__ == "__main__":
    unittest.main()
