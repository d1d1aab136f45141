# Hosts used a floor that the servers had disproved

Seen twice by models, at 2 to 3 ms out of order. The case `longer-path-hides-a-false-floor` had shown it all along, filed under the assumptions.

Two sites' servers disproved a floor of 6 ms on a link of 1 ms. The way out then got longer, and one site's servers died. Its hosts turned to the other, and no round trip of theirs beat the floor. Their spans were 3.5 ms wrong.

**Cause.** Each node kept its own trial. A server told its peers of a disproof, but gave hosts the declared floor.

**Rule: each reply says whether its server has disproved the floor to the host's site.** That exchange then uses none. Once two servers of the site say so, or its only source, no exchange with that site does, and a span that rested on the floor gets a window.
The flag takes a byte that 0.6.0 leaves unused. A leased reply is the same for all hosts, so such a server gives no leases.

| not chosen | why |
| --- | --- |
| Leave the floor out of the directory | Hosts keep a directory until the roster or the anchors change, and servers that disagree would make it flap. |
| Widen the server's answer by the floor | It would protect hosts of 0.6.0 too. But a host that has itself dropped the floor would pay twice. |
| Let one server's word disprove it for good | A server with a slow clock would cost hosts all their floors. |

**What stays.** Only servers that have exchanged polls across the link know, which are its anchors. If all of those are replaced after the path has grown, hosts are not told. Nor is a host in a site without servers.

Test: `longer-path-hides-a-false-floor`.
