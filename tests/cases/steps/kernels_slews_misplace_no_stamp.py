"""Right: on two real kernels, whose pages for the vDSO differ, no packet is dated before it was
sent. Most are dated exactly on the TSC, and almost none on a clock source that the vDSO can't read.
Trigger: the wall clock is slewed by 10% either way, and the clock source changes, while packets
wait. The control has neither."""

import sys

from emulated import ROOT, give_up, kernels, play

PACKETS = 400
# The probe's arguments, and the least and the greatest share of packets to be dated exactly.
FORMS = {"calm": ("0 tsc", 0.7, 1.0)}
if "control" not in sys.argv:
    FORMS |= {
        "slewed": ("100000 tsc", 0.25, 1.0),
        "changing": ("100000 tsc acpi_pm", 0.1, 1.0),
        # Last, since a process that starts on this source may search for the line in vain.
        "hidden": ("0 acpi_pm", 0.0, 0.01),
    }

if len(kernels()) < 2:
    give_up("this needs two kernels; run .ci/run case_tools")
script = "\n".join(f'say {name} "$(stamp_probe {PACKETS} {words})"'
                   for name, (words, _, _) in FORMS.items())
wrong = []
for kernel in kernels():
    said = play(script, kernel, [ROOT / "build/tests/bin/stamp_probe"])
    for name, (_, least, most) in FORMS.items():
        dated, early, exact = said[name]
        if early or dated < PACKETS / 2 or not least <= exact / dated <= most:
            wrong.append(f"{name} on {kernel.name}: of {dated}, {early} early and {exact} exact")
print(f"wrong: {wrong}")
sys.exit(1 if wrong else 0)
