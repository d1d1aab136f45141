#!/usr/bin/env python3
"""Opens the HTML report of a simulated run in headless Chromium.

Usage: PYTHONPATH=tests/monitor check_report.py PROGRAMS_FOLDER
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from check_page import browser
from live import expect

MARKUP = '</script><!--<b id="x">'
SCENARIO = f"""
name = '{MARKUP}'
duration_s = 8
site = [{{name = "east", servers = 3, hosts = 4}}, {{name = "west", servers = 2, hosts = 4}}]
link = [{{between = ["east", "west"], delay_ms = [4.0, 4.0]}}]
fault = [{{at_s = 2, do = "kill", target = "steerer", for_s = 3}}]
"""


def main(programs: str) -> None:
    lab = Path(programs, "spanclock-lab").resolve()
    with tempfile.TemporaryDirectory() as name, browser() as tab:
        folder = Path(name)
        (folder / "run.toml").write_text(SCENARIO)
        subprocess.run([lab, "sim", "run.toml", "--json", "passed.json"], cwd=folder, check=True)
        report = json.loads((folder / "passed.json").read_text())
        headline = report["half_width_ms"]["headline"]
        steerer = report["takeover_events"][0]["steerer"]
        report.update(passed=False, failures=[MARKUP], order_violations=1234)
        report["sites"]["west"]["series"]["p999"][5] = 1e9
        (folder / "failed.json").write_text(json.dumps(report))

        for verdict in ("passed", "failed"):
            subprocess.run([lab, "html", f"{verdict}.json", f"{verdict}.html"], cwd=folder,
                           check=True)
            tab.call("Page.navigate", url=(folder / f"{verdict}.html").as_uri())
            tab.await_text("#verdict", verdict)
            tab.await_text("#name", MARKUP)
            tab.await_text("#figures", f"{headline:.3g} ms")
            tab.await_text("#chart .mark.fault", report["faults"][0]["text"])
            tab.await_text("#chart .mark.takeover", f"{steerer} steers")
            tab.await_text("th", "geography")
            expect(tab.value("document.querySelectorAll('#chart path[d*=L]').length") == 2,
                   "each site has a line")
            expect(tab.value("document.getElementById('x') === null"), "a name stays text")
        tab.await_text("#failures", MARKUP)
        tab.await_text("td .bad", "1,234")
        tab.await_text("#chart .mark.fault", "west refuses")
        expect(not tab.errors, f"no script fails: {tab.errors}")
    print("The report shows the widths, the fault, the takeover and the verdict")


if __name__ == "__main__":
    main(*sys.argv[1:])
