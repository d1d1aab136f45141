"""`spanclock order` proves a log that the recipe "Stamping a log" wrote (L47, L48), and never
accepts events of unrelated timescales (G3).
Trigger: a site handle with a limit, as in the recipes before it, on sites 14 ms apart. `read_all`
then refuses the cluster's scope: the C++ recipe writes no `earliest_ns`, and a C program writes
zeros. The control sets no limit."""

import re
import subprocess
import sys
import time
from pathlib import Path

from world import World, verdict

control = sys.argv[1:] == ["control"]
recipes = "\n".join(re.findall(r"```cpp\n(.*?)```", Path("docs/recipes.md").read_text(), re.S))
MAIN = r"""
int main(int, char** argv) {
  const spanclk::Clock clock = site_clock(argv[1]);
  if (!clock.wait_ready(std::chrono::seconds(10))) return 2;
  if (argv[3][0] == '1') clock.set_limit(std::chrono::milliseconds(3));
  if (argv[4][0] == 'r') return log_event(clock, std::stoi(argv[2]), std::cout), 0;
  spanclock_reading all[SPANCLOCK_SCOPES];
  if (spanclock_read_all(clock.handle(), all)) return 2;
  std::cout << "{\"seq\":" << argv[2];
  for (auto [prefix, one] : {std::pair{"", all[0]}, {"region_", all[1]}, {"site_", all[2]}}) {
    char text[SPANCLOCK_NAME_SIZE];
    spanclock_timescale_to_text(&one.timescale, text);
    std::cout << ",\"" << prefix << "earliest_ns\":" << one.span.earliest_ns <<
        ",\"" << prefix << "latest_ns\":"
              << one.span.latest_ns << ",\"" << prefix << "timescale\":\"" << text << '"';
  }
  std::cout << "}\n";
}
"""
with World(relayed=True) as w:
    headers = "".join(
        f"#include <{h}>\n"
        for h in ("spanclock/spanclock.hpp", "algorithm", "functional", "iostream")
    )
    (w.dir / "log.cc").write_text(headers + recipes + MAIN)
    lib = Path("build/lib").resolve()
    if subprocess.run(
        [
            "c++",
            "-std=c++17",
            "-Iinclude",
            w.dir / "log.cc",
            "-o",
            w.dir / "log",
            f"-L{lib}",
            f"-Wl,-rpath,{lib}",
            "-lspanclock",
        ]
    ).returncode:
        sys.exit(2)
    near, far = ["a1", "a2", "a3"], ["b1", "b2", "b3"]
    w.init({**dict.fromkeys(near, "nj"), **dict.fromkeys(far, "chi")})
    for a in near + ["ha"]:
        for b in far + ["hb"]:
            w.delays[w.number(a), w.number(b)] = w.delays[w.number(b), w.number(a)] = 7
    w.start(*near, *far)
    w.host("ha", "nj"), w.host("hb", "chi")
    w.healthy()
    time.sleep(2)

    def order(writer, events, *flags):
        with open(w.dir / "log.jsonl", "w") as log:
            for host, seq in events:
                if subprocess.run(
                    [
                        w.dir / "log",
                        w.shm / f"{host}.page",
                        str(seq),
                        "0" if control else "1",
                        writer,
                    ],
                    stdout=log,
                ).returncode:
                    sys.exit(2)
                time.sleep(0.5)
        run = w.cli("order", w.dir / "log.jsonl", *flags)
        print((w.dir / "log.jsonl").read_text() + run.stdout + run.stderr)
        return run.returncode

    right = order("recipe", [("ha", 1), ("ha", 2)])
    wrong = order("zeros", [("ha", 2), ("hb", 1)], "--allow-unproved")
verdict(
    right != 0 or wrong == 0,
    (
        f"the recipe's right log of one host: exit {right}; a log from C of two sites, out of order"
        f" by 0.5 s, with --allow-unproved: exit {wrong}"
    ),
)
