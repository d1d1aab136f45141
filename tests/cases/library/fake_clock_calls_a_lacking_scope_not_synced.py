"""Right: a fake clock needs no agent, every call works on it, and it has only the cluster's scope
(L61, L64). A scope that the host is not in gives NO_SCOPE; NOT_SYNCED means that the agent has no
span yet, and passes (L14, L27, L29).
Trigger: code asks a fake clock for its region's name. It gets NOT_SYNCED for good, so code that
retries refusals never ends under test. `control`: a real host that is in no region."""

import ctypes
import sys

from local import LIB, Clock, cluster, verdict

REGION, NO_SCOPE = 1, 13
LIB.spanclock_strerror.restype = ctypes.c_char_p


def region_of(handle):
    assert LIB.spanclock_now(handle, (ctypes.c_int64 * 2)()) == 0
    return LIB.spanclock_scope_name(handle, REGION, ctypes.create_string_buffer(64))


if "control" in sys.argv:
    with cluster() as (_, nodes):
        error = region_of(Clock(nodes["hosts"][0]["page"]).handle)
else:
    fake = ctypes.c_void_p()
    if LIB.spanclock_open_fake(ctypes.c_int64(10**9), ctypes.c_int64(1000), ctypes.byref(fake)):
        sys.exit(2)
    error = region_of(fake)
said = LIB.spanclock_strerror(error).decode()
verdict(error != NO_SCOPE, f"reads work, and scope_name gives: {said}")
