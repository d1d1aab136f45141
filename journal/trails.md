# Replies that carry the last 140 ms

**The problem.** Programs read [the time of 140 ms ago](delayed-time.md). A host worked that out from a fresh span by the rate limits, at a cost of 35 µs just after a sync,
though its anchors had pinned that very moment.

**The design.** An anchor fits a line outside its recent pins, and sends both ends in four bytes. The host takes the hull of two servers' lines, and its slot follows that.
Zeros mean the rate limits alone. A slot's span also holds without its course, so old libraries only lose the gain.

| option | outcome |
| --- | --- |
| One more point, 140 ms back, which fits the old page | By calculation it gains 2.5 µs at the median, where a line gains 10. Not built. |
| A line through the present edge, so one number | Just after a pin, the dip before it tilts the line by the whole slew. Not built. |
| Other rates in the page's present fields | Each serves one edge going back and the other going forward, so widths would grow past the drift bound. Not built. |
| The second-best edge at each end | Wrong: two sound lines may cross, and a liar then passes between them. |
| Longer packets, for three scopes beside UTC | The kernel's replies rest on one size. With UTC, only the site's scope has a trail. |

**We expected 9 µs at the median, and [got 2 to 5](a-sites-width.md).** The derivation gave a flat 14 µs, which is 140 ms at 100 ppm. But an anchor must allow for either extreme of its own
counter. A fast one so loses 28 µs on one edge, and a slow one on the other, and their hull has both. A printout of trails showed the two kinds, 16 and 30 µs wider than the span.
Oscillators near their nominal rate should gain more, which we didn't measure. The headline gains nothing, since it comes from the last 60 ms of a poll.
