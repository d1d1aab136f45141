"""Right: no era begins ahead of the date unless the wall clocks are behind a time that was given
(C59). A damaged file is no such time, and its checksum shows that, so the era begins unattended.
Trigger: during a power cut, one host's data folder is damaged so that its times are ten years
ahead, and a second host starts from a copy of it, as from a cloned image. In the control the file
is sound."""

import sys

from corrupt import judge_two_copies

judge_two_copies(damaged="control" not in sys.argv, has_checksum=True)
