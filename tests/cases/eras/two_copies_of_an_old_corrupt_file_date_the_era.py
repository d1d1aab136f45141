"""Right: files that no clock comes near hold an era back, but date none (C59), and an operator's
`--not-before` overrules them.
Trigger: two hosts have copies of a file whose times are ten years ahead. It has the older form,
with no checksum. In the control its times are right."""

import sys

from corrupt import judge_two_copies

judge_two_copies(damaged="control" not in sys.argv, has_checksum=False)
