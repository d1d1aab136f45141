"""Right: a site that has never run starts with no operator.
Trigger: `member add` adds the three servers of a new site. All machines lose power, and only then
do those servers first start. In the control they are started before they are added."""

from new_scope import add_site_around_power_cut

add_site_around_power_cut(earlier=True)
