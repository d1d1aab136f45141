"""Right: `Close` releases a clock, and no shutdown ends the user's program (docs/languages.md).
Trigger: a Go service with 1 GiB of live data opens a clock for each request, and closes it, as the
example in docs/languages.md does. If `Close` leaves the handle to the collector, which sees no
reason to run, the mappings pile up to the kernel's limit.
`control`: the service has no such data."""

import os
import signal
import subprocess
import sys

from world import World, until, verdict

MODULE = "spanclock.example/spanclock.git/bindings/go"
PROGRAM = f"""
package main

import (
    "bytes"
    "fmt"
    "os"
    "runtime"

    spanclock "{MODULE}"
)

func request() error {{
    clock, err := spanclock.Open(os.Args[1])
    if err != nil {{
        return err
    }}
    defer clock.Close()
    _, err = clock.Now()
    return err
}}

func main() {{
    size := 1 << 30
    if len(os.Args) > 2 {{
        size = 1
    }}
    cache := make([]byte, size)
    runtime.GC()
    failed := 0
    for n := 0; n < 150000; n++ {{
        if n == 10000 {{
            maps, _ := os.ReadFile("/proc/self/maps")
            fmt.Print(bytes.Count(maps, []byte("\\n")), " mappings after 10,000 requests; ")
        }}
        if err := request(); err != nil {{
            if failed++; failed == 1 {{
                fmt.Print("request ", n, ": ", err, "; ")
            }}
        }}
    }}
    runtime.KeepAlive(cache)
    fmt.Print(failed, " failed")
}}
"""
with World() as w:
    signal.alarm(300)
    app = w.dir / "app"
    app.mkdir()
    (app / "main.go").write_text(PROGRAM)
    (app / "go.mod").write_text(
        f"module app\ngo 1.19\nrequire {MODULE} v0.7.0\n"
        f"replace {MODULE} => ./third_party/spanclock\n"
    )
    settings = {"GOCACHE": str(w.dir / "cache"), "GOPROXY": "off", "GOFLAGS": "-buildvcs=false"}
    for step, where in (
        (["packaging/go_module", "bindings/go", "build", app / "third_party/spanclock"], "."),
        (["go", "build", "-o", "app", "."], app),
    ):
        if subprocess.run(step, cwd=where, env={**os.environ, **settings}).returncode:
            sys.exit(2)
    servers = ["s1", "s2", "s3"]
    w.init(dict.fromkeys(servers, "a"))
    w.start(*servers)
    w.host("h1", "a")
    until(lambda: w.now("h1"), 20, "no span")
    words = [app / "app", w.shm / "h1.page", *["small"] * ("control" in sys.argv)]
    done = subprocess.run(words, capture_output=True, text=True)
    verdict(
        done.returncode or not done.stdout.endswith(" 0 failed"),
        f"{done.stdout}; exit code {done.returncode} {done.stderr.splitlines()[:2]}",
    )
