# What to do beside a server of 0.6.0 that answers, but can't steer

Below level 5 only 0.6.0 pins sites and regions, and the rise shuts that release out. With one old server 280 ms away, 0.7.0 had 45 takeovers in 45 s, and hosts refused reads in their site's scope.

| option | result |
| --- | --- |
| Let upgraded steerers pin narrower scopes below level 5 | Not tried. The argument for old disks rests on no newer server ever doing so. |
| Stop after a few tries, and stay at the level | Not tried. Sites then widen until reads are refused. |
| Give the transferee a second before others stand | 1 takeover in 45 s at 280 ms. It does nothing for a server that loses most packets. |
| Rise after some failed handovers | Not tried. A server that answers now and then is seldom ready, so it gets no handover to fail. |
| Rise after 6 s of steering by upgraded servers, if they are a majority | With 75% loss, no read was refused at `refuse_ms = 10`, where 3,262 had been. |

The third and the last are in use. The count is of time with an upgraded steerer, so an outage doesn't end the way back. One frame from 0.6.0 starts it again, so repeated transfers don't either.

**Cost.** Bad links to every remaining old server now end the chance to roll back. Below level 5, a handover that fails stops frames for 1 s, and not 0.25 s.
