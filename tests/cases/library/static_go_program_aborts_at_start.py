"""Right: the Go module carries the library, so a program needs only libc (L56, L58), and the
library never ends the process (L13).
Trigger: a Go program with the packaged module is linked statically, with `-ldflags '-extldflags
-static'`, as is usual for a small container image. It builds, and then dies of SIGABRT before
`main`, with no message. A link that fails is an honest refusal. `control`: the default link."""

import os
import subprocess
import sys

from local import cluster, verdict

MODULE = "spanclock.example/spanclock.git/bindings/go"
PROGRAM = f"""
package main

import (
    "fmt"
    "os"

    spanclock "{MODULE}"
)

func main() {{
    fmt.Print("main began; ")
    clock, err := spanclock.Open(os.Args[1])
    if err != nil {{
        panic(err)
    }}
    id, err := clock.NewSequence().Next()
    if err != nil {{
        panic(err)
    }}
    // The library throws and catches an exception of its own for this.
    _, err = spanclock.OpenRemote(os.Args[2])
    fmt.Println("id", id, "; a bad configuration is refused:", err != nil)
}}
"""
with cluster() as (folder, nodes):
    app = folder / "app"
    app.mkdir()
    (app / "main.go").write_text(PROGRAM)
    (app / "go.mod").write_text(
        f"module app\ngo 1.19\nrequire {MODULE} v0.5.0\n"
        f"replace {MODULE} => ./third_party/spanclock\n"
    )
    flags = [] if "control" in sys.argv else ["-ldflags", "-extldflags -static"]
    settings = {"GOCACHE": str(folder / "cache"), "GOPROXY": "off", "GOFLAGS": "-buildvcs=false"}
    place = app / "third_party/spanclock"
    if subprocess.run(["packaging/go_module", "bindings/go", "build", place]).returncode:
        sys.exit(2)

    def build(*words):
        return subprocess.run(
            ["go", "build", *words, "-o", "app", "."],
            cwd=app,
            env={**os.environ, **settings},
            capture_output=True,
        ).returncode

    if build():
        sys.exit(2)
    if build(*flags):
        verdict(False, "the static link is refused")
    done = subprocess.run(
        [app / "app", nodes["hosts"][0]["page"], app / "main.go"], capture_output=True, text=True
    )
verdict(done.returncode, f"exit {done.returncode}; it printed {done.stdout + done.stderr!r}")
