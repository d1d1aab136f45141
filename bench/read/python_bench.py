"""Times the Python package. tests/bindings/run.py starts a cluster for it."""

import os
import statistics
import time
import timeit

import spanclock

# As text, because a function around one would add a call of its own.
CALLS = [
    "time.time_ns()", "clock.now()", "clock.now_utc()", "clock.next_id()", "clock.next_ids(16)",
    "writer.end(writer.begin())", "writer.watermark()",
    "clock.now_monotonic()", "clock.next_id_span()", "clock.read()", "clock.read_all()",
    "clock.until_past_ns(0)", "clock.wait_past(0)", "clock.doubtful()",
    "clock.scope_name(spanclock.Scope.SITE)", "str(id)", "spanclock.Id.from_text(text)",
    "clock.next_token(token)", "site.convert(token)", "id.uuid()", "remote.now()",
    "remote.next_id()", "remote.wait_past(remote.next_id().time_ns)"]


def main() -> None:
    clock = spanclock.Clock()
    stamp = clock.next_id()
    names = {"time": time, "spanclock": spanclock, "clock": clock, "id": stamp, "text": str(stamp),
             "site": spanclock.Clock(scope="site"), "token": clock.next_token().text,
             "writer": spanclock.Writer(clock),
             "remote": spanclock.RemoteClock(os.environ["AGENT_CONFIG"])}
    for call in CALLS:
        count = 200 if call.startswith("remote") else 40_000
        seconds = statistics.median(timeit.repeat(call, number=count, repeat=9, globals=names))
        print(f"| Python | `{call}` | {seconds / count * 1e9:.0f} |")


if __name__ == "__main__":
    main()
