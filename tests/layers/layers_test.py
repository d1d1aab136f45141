#!/usr/bin/env python3
"""Shows that .ci/layers fails when it should, on spoilt copies of src/."""

import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


class Layers(unittest.TestCase):
    def setUp(self) -> None:
        self.sources = Path(self.enterContext(tempfile.TemporaryDirectory())) / "src"
        shutil.copytree(ROOT / "src", self.sources)

    def include(self, file: str, header: str) -> None:
        with (self.sources / file).open("a") as source:
            source.write(f'#include "{header}"\n')

    def check(self) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([ROOT / ".ci/layers", self.sources], capture_output=True, text=True)

    def assert_fails_with(self, fault: str) -> None:
        done = self.check()
        self.assertEqual(done.returncode, 1)
        self.assertIn(fault, done.stderr)

    def test_the_tree_passes(self) -> None:
        done = self.check()
        self.assertEqual(done.returncode, 0, done.stderr)

    def test_safety_includes_policy(self) -> None:
        self.include("protocol/steering/rule.cc", "protocol/steering/shape.h")
        self.assert_fails_with("protocol/steering/rule.cc -> protocol/steering/shape.h")

    def test_by_a_relative_name(self) -> None:
        self.include("protocol/client/ballot.cc", "pool.h")
        self.assert_fails_with("protocol/client/ballot.cc -> protocol/client/pool.h")

    def test_through_a_header_on_neither_list(self) -> None:
        self.include("protocol/client/verdict.h", "protocol/client/pool.h")
        self.assert_fails_with(
            "protocol/client/trust.h -> protocol/client/verdict.h -> protocol/client/pool.h")

    def test_a_listed_file_is_renamed(self) -> None:
        for file in list(self.sources.glob("protocol/agent/warm_up.*")):
            file.rename(file.with_stem("start"))
        self.assert_fails_with("src/protocol/agent/warm_up, which is gone")

    def test_a_layer_uses_a_later_one(self) -> None:
        self.include("common/time/span.h", "protocol/sync/card.h")
        self.assert_fails_with("the layer common may not use protocol")


if __name__ == "__main__":
    unittest.main()
