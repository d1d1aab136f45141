# Hosts that could not read crowded out the vote

Found by a tester of the time core, a model.

The wall clocks of the servers and of 110 hosts stepped by 2 s. Three hosts kept the time, but `status` counted down to a new era.
A key's 15 places in the vote went to whoever asked first, and hosts that could not read were thrown out only at the count.

Such a host now gets no place, and loses one that it had.

Tests: `unreadable_hosts_crowd_out_the_vote`, and `HandingBack.HostsThatCannotReadTakeNoPlaceFromThoseThatCan`.
