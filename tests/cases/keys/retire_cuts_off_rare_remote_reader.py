"""Right: `key rotate retire` refuses while a node lags, so a rotation causes no outage (S9).
Trigger: a machine that makes a remote read only now and then is left out when the files are copied.
In the control it gets them."""
import ctypes
import shutil
import signal
import sys
import time

from world import LIB, World, verdict

S = ["s1", "s2", "s3"]
with World() as w:
    w.init(dict.fromkeys(S, "east"))
    w.start(*S)
    w.healthy()
    source, machine = w.dir / "prod/hosts/east", w.dir / "machine"
    shutil.copytree(source, machine, ignore=shutil.ignore_patterns("*.new"))

    def read() -> int:
        handle, span = ctypes.c_void_p(), (ctypes.c_int64 * 2)()
        config = str(machine / "agent.toml").encode()
        assert LIB.spanclock_remote_open(config, ctypes.byref(handle), None, ctypes.c_uint64()) == 0
        return int(LIB.spanclock_remote_now(handle, ctypes.c_int64(5 * 10**9), span))

    if read() != 0:
        sys.exit(2)
    codes = []
    for step in ("add", "use", "retire"):
        codes.append(
            w.cli("key", "rotate", step, "--dir", w.dir / "prod", "--timeout", 10).returncode
        )
        if codes[-1]:
            break
        w.signal(signal.SIGHUP, *S)
        if sys.argv[1:] == ["control"]:
            shutil.copy(source / "host.keys", machine)
        time.sleep(2)
    if any(codes[:2]):
        sys.exit(2)
    code = read()
    verdict(code, f"the steps exit {codes}, and its next read returns {code} (0 is right)")
