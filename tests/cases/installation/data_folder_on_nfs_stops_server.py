"""Right: a server is upgraded from 0.6.0 on the same files (O25).
Trigger: its data folder is on NFS and its group may read it, as on every volume of the chart. No
NFS is mounted: a preloaded library gives flock(2)'s rule for NFS, that an exclusive lock on a file
needs it open for writing. Locks on folders stay local there. The control's folder has mode 0700."""

import os
import subprocess
import sys
import time
from pathlib import Path

from world import BIN, World, verdict

NFS = """
#include <errno.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>
int flock(int fd, int how) {
  struct stat file;
  struct statfs system;
  if ((how & LOCK_EX) && fstat(fd, &file) == 0 && S_ISREG(file.st_mode) &&
      fstatfs(fd, &system) == 0 && system.f_type != 0x01021994 /* the note's tmpfs */ &&
      (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY) {
    errno = EBADF;
    return -1;
  }
  return syscall(SYS_flock, fd, how);
}
"""
with World() as w:
    shim = w.dir / "nfs.so"
    build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim]
    subprocess.run(build, input=NFS.encode(), check=True)
    w.bin = Path(os.environ["LAST_RELEASE"], "build/bin")
    w.init(dict.fromkeys(["s1", "s2", "s3"], "east"))
    w.state("s3").parent.chmod(0o700 if sys.argv[1:] == ["control"] else 0o2775)
    w.argv["s3"] = ["env", f"LD_PRELOAD={shim}", *w.argv["s3"]]
    w.start("s1", "s2", "s3")
    w.healthy()
    w.kill("s3")
    w.argv["s3"][2] = BIN / "spanclock-server"
    w.start("s3")
    time.sleep(3)
    code = w.procs["s3"].poll()
    said = (w.dir / "s3.log").read_text().splitlines()[-1]
    verdict(code is not None, f"0.6.0 ran; the upgraded server's exit code is {code}: {said}")
