"""As examples/stamp.c."""

import json

import spanclock

with spanclock.Clock() as clock:
    clock.wait_ready(10)
    span = clock.now()
    clock.wait_past(span.latest_ns, 10)
    print(json.dumps({"earliest_ns": span.earliest_ns, "latest_ns": span.latest_ns}))
