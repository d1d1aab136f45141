# A view of the fleet

`status --check` passed while a host stood at 13 ms with a dead agent. Replies to hosts are stateless, so no
server knew that the host had ever existed. The only way to find it was to scrape every host.

## What a host sends

| option | why not, or why |
| --- | --- |
| note every request in a table | a hash probe and a cache miss on the reply path, ten times a second for each host, and a table shared by the reply threads |
| a report of its own to the steerer | a new flow through every firewall, across sites, and all hosts' load on the one server that must not stall |
| a card on an ordinary request, every 4 s to each server (chosen) | one request in 10 to 20 costs a push into a queue. A dead server loses nothing that the others lack |

## Who is silent

A server that no longer hears a host can't tell death from a move, and hosts move whenever anchors change or
a server is busy.

- **Servers settle it among themselves,** with a roll call for each quiet host. It was the first plan, since each
  server's metrics would then be true alone. It fails where it matters: a server that is cut off from its hosts and
  peers calls them all silent, so the client must ask around anyway. And 20,000 hosts moving at once need 250
  datagrams to each peer, from each server, within seconds. Not built.
- **Download every table.** Simple, but a million hosts are over 100 MB from each server, to find three.
- **List the suspects, then ask everyone about those (chosen).** The cost follows the trouble, not the fleet. The
  same request tells a server that a host has left to forget it, so stale entries don't pile up. The steerer runs this
  census for the metrics, so there is one definition of "silent".

The price: hosts are counted by the server that hears most, since counts from several can't be added. A sketch of
distinct ids would mend that, and wasn't worth its code.

## Paging

A snapshot for each client needs memory and expiry. The table is instead ordered by id, and a request names a range, so
the server keeps nothing and any request can be repeated. One cursor would take 1,500 round trips for 20,000 hosts, 24 s
across 16 ms; 64 ranges at once take about 25.

`std::map` is slow to scan: a million healthy hosts take 0.75 s to list, against 0.013 s for 20,000. That is within the
goal, so the table stayed plain. It did mean that measuring the spread each second would have taken a large part of a core, so
that and the steerer's census now rest in proportion to their cost.

## Wrong guesses

- A card every 4 s seemed fresh enough. Under a real systemd, `status --check` failed two seconds after `wait` had
  succeeded, on a card from before the founding. A changed card now goes at once.
- The census opened a socket of its own, which doubled the flows of each `status` through a NAT. It borrows the survey's.
- The hostname alone is no identity: cloned machines share one, and the live clone would hide the dead one. With the
  address in it, each DHCP lease would leave a silent ghost. Name, page and machine id err toward ghosts, which are visible.

`doubtful` doesn't fail `status --check`. Like a server's alarm it is in the past, and a rolling restart shouldn't stand still
for 15 minutes because of it.

## A dead host that vanished

A census tells the servers that a host has left to forget it. The first version told every server, and relied on each
to forget only a host that is silent there. But a dead host turns silent on its servers a few milliseconds apart. A census
in that gap took it for a host that had moved, and by the time its request arrived, the last server forgot the host too.
It was then on no list, and `status --check` passed. A test that polls through that moment failed once in nine runs. Now
the server with the freshest card is never told.
