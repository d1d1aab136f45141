# A reply with no time hid a window

Found by a tester of this release's fixes, a model.

A host was frozen across an era, and its wall clock was set right. The first server to answer had no time and was cut off, and the host
[took that for the old era going on](freeze-across-an-era-no-window.md). So it reported no window.

A server that has no steerer, or is no member, now says nothing of the era. One that is in touch but has no time still
counts, or sound hosts would report windows after a true `--no-host-survived`.

Tests: `timeless_reply_hides_window`, and `Windows.NorDoesARestartOrAServerThatIsOutOfTouch`.
