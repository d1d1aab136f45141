"""Reads ctest's list of tests, and its results."""

import json
import subprocess
from pathlib import Path
from xml.etree import ElementTree

from check import SKIP, Check, Result


def tests_in(build: Path) -> list[Check]:
    """The tests that CMake knows in a build folder."""
    listing = subprocess.check_output(["ctest", "--test-dir", build, "--show-only=json-v1"])
    checks = []
    for test in json.loads(listing)["tests"]:
        given = {item["name"]: item["value"] for item in test.get("properties", [])}
        command = ["env", *given.get("ENVIRONMENT", []), *test.get("command", [test["name"]])]
        checks.append(Check(
            test["name"], ["sh", "-c", f"exit {SKIP}"] if given.get("DISABLED") else command,
            cores=given.get("PROCESSORS", 1),
            realtime="pure" not in given.get("LABELS", []),
            alone=given.get("RUN_SERIAL", False),
            timeout_s=int(given.get("TIMEOUT", Check.timeout_s)),
            folder=given["WORKING_DIRECTORY"],
            labels=given.get("LABELS", []),
            skip_pattern="|".join(given.get("SKIP_REGULAR_EXPRESSION", []))))
    return checks


def read_junit(file: Path) -> list[Result]:
    """The file has no CPU times, so each test counts as keeping one core busy."""
    results = []
    for case in ElementTree.parse(file).iter("testcase") if file.exists() else ():
        # ctest also calls a test skipped if it couldn't start it.
        excuse = next((tag.get("message", "") for tag in case.iter("skipped")), "")
        skipped = case.get("status") == "disabled" or excuse.startswith("SKIP_")
        verdict = "ok" if case.get("status") == "run" else "skipped" if skipped else "FAILED"
        seconds = float(case.get("time", 0))
        results.append(Result(case.attrib["name"], verdict, wall_s=seconds, cpu_s=seconds,
                              output=case.findtext("system-out", "")))
    return results
