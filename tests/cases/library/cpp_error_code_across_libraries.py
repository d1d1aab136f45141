"""Right: C++ calls throw std::system_error, whose code compares equal to a SPANCLOCK_ERR_ value
(L38).
Trigger: the call is made in one of the program's shared libraries, built with -fvisibility=hidden,
and the error is caught in the program. The comparison is false, so a refusal is not recognised.
`control`: default visibility."""
import subprocess
import sys
import tempfile
from pathlib import Path

with tempfile.TemporaryDirectory() as name:
    folder, lib = Path(name), Path("build/lib").resolve()
    (folder / "store.cc").write_text(
        """#include <spanclock/spanclock.hpp>
        [[gnu::visibility("default")]] void commit(const char* page) {
            spanclk::Clock(page).next_id(); }"""
    )
    (folder / "main.cc").write_text(
        """#include <spanclock/spanclock.hpp>
        #include <cstdio>
        void commit(const char* page);
        int main(int, char** words) try { commit(words[1]); return 2;
            } catch (const std::system_error& error) {
          const bool equal = error.code() == SPANCLOCK_ERR_NO_PAGE;
          std::printf("code %s:%d == SPANCLOCK_ERR_NO_PAGE (%d) is %s\\n",
              error.code().category().name(), error.code().value(),
                      SPANCLOCK_ERR_NO_PAGE, equal ? "true" : "false");
          return !equal;
        }"""
    )
    cxx = ["c++", "-std=c++17", "-O2", "-Iinclude", f"-L{lib}", f"-Wl,-rpath,{lib}"]
    hidden = [] if sys.argv[1:] == ["control"] else ["-fvisibility=hidden"]
    if (
        subprocess.run(
            [
                *cxx,
                *hidden,
                "-shared",
                "-fPIC",
                folder / "store.cc",
                "-lspanclock",
                "-o",
                folder / "libstore.so",
            ]
        ).returncode
        or subprocess.run(
            [*cxx, folder / "main.cc", folder / "libstore.so", "-lspanclock", "-o", folder / "main"]
        ).returncode
    ):
        sys.exit(2)
    sys.exit(subprocess.run([folder / "main", folder / "page"]).returncode)
