"""Right: an error that is no refusal ends the pending waits, and a later wait starts afresh (L40).
A Go clock with no wait pending then does nothing.
Trigger: a wait for a lease's end was cancelled beside three commit waits, which then ended. Later
the host's agent moves to another cluster. The control cancels no wait."""

import os
import subprocess
import sys
import time
from pathlib import Path

import world as toolkit

PROGRAM = """package main

import (
    "context"
    "fmt"
    "os"
    "sync"
    "time"

    spanclock "spanclock.example/spanclock.git/bindings/go"
)

func main() {
    clock, _ := spanclock.Open(os.Args[1])
    now, _ := clock.Now()
    var commits sync.WaitGroup
    for n := 0; n < 3; n++ {
        commits.Add(1)
        go func(t spanclock.Time) {
            clock.WaitPast(context.Background(), t)
            commits.Done()
        }(now.Latest + spanclock.Time(2e9+n*1e6))
    }
    if len(os.Args) == 2 {
        ctx, cancel := context.WithTimeout(context.Background(), time.Second)
        clock.WaitPast(ctx, now.Latest+600e9)
        cancel()
    }
    commits.Wait()
    fmt.Println("idle")
    for err := error(nil); err != spanclock.ErrOtherCluster; _, err = clock.Now() {
        time.Sleep(50 * time.Millisecond)
    }
    fmt.Println("moved")
    time.Sleep(time.Minute)
}
"""


def busy_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


with toolkit.World() as world:
    (world.dir / "main.go").write_text(PROGRAM)
    module = "spanclock.example/spanclock.git/bindings/go"
    (world.dir / "go.mod").write_text(
        f"module waiter\ngo 1.19\nrequire {module} v0.0.0\n"
        f"replace {module} => {Path('bindings/go').resolve()}\n"
    )
    lib = str(Path("build/lib").resolve())
    paths = {"CPATH": str(Path("include").resolve()), "LIBRARY_PATH": lib, "LD_LIBRARY_PATH": lib}
    environment = {**os.environ, **paths, "GOPROXY": "off"}
    if subprocess.run(["go", "build"], cwd=world.dir, env=environment).returncode != 0:
        sys.exit(2)
    for name, folder in ("s1", "prod"), ("s2", "other"):
        world.init({name: "east"}, at=folder)
        world.start(name)
    world.host("h1", "east")
    toolkit.until(lambda: world.now("h1"), 20, "no span")
    waiter = world.procs["waiter"] = subprocess.Popen(
        [world.dir / "waiter", world.shm / "h1.page", *sys.argv[1:]],
        env=environment,
        stdout=subprocess.PIPE,
    )
    waiter.stdout.readline()
    world.kill("h1")
    world.host("h1", "east", at="other")
    if waiter.stdout.readline() != b"moved\n":
        sys.exit(2)
    time.sleep(2)
    before = busy_seconds(waiter)
    time.sleep(5)
    busy = busy_seconds(waiter) - before
toolkit.verdict(busy > 0.3, f"with no wait pending, the program was busy for {busy:.1f} s of 5")
