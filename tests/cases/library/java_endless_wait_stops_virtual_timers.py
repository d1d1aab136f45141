"""Right: a Java wait throws when it times out, on virtual threads too (L41, L42), and no call hangs
the application.
Trigger: on Java 21, virtual threads commit-wait with no limit, which can only be written as a huge
Duration (FOREVER). Soon other virtual threads' timers stop firing: timeouts of waitPast, and
Thread.sleep. `control`: a limit of 365 days."""
import os
import subprocess
import sys
from pathlib import Path

from local import cluster

with cluster() as (folder, nodes):
    run = subprocess.run(
        [
            Path(os.environ["JAVA_HOME"], "bin/java"),
            "-Djava.library.path=build/lib",
            "-cp",
            "build/java/spanclock.jar",
            Path(__file__).with_suffix(".java"),
            nodes["hosts"][0]["page"],
            *sys.argv[1:],
        ],
        stdout=subprocess.PIPE,
        text=True,
    )
    print(run.stdout.strip())
    sys.exit(run.returncode if "commits" in run.stdout else 2)
