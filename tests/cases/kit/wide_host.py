"""Whether `status --check` passes in `net` while ha1 is too wide in its site's scope."""

import time

from net import Net, verdict


def judge_checks(w: Net, seconds: float, expected_ms: int, wide_ms: float, since: str) -> None:
    began, missed = time.monotonic(), []
    while time.monotonic() - began < seconds:
        before = w.width("ha1", "site")
        if w.admin("status", "--check") == 0 and before >= wide_ms:
            missed.append((round(time.monotonic() - began, 1), before))
            listed = w.cli("hosts").stdout.strip()
        time.sleep(0.5)
    verdict(
        missed,
        (
            f"`status --check` exited 0 {len(missed)} times while a host read over the expected"
            f" {expected_ms} ms in its site's scope, from {missed[0][0]} s ({missed[0][1]} ms) to"
            f" {missed[-1][0]} s ({missed[-1][1]} ms) {since}. `hosts` said: {listed}"
            if missed
            else "`status --check` never passed while a host was wider than expected"
        ),
    )
