"""Right: a C++ wait returns false only once its timeout has run out (docs/api.md).
Trigger: the timeout is seconds::max(), which overflows as nanoseconds. The control's is an hour."""

import subprocess
import sys
import tempfile
from pathlib import Path

from local import verdict

PROGRAM = """
#include <spanclock/spanclock.hpp>
#include <thread>
int main() {
  using namespace std::chrono;
  const spanclk::FakeClock clock(spanclk::Time(1s), 5ns);
  std::thread mover([&] { std::this_thread::sleep_for(200ms), clock.advance(2s); });
  const bool past = clock.wait_past(spanclk::Time(2s), TIMEOUT);
  mover.join();
  return !past || clock.wait_past(spanclk::Time(9s), -TIMEOUT);
}
"""
timeout, lib = "1h" if "control" in sys.argv else "seconds::max()", Path("build/lib").resolve()
with tempfile.TemporaryDirectory(prefix="case-") as folder:
    build = ["c++", "-std=c++17", "-Iinclude", f"-DTIMEOUT={timeout}", "-xc++", "-", f"-L{lib}"]
    build += [f"-Wl,-rpath,{lib}", "-lspanclock", "-o", f"{folder}/wait"]
    subprocess.run(build, input=PROGRAM, text=True, check=True)
    code = subprocess.run([f"{folder}/wait"], timeout=20).returncode
verdict(code, f"a program that waits for up to {timeout} exits {code}")
