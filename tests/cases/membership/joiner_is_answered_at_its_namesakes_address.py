"""Right: a change waits only if it would leave no majority that runs and can save (O8).
Trigger: a2, one of a site's two servers, is removed, and runs on. b2 dies. The new a2 starts on
another machine, and the majority needs it. With the argument `dead`, the old a2 is stopped first.
In the control the new server has a new name."""

import sys
from time import sleep

from net import Net, verdict

NAME = "a3" if "control" in sys.argv else "a2"

with Net([2, 2], hosts=1, spares={"a3": "a"}, burst=1, remote=False, direct=True, drift=0.5) as net:
    net.up()
    assert net.member("remove", "a2") == 0, net.said
    sleep(1)
    net.off("b2", *(["a2"] if "dead" in sys.argv else []))
    config = net.D / "a3.toml"
    config.write_text(config.read_text().replace('name="a3"', f'name="{NAME}"'))
    (net.D / "c/servers/a3/data").mkdir(parents=True)
    net.start("a3")
    sleep(1)
    words = ["member", "add", NAME, "--no-files", "--site", "a", "--address", net.addr("a3")]
    done = net.cli(*words, t=15)
    runs = net.procs["a3"].poll() is None
    verdict(
        done.returncode != 0,
        f"the joiner {'runs' if runs else 'has ended'}, and `member add` exited {done.returncode}:"
        f" {(done.stdout or done.stderr).strip().splitlines()[-1]}",
    )
