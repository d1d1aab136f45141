# The schedule on separate machines

## The questions

[The schedule](one-schedule.md) and [the search for a capacity](finding-the-capacity.md) were tuned in the simulator. One machine can't test them: its
loopback has no queue ahead of a server, and its servers share their processors with 15,000 agents.

1. At 400 and 5,000 hosts a server, how do they compare with 0.4.0, in steady running and through a lost site? Why is the tail twice the median?
   That takes 29 machines with two cores: nine servers, and twenty for the hosts of one site.
2. An allowance for each paced host ends the simulator's storms. Does it cost the widest hosts their retries on real machines? The same 29.
3. Do the final rules meet the aims, in turn with 0.4.0? The same 29.
4. Do 96 servers and 250,000 agents on three continents hold through the steerer's death, a lost site and a cut-off one, in every scope? No slice has the
   steerer's load, the long links and the cold crowd together. A machine with two cores was 30% busy with 750 hosts, so 160 with four carry them at twice
   the request rate. With the servers that is 832 cores, or 14 core-hours a minute. A rehearsal has one site at full size, and three servers in each other.
