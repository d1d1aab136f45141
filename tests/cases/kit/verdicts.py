"""How a case ends."""

import sys
from pathlib import Path
from typing import NoReturn

sys.path.append(str(Path(__file__).resolve().parents[2] / "support"))
from check import LATE  # noqa: E402


def verdict(broken: object, figure: object, late: object = False) -> NoReturn:
    """Prints the figure, and exits. `late` is for a width or a deadline that a stall of the machine
    could spoil, and `broken` for all else, such as reads out of order."""
    print(figure)
    sys.exit(1 if broken else LATE if late else 0)
