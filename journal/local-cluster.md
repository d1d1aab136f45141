# A local cluster that can be stopped and started again

`cluster up` has to carry on with an old folder promptly, and several must run at once, as they do
in the tests.

## Ports

A server's address is in the roster, so it must be free again at each restart. Probing for free
ports on 127.0.0.1 can't promise that: while a cluster or one of its nodes is down, another cluster
may pick its ports. With 7,500 blocks to choose from and 50 servers, that is not rare enough for a
test suite. We considered a lock per port, held by the supervisor, but that lapses while the
cluster is stopped.

Each cluster takes a random address in 127/8 instead, which is all loopback on Linux. The cost is
that its status page is not at 127.0.0.1. We did not measure collisions; the choice removes them.

## What survives a stop

Deleting pages and notes at a clean stop would leave `/dev/shm` tidy, but the next start would then
look like a reboot, while an application could still have its page mapped and be reading the old
era. So they stay. Only if no page gives time does `cluster up` declare that no host survived,
which skips a wait of 17 minutes.

## Which servers to start

The first version started every server that had a folder, asked the cluster for its roster, and
stopped the others. A removed server that keeps running is harmless, so this seemed safe.

It isn't, after `spanclock recover`. A test killed three of five servers, recovered with two, and
ran `cluster up` again. The three were a majority of the roster that they remembered. Their logs
show one of them steering in epoch 2, from which it stepped down a millisecond later, while the
survivors were past epoch 1,000,000. Recovery rests on the removed servers staying down, and our
own tool had started them.

Now it reads every disk first, and starts only the servers that the newest one lists, including
any that are joining or leaving. A marker file written by `member remove` would have been simpler,
but would miss a change made through another copy of the admin configuration.
