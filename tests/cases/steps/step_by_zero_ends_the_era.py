"""Right: while the daemons run, neither a step back of the wall clock nor a setting that changes
nothing costs a read.
Trigger: a real kernel's clock is stepped back by 1 ms, and soon afterwards by zero, as chronyd does
when it starts. One machine has all three servers and the host, and so stands for a fleet that is
stepped at once. The control makes only the steps back."""

import sys

from emulated import play

FORMS = [
    "0 0 w100 0",
    "-1000000 w100 0",
    "-1000000 w15 0 0 0",
    "-1000000 w15 0 w15 -1000000 w15 0",
    "-1000000 t37 w15 t37 0",  # TAI's offset changes, and is then set to what it is
    "0 -1000000 t36",  # chronyd starts, and at once makes its first step
]


def words(form: str) -> str:
    kept = [word for word in form.split() if "control" not in sys.argv or word[0] in "-w"]
    return " ".join(kept)


said = play("cluster\n" + "\n".join(
    f'guest step w100 {words(form)} & say "{form}" "$(guest watch 1000)"' for form in FORMS))
wrong = [form for form in FORMS if said[form] != [0, 0]]
print(f"reads were refused, or the era ended, after {wrong}")
sys.exit(1 if wrong else 0)
