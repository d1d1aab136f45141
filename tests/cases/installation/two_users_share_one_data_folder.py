"""Right: a second server on a data folder that is in use exits, and says that each needs its own.
Trigger: the folder is readable by others, and belongs to the service's user. The first server was
started by root, and the second by that user. In the control both run as that user."""
import pwd
import re
import shutil
import subprocess
import sys
import time

from world import World, until, verdict

nobody = pwd.getpwnam("nobody")
AS_USER = dict(user=nobody.pw_uid, group=nobody.pw_gid, extra_groups=[])

with World() as world:
    world.init({"s1": "east"})
    first = world.dir / "prod/servers/s1/server.toml"
    second = first.with_name("second.toml")
    text = first.read_text().split("[testing]")[0]
    first.write_text(text)
    text = text.replace(f":{world.port}", f":{world.port + 10}")
    second.write_text(re.sub(r'(note_dir = ".*)"', r'\1-second"', text))
    program = shutil.copy(world.bin / "spanclock-server", world.dir)
    subprocess.check_call(["chown", "-R", "nobody", world.dir, world.shm])
    world.state("s1").parent.chmod(0o755)
    log = open(world.dir / "both.log", "w")
    as_first = AS_USER if "control" in sys.argv else {}
    world.procs["first"] = subprocess.Popen([program, "--config", first], stderr=log, **as_first)
    until(lambda: world.admin("found").returncode == 0, 20, "no first server")
    subprocess.check_call(["chown", "nobody", world.state("s1")])
    world.procs["second"] = subprocess.Popen([program, "--config", second], stderr=log, **AS_USER)
    time.sleep(5)
    status = world.procs["second"].poll()
    said = (world.dir / "both.log").read_text().splitlines()[-1]
    verdict(status is None, f"the second server's exit status is {status}; the last line: {said}")
