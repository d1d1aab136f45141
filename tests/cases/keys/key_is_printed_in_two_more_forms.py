"""Right: "Errors hide whatever looks like a key" (docs/api.md).
Trigger: (1) SPANCLOCK_HOST_KEYS_FILE is given `base64 host.keys` whose line ends have become
blanks, as `echo $KEYS` and a folded YAML value make them. SPANCLOCK_HOST_KEYS takes that form.
(2) The agent, or the server, is given the text of a host.keys as a word. `control`: (1) has
`base64 -w0`, and (2) is given to `spanclock now`."""

import base64
import os
import re
import subprocess
import sys

from world import BIN, World, verdict

control = "control" in sys.argv
with World() as w:
    w.init({"s1": "a"})
    text = (w.dir / "prod/hosts/a/host.keys").read_text()
    folded = base64.encodebytes(text.encode()).decode().replace("\n", "" if control else " ")

    def said(*words, **variables):
        done = subprocess.run(words, env=os.environ | variables, capture_output=True, text=True)
        return done.stdout + done.stderr

    place = {"SPANCLOCK_SEEDS": w.address("s1"), "SPANCLOCK_SITE": "a"}
    first = said(BIN / "spanclock", "now", "--remote", SPANCLOCK_HOST_KEYS_FILE=folded, **place)
    second = said(*([BIN / "spanclock", "now"] if control else [BIN / "spanclock-agent"]), text)
    second += "" if control else said(BIN / "spanclock-server", text)
    shown = folded.strip() in first, re.search(r'secret = "(\w+)', text)[1] in second
    verdict(any(shown), f"the whole key is shown by the variable: {shown[0]}; the word: {shown[1]}")
