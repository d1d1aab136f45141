# What lapses at a pause

Five reproductions had one cause. A server's timelines count a pause short, which is right for a wait. Tickets, rounds, counts of votes and voters' wall clocks were dated on them too.

| option | why not |
| --- | --- |
| Count pauses in full. | A counter's jump would cut short the wait for an era, and a server would take its own pause for the others' silence. |
| Date each item by the raw counter. | Packets that waited in the socket arrive after the pause, and look fresh. |
| Treat a pause as a restart. | The server would lose its proof that no frame was lost, so every pause of a majority would cost width. |

So `Presence` compares each event with the timer that was due, and `Server` tells the parts. The limit is the 0.4 s after which readers already take an agent for gone. Shorter delays are counted in full by tickets, and not at all by the hosts' vote.

A forward step of the wall clock ends permissions too, since it may be a freeze. At first it also made the server listen to its hosts again. An operator who corrected the wall clocks then waited 3 s more for an era,
which seed 35 of the swarm showed. A host that objects ends a word at any time, so that was dropped.

A word that a majority has committed outlasts a pause, as long as the term does. It says that no host survived, and no era can have begun since without ending that term.
