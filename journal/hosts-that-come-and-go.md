# Hosts that come and go, and a read-only key

## The problem

A model that tried 0.6.0 as the builder of a ledger in a cloud stopped an agent with SIGTERM, as an autoscaler does. Its host stayed `silent` for good:
`status --check` failed, an alert fired, and `key rotate use` waited. Only the administrators' key could forget it, and that key can also falsify time.
Each server's table grew by one entry for each host that had ever run, up to 1,048,576.

## The goodbye

| option | result |
| --- | --- |
| A message of its own | Not built. It needs its own protection from replays, and servers of 0.6.0 would count it as rejected |
| **A flag on the host's card, in an ordinary request** | Chosen. A card is already dated by its request's span, and numbered within its run. The quorum sees a request like any other, so the goodbye can't count toward safety |
| Servers drop the host at a goodbye | No. A server that missed it would then be the only one to list the host, as silent. It would also lower `slowest_poll`, and so shorten `recover`'s watch |

The agent sends one to every server that it knows, and waits for no reply. A census needs only one of them.

"The freshest card decides" was my first rule for a census, and it is wrong here. Ages are measured at the command, so the last ordinary card at a far server can seem later than the goodbye at a near one.
A margin of time would hide an agent that restarts and dies within it. So a goodbye names its run: a host has left if its freshest card is of a run that has said goodbye anywhere.
For the same reason a server takes a goodbye only for the run that it heard last, which also stops a replay that bears no date.

I put the runs into the answer to `AskVerdicts`, and guessed that they fit. For 64 hosts that was 1,089 bytes, against a limit of 952; a test found it. Commands now ask for 48 at a time.

## The expiry

A host expires `host_expiry_s` after it would be called silent. It is a server's option and not a setting of the cluster, since the table is each server's own and nothing rests on it.
The default of an hour is five times the holdover, so an alert for a dead agent outlasts its programs' reads. A fleet whose machines vanish with no shutdown has to choose between that alert and a passing check:
no rule can tell such a machine from one that is cut off.

The table feeds one thing into safety: the slowest poll of its hosts, for which `recover` waits. So a process keeps the slowest poll of all that have expired, in one number. Only an operator's `--forget` lowers it, as before.

With 10,020 hosts replaced each hour for eight hours, the table holds at most 10,187, and the heap grows by under 100 kB from the third hour to the eighth (`Table.TenThousandHosts...`).

## The read-only key

| option | result |
| --- | --- |
| A fourth ring in `server.keys` | No: a new format, and new files on every server of an existing cluster |
| **Derived from the administrators' key** | Chosen. It works at once, and rotates with that key |
| A channel of its own | No: passes, lanes, fragments and replies would each need a second form. One flipped bit of the generation lets all of them find the key as they do now |

Servers allow it a list of two requests, so a request that is added later is refused until someone lists it.

## A review

Another model tried these on real processes, and found nothing wrong:

| tried | result |
| --- | --- |
| An agent says goodbye, restarts, and is killed within a second | `silent` |
| Four restarts in two seconds, and then a goodbye | `left` |
| One of two twins says goodbye, and the other is killed | still a `duplicate`, and the check fails |
| A goodbye to servers of 0.6.0 | `silent` if all are; `left` if one of three is upgraded |
| Three kinds of change under a read-only key of either generation, before and after each reload of a rotation | all refused. The old key stops working once servers have loaded `retire` |

An agent that fails to start again after a restart stays `left`, where 0.6.0 would have raised an alert. It can't know at SIGTERM that it is meant to return, so the manual now says that.
