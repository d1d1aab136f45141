"""CI's unity builds make the same programs as a build of each source by itself."""

import subprocess
import tempfile
import unittest
from pathlib import Path

UNITY = Path(__file__).resolve().parents[2] / ".ci/unity.py"
PROJECT = """cmake_minimum_required(VERSION 3.25)
project(trial CXX)
add_library(part STATIC a.cc b.cc)
add_executable(trial main.cc)
target_link_libraries(trial part)
"""
OUTER = "#pragma once\ninline constexpr int kLimit = 2;\n"
INNER = "#pragma once\nnamespace in {\ninline constexpr int kLimit = 1;\n}\n"
USES_OUTER = '#include "outer.h"\nnamespace in {\nint b() { return kLimit; }\n}\n'


class UnityTest(unittest.TestCase):
    def build(self, first: str) -> str:
        """What the build printed. `first` is the source before the one that uses kLimit."""
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        files = {"CMakeLists.txt": PROJECT, "outer.h": OUTER, "inner.h": INNER, "a.cc": first,
                 "b.cc": USES_OUTER,
                 "main.cc": "namespace in { int b(); }\nint main() { return in::b(); }\n"}
        for name, text in files.items():
            (folder / name).write_text(text)
        subprocess.check_output(["cmake", "-S", folder, "-B", folder / "build", "-G", "Ninja"])
        said = subprocess.check_output([UNITY, folder / "build"], text=True)
        self.assertEqual(subprocess.run([folder / "build/trial"]).returncode, 2)
        return said

    def test_unrelated_sources_are_compiled_as_one(self) -> None:
        self.assertIn("unity_part_0", self.build("int a() { return 1; }\n"))

    def test_no_source_hides_a_name_from_another(self) -> None:
        self.build("namespace in {\nnamespace {\nconstexpr int kLimit = 1;\n}  // namespace\n}\n")
        self.build('#include "inner.h"\n')
        self.build('#include "outer.h"\n#define kLimit 1\n')

    def test_a_group_that_fails_is_built_a_source_at_a_time(self) -> None:
        unseen_clash = "namespace in { static int b; }\n"
        needs_what_is_missing = "int missing();\nint a() { return missing(); }\n"
        for first in (unseen_clash, needs_what_is_missing):
            self.assertIn("Building again", self.build(first))


if __name__ == "__main__":
    unittest.main()
