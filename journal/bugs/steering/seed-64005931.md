# The simulator called a calm stretch wide that was not

Found by the swarm, and traced by a model that worked on widths. The fault was the judge's.

After `recover`, one site alone gave time. Hosts of a site without servers were 1.065 ms wide, which their round trip of 2 ms to it demands.
The judge still allowed them only the hop to the site that had been nearest at the start.

It now takes the further way off their widths, as it did for a site that had lost its own servers.

Test: `seed-64005931`.
