"""Right: without the kernel's stamps of arrivals, an agent takes each reply as it comes, so that
its own waiting doesn't count as round trip. Agents and servers say once that they have no stamps.
Trigger: a filter refuses SO_TIMESTAMPING to the agent and to a server. In the control it refuses
another option, and nothing is said."""

import subprocess
import sys
import time
from pathlib import Path

from sandbox import handle, init, now, ready, server, start

FILTER = """
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
#define LOAD(f) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, f))
#define UNLESS(v, skip) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, v, 0, skip)
int main(int count, char** words) {
  struct sock_filter rules[] = {
      LOAD(nr), UNLESS(SYS_setsockopt, 5), LOAD(args[1]), UNLESS(SOL_SOCKET, 3),
      LOAD(args[2]), UNLESS(OPTION, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOPROTOOPT),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  struct sock_fprog program = {8, rules};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) || execvp(words[1], words + 1);
}
"""
control = "control" in sys.argv
option = "SO_LINGER" if control else "SO_TIMESTAMPING"
subprocess.run(["cc", f"-DOPTION={option}", "-xc", "-", "-o", "deny"], input=FILTER, text=True,
               check=True)
init()
start("./deny", "spanclock-server", "--config", "c/servers/s1/server.toml", log="s1.log")
server("s2")
server("s3")
start("./deny", "spanclock-agent", "--config", "c/hosts/east/agent.toml", log="agent.log")
clock = handle()
if not ready(clock):
    sys.exit(2)


def warnings() -> list[int]:
    return [Path(log).read_text().count("SO_TIMESTAMPING") for log in ("agent.log", "s1.log")]


# The shortest nap is 1 ms, so no agent that counts it can get under half of that. A busy machine
# only makes this wait longer.
began, narrowest = time.monotonic(), float("inf")
while (waited := time.monotonic() - began) < 60:
    error, earliest, latest = now(clock)
    if not error and waited > 5:
        narrowest = min(narrowest, (latest - earliest) / 2e6)
    if narrowest < 0.5 and (control or all(warnings())):
        break
    time.sleep(0.01)
print(f"the half-width came down to {narrowest:.2f} ms, and the logs have {warnings()} warnings")
sys.exit(0 if narrowest < 0.5 and warnings() == [0 if control else 1] * 2 else 1)
