# A site's width: 48 and 83 µs, against an aim of 40 and 75

Figures are median / headline in µs, in a site's scope at default settings. Real runs are on loopback, on a 32-vCPU guest that ran nothing else.
A range covers three runs, with seeds 1 to 3.

## Where it stood

`one-site.toml` at full size, with `load.scopes = true`, in turn:

| | median | headline | a calm second | pins | their age | host | margin | CPU s: servers, agents |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2d9f6db | 53 to 54 | 103 to 114 | about 77 | 4.3 | 4.5 | 34.6 | 10 | 52, 147 |
| now, level 4 | 47 to 48 | 83 to 84 | about 70 | 3.9 | 2.5 | 31.4 | 10 | 60, 164 |
| the same runs, in the cluster's scope | 49 to 51 | 102 to 107 | | | | | | |

A host's part was a hop of 10.5 and drift of 24. The CPU time includes all else that has changed since that release.

## Each change by itself

Five servers and 200 hosts, on six cores. The site's steerer is killed, and then an anchor. The five variants ran side by side.

| | real: median | headline | simulated: median | headline, five seeds |
| --- | --- | --- | --- | --- |
| none | 57 to 58 | 140 to 142 | 57 to 58 | 126 to 132 |
| [trails](trails.md) | 52 to 56 | 141 to 144 | 54 to 56 | 126 to 132 |
| [follow-ups](follow-ups.md) | 53 | 137 to 143 | not modelled | |
| [a brisk scope](a-brisk-scope.md) | 53 to 54 | 92 to 115 | 54 to 55 | 81 to 83, and once 119 |
| all | 44 to 49 | 82 to 114 | 49 to 52 | 81 to 83, and once 107 |

## Why the aim is missed

- Trails gain a third of what we had derived, since the scenario's oscillators are at both ends of their bound.
- At full size the hop stayed at 10.4. Three anchors with 50,000 requests a second [count themselves too busy](follow-ups.md#at-full-size) to offer follow-ups. With them it is 46 and 78.
- A calm second is at 70, and the pause of the steerer adds 13. Half of the 70 is drift at the end of a poll, where no history helps.
- In the simulated seed that reached 107, the worst second was that of the anchor's death, and the anchor was replaced after 0.37 s. The real runs at 110 and 114 are not traced.

## What a delay that follows the poll would gain

Not built. This is the simulator with `kDelay` changed, trails on, and two seeds.

| scenario | poll, ms | delay, ms | median | headline |
| --- | --- | --- | --- | --- |
| the small site | 200 | 100 | 48, 50 | 92, 93 |
| | | **140** | 49, 52 | 82, 83 |
| | | 170 | 51, 54 | 76, 95 |
| | | 200 | 55, 57 | 122, 132 |
| | 50 | 140 | 43, 46 | 67, 69 |
| | | 35 | 34, 36 | 58, 60 |
| `crowd.toml`, 2,000 of its million hosts | 500 | 140 | 111, 117 | 243, 245 |
| | | 350 | 123, 123 | 226, 226 |
| | 1,000 | 140 | 179, 193 | 417, 421 |
| | | 700 | 170, 177 | 427, 430 |

Quick polls gain a fifth. We expected slow ones to gain more, and they gain next to nothing. Our guess, untested, is that a slot keeps an edge that is
still narrowing and so drops the news of any round that comes within the delay. That should be settled before the delay becomes a field of the era.
