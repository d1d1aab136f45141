"""Right: a site that has never run starts with no operator.
Trigger: after a power cut, while the servers wait for an era, `member add` adds the three servers
of a new site, which are then started. The cluster keeps its steerer until the era begins.
In the control they are started before they are added."""

from new_scope import add_site_around_power_cut

add_site_around_power_cut(earlier=False)
