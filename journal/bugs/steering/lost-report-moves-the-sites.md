# A lost report moved the sites' places, and every scope widened

Found by the swarm's seed 300, once shorter packets had shifted its random draws. The same code is in 0.6.0. No span was wrong.

One site gave two others a far shorter route than their direct link. A frame lacked one of that site's measurements, so its pins grew from 2 ms to 8, all on one side. That costs nothing, since anchors keep their narrower spans.
But the site then missed the next frame. When the sites that are present change, each keeps its place, and that was the center of its last pin: now 6 ms off.
The cluster's pins stayed 8 to 15 ms wide, and the scope offset made every site's own pins follow.

A site's place is now the center of what all its pins so far allow. One wide pin leaves that as it was.

In the scenario `lost-report-moves-the-sites`, the worst calm half-width went from 5.5 times what the network allows to 0.98. Seed 820000784, which failed in 0.6.0, passes too.
