# The 32nd site had no hosts

Found by the tester of limits and load, a model. `status` heard no host of one site, though `hosts --all` listed it.

**Cause.** A server told only of its 31 largest sites, which fill a packet.

**Rule.** After a full answer, the census asks for all sites in pages.

**Cost.** A few more packets from 31 sites up. Servers of 0.5.0 still give only the largest.

**Tests.** The case of this name, and `Table.SpreadsOfAllSitesComeInPages`.
