#!/usr/bin/env python3
"""Installs a language's package outside the checkout, as a user would, and tests or times it on a
live cluster."""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path
from typing import Iterator

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "tests/support"))
from utc_reference import AHEAD_S, reference  # noqa: E402


@contextlib.contextmanager
def cluster(program: Path, folder: Path, options: list[str]) -> Iterator[dict[str, str]]:
    """Gives the environment variables by which tests find two of its hosts."""
    command = [str(program), "cluster", "up", f"--dir={folder}", "--servers=3", "--hosts=2"]
    with subprocess.Popen(command + options, stdout=subprocess.PIPE, text=True) as process:
        try:
            if not any(line.startswith("ready") for line in process.stdout or []):
                sys.exit("the cluster did not start")
            first, second = json.loads((folder / "cluster.json").read_text())["hosts"]
            with reference(program, folder):
                yield {"SPANCLOCK_PAGE": first["page"], "OTHER_PAGE": second["page"],
                       "SITE": first["site"], "UTC_AHEAD_S": str(AHEAD_S),
                       "AGENT_CONFIG": first["argv"][first["argv"].index("--config") + 1]}
        finally:
            process.terminate()
    # The pages are in memory-backed storage, which outlives the cluster so that it can carry on.
    shutil.rmtree(Path(first["page"]).parent)


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True)


# Each of these installs into the present folder, and gives the command that runs the program
# `bench` on the package, or else its tests. All compiling is done here, so that no compiler starves
# the cluster.


def python(bench: Path | None) -> list[str]:
    shutil.copytree(ROOT / "bindings/python", "source")  # pip builds in place
    run(sys.executable, "-m", "pip", "install", "--quiet", "--no-index", "--no-build-isolation",
        "--root-user-action=ignore", "--target", "packages", "./source")
    os.environ["PYTHONPATH"] = str(Path("packages").resolve())
    return [sys.executable, str(bench or ROOT / "tests/bindings/python_test.py")]


def go(bench: Path | None) -> list[str]:
    """By `go get`, from a module proxy that is a local folder."""
    module = (ROOT / "bindings/go/go.mod").read_text().split()[1]
    versions = Path("proxy", module, "@v")
    versions.mkdir(parents=True)
    shutil.copytree(ROOT / "bindings/go", f"zip/{module}@v0.1.0")
    with zipfile.ZipFile(versions / "v0.1.0.zip", "w") as archive:
        for file in Path(f"zip/{module}@v0.1.0").glob("*.*"):
            archive.write(file, file.relative_to("zip"))
    shutil.copy(ROOT / "bindings/go/go.mod", versions / "v0.1.0.mod")
    (versions / "v0.1.0.info").write_text('{"Version": "v0.1.0"}')
    os.environ.update(GOPROXY=Path("proxy").resolve().as_uri(), GOSUMDB="off", GOPRIVATE="",
                      GOMODCACHE=str(Path("modules").resolve()), GOFLAGS="-modcacherw -trimpath")
    Path("go.mod").write_text("module user\ngo 1.19\n")
    run("go", "get", f"{module}@v0.1.0")
    if bench:
        run("go", "build", "-o", "program", shutil.copy(bench, "."))
    else:
        run("go", "test", "-c", "-o", "program", module)
    return ["./program"]


def java(bench: Path | None) -> list[str]:
    source = bench or ROOT / "tests/bindings/JavaTest.java"
    jar = "prefix/share/java/spanclock.jar"
    run("javac", "-encoding", "UTF-8", "-cp", jar, "-d", ".", source)
    checks = [] if bench else ["-ea", "-Xcheck:jni"]
    return ["java", *checks, "-cp", f"{jar}:.", source.stem]


def rust(bench: Path | None) -> list[str]:
    shutil.copytree(ROOT / "bindings/rust", "spanclock")
    source = bench or ROOT / "tests/bindings/rust_test.rs"
    Path("Cargo.toml").write_text(f"""
        package = {{name = "user", version = "0.0.0", edition = "2021"}}
        dependencies = {{spanclock = {{path = "spanclock"}}}}
        bin = [{{name = "user", path = "{source}"}}]""")
    verb = ["run"] if bench else ["test"]
    options = ["--quiet", "--offline", "--release"]
    run("cargo", *(["build"] if bench else ["test", "--no-run"]), *options)
    return ["cargo", *verb, *options]


LANGUAGES = {install.__name__: install for install in (python, go, java, rust)}


@contextlib.contextmanager
def installed(language: str, build: Path, bench: Path | None) -> Iterator[list[str]]:
    """Moves to a scratch folder that has the package, and gives the command."""
    with tempfile.TemporaryDirectory() as scratch, contextlib.chdir(scratch):
        prefix = Path(scratch, "prefix")
        shutil.copytree(ROOT / "include", prefix / "include")
        (prefix / "lib").mkdir()
        for library in build.glob("lib/libspanclock.so*"):
            shutil.copy(library, prefix / "lib", follow_symlinks=False)
        if language == "java":
            subprocess.run(["cmake", "--install", str(build), "--prefix", str(prefix),
                            "--component", "java"], stdout=subprocess.DEVNULL, check=True)
        os.environ.update(CPATH=str(prefix / "include"), LIBRARY_PATH=str(prefix / "lib"),
                          LD_LIBRARY_PATH=str(prefix / "lib"), GOCACHE=str(build / "go-cache"))
        yield LANGUAGES[language](bench)


def bench_in(folder: Path, language: str) -> Path:
    return folder / {"python": "python_bench.py", "go": "go_bench.go", "java": "JavaBench.java",
                     "rust": "rust_bench.rs"}[language]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("language", choices=LANGUAGES)
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="the CMake folder")
    parser.add_argument("--bench", action="store_true", help="time it, on the machine's clocks")
    args = parser.parse_args()
    build = args.build.resolve()

    bench = bench_in(ROOT / "bench/read", args.language) if args.bench else None
    options = [] if args.bench else ["--drift-ppm", "100"]
    with (installed(args.language, build, bench) as command,
          cluster(build / "bin/spanclock", Path("cluster").resolve(), options) as hosts):
        return subprocess.run(command, env=os.environ | hosts).returncode


if __name__ == "__main__":
    sys.exit(main())
