# Originals at other addresses than their copies still went on in an ended era

Left by [an earlier fix](originals-go-on-in-an-ended-era.md), and found by its tester, a model. Hosts come back through a few seeds a round, so they reached some originals before others.
The steerer knew of the later era, but made a frame of the old one from two servers that didn't. That frame ended every server's doubt.

**Fix.** A steerer that may have lost frames, and knows that a host is in a later era, makes no frame of an earlier one for 3 s. By then the hosts have reached the other servers, or have handed the later era back.

**Cost.** Beside a host that is in a stray's later era, the first frame after a reboot or restart of all servers comes up to 3 s later.

**Test.** The case `moved_back_originals_go_on_in_an_ended_era`.
