"""Right: in Go a wait ends with `ErrClosed` if its clock is closed (docs/languages.md), and no call
ends the process. Java's and Python's remote clocks can be closed beside a call too.
Trigger: a service shuts down, and closes its `RemoteClock` while goroutines are still in a commit
wait. A remote wait takes no context, so nothing else could end it. `Close` must not free the handle
under them. `control`: it closes after the waits have ended."""

import os
import signal
import subprocess
import sys

from world import World, verdict

MODULE = "spanclock.example/spanclock.git/bindings/go"
PROGRAM = f"""
package main

import (
    "fmt"
    "os"
    "sync"
    "time"

    spanclock "{MODULE}"
)

func main() {{
    remote, err := spanclock.OpenRemote(os.Args[1])
    if err != nil {{
        os.Exit(9)
    }}
    var all sync.WaitGroup
    stop := time.Now().Add(300 * time.Millisecond)
    for n := 0; n < 8; n++ {{
        all.Add(1)
        go func() {{
            defer all.Done()
            for time.Now().Before(stop) {{
                id, err := remote.NextID(time.Second)
                if err != nil || remote.WaitPast(id.Time, time.Second) != nil {{
                    return
                }}
            }}
        }}()
    }}
    time.Sleep(100 * time.Millisecond)
    if len(os.Args) > 2 {{
        all.Wait()
    }}
    remote.Close()
    all.Wait()
    fmt.Print("shut down")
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
    w.healthy()
    ends = []
    for _ in range(20):
        words = [app / "app", w.dir / "prod/hosts/a/agent.toml", *sys.argv[1:]]
        try:
            done = subprocess.run(words, capture_output=True, text=True, timeout=5)
        except subprocess.TimeoutExpired:
            ends.append("hung for 5 s")
            continue
        if done.returncode == 9:
            sys.exit(2)
        if done.returncode:
            ends.append(done.stderr.partition("\n")[0][:60])
    verdict(ends, f"{len(ends)} of 20 shutdowns went wrong: {sorted(set(ends))}")
