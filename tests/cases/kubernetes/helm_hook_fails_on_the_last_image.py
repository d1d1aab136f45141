"""Right: a server's pod waits for the others before it stops (O33), also while `image.tag` still
names the last release. A hook that fails lets the pod stop at once.
Trigger: the hook of a site of one, two or three servers is given to the last release's command.
The control gives it to this one's."""

import os
import re
import shlex
import subprocess
import sys

from verdicts import verdict

release = "." if sys.argv[1:] == ["control"] else os.environ["LAST_RELEASE"]
refusals = []
for servers in (1, 2, 3):
    sites = f'sites=[{{"name": "east", "servers": {servers}}}]'
    words = ["template", "clock", "packaging/helm/spanclock", "--set-json", sites]
    chart = subprocess.check_output([os.environ["HELM"], *words], text=True)
    [hook] = re.findall(r"(?s)exec spanclock (member wait-to-stop.*?)\n +resources:", chart)
    # The command reads its configuration once it has accepted all its options.
    said = subprocess.run(
        [f"{release}/build/bin/spanclock", *shlex.split(hook), "--config", "absent.toml"],
        capture_output=True,
        text=True,
    ).stderr
    if "absent.toml" not in said:
        refusals.append(f"with {servers} servers: {said.strip()!r}")
verdict(refusals, f"hooks that the command refuses: {refusals}")
