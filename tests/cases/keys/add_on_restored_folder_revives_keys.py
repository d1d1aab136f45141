"""Right: a rotation causes no outage, and retired keys stop working (S9); or else the command
refuses.
Trigger: the folder from `init` is restored from the backup that deployment.md asks for, which
predates one rotation. Then the manual's next rotation begins.
The control's backup was taken after that rotation."""
import ctypes
import shutil
import sys
import time

from world import LIB, World, until, verdict

control = sys.argv[1:] == ["control"]
S = ["s1", "s2", "s3"]
with World() as w:
    prod, stolen = w.dir / "prod", w.dir / "stolen"

    def rotate(step):
        return w.cli("key", "rotate", step, "--dir", prod, "--timeout", 8).returncode

    def old_key_works():
        handle, span = ctypes.c_void_p(), (ctypes.c_int64 * 2)()
        assert (
            LIB.spanclock_remote_open(
                str(stolen / "agent.toml").encode(), ctypes.byref(handle), None, ctypes.c_uint64(0)
            )
            == 0
        )
        return LIB.spanclock_remote_now(handle, ctypes.c_int64(2 * 10**9), span) == 0

    w.init(dict.fromkeys(S, "east"), "--refuse-ms", 5)
    w.start(*S)
    w.host("h1", "east")
    w.healthy()
    shutil.copytree(prod / "hosts/east", stolen, ignore=shutil.ignore_patterns("*.new"))

    def keys():
        return {path: path.read_bytes() for path in prod.rglob("*.keys")}

    saved = keys()
    for step in ("add", "use", "retire"):
        until(lambda: rotate(step) == 0, 20, "no first rotation")
        w.signal(1, *S, "h1")
    time.sleep(1)
    w.healthy()
    if old_key_works():
        print("could not set the scene: the old key works")
        sys.exit(2)

    for path, text in () if control else saved.items():
        path.write_bytes(text)
    code = rotate("add")
    if code:
        verdict(False, f"add exits {code}")
    w.signal(1, *S)  # the servers get the files first; the hosts' turn is yet to come
    refused = until(lambda: not w.now("h1"), 20)
    revived = old_key_works()
    verdict(
        refused or revived,
        (
            "add exits 0; a host that is one step behind"
            f" {'is cut off and refuses' if refused else 'reads on'}, and the retired key"
            f" {'works again' if revived else 'stays dead'}"
        ),
    )
