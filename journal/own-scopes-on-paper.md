# A steerer for each scope, on paper

[The design](../spec/scopes.md) was modelled before any of it was built. No figure here is a width: they are
searches of `spec/scopes.pml`.

## The problem

Only the cluster's steerer can pin a scope, so a site that is cut off widens in its own scope, and refuses after 12
minutes. A trial gave each scope its own steerer, with voters that keep one token and one horizon. It held 0.13 ms through a
cut of six hours in the simulator. But it gave wrong spans when a cut-off site's servers were replaced, it had no wait for an era,
and its swarm missed the planted bug "a voter that forgot is taken to know of nothing". The trial came with sketches of the missing
rules. Three of those did not survive.

## Who may steer

| option | verdict |
| --- | --- |
| a whole `Quorum` for each scope | Proved code, but three rosters, three sets of seats and three histories of strays on each server. It still needs ties and eras. |
| the site takes over only when cut off | Two modes and two handovers that run only in disasters. Each cluster pin needs the site's consent. |
| servers extend their own midpoint, with no steerer | A liar can show two peers different clocks, so it takes four servers. |
| **tokens and a horizon** | One mode, and the present check. Chosen. |

## Changing the voters

1. **Stop the old voters, then start the new.** There is no state to hand over, so this is safe, and needs no joint lists. But a cut
   between the two steps leaves the site stopped for as long as it lasts. Not modelled.
2. **The change ends once half of the old voters have saved it.** This was the sketch. It is wrong beside one old disk: A saves the change and says so, comes
   back on an old disk, and is taken in by B and C. Then B saves it. The cluster counts A and B, and A and C steer on. Spin finds such a run
   (`CHANGE_ENDS_BY_SAVES`, 29,000 states).
3. **The change ends once a claim of the joint generation is committed.** A's token dies with its process, and B gives up its own to take A in, so the
   two can't be counted together. Chosen: it needs no new message.

The sketch also refused a change of roster while the old voters were silent. Letting the voters follow the roster, in their own time, keeps a cut-off site from
holding up every other change.

## A voter that has restarted

The trial let it vote at once, as one that had forgotten. That is enough for frames, but its disk may also have lost a change of voters
(`SURE_BY_DISK`), and a majority of disks is no better (`MOST_DISKS_ARE_ENOUGH`). So it must be taken in, or all must answer.

The price is that a cut-off site of three waits if one server is down and another then restarts. The only way out that we found is to have *all* old voters
save each change. Then replacing a dead server, which is the usual change, would need an operator's word. We kept the majority.

The trial also took frames for lost whenever it admitted a voter, and so rationed admissions to one in 2 s. That is needless: a frame that the others commit, and whose
probes left after the answer, already allows for all that the voter knew. The model shows that both conditions are needed.

## The wait for an era

The sketch had each voter count from its own last claim. A liar that has just accepted a frame can say that the wait is over, and make a majority with a sound
voter that was cut off (`COUNTS_SINCE_OWN_LAST_CLAIM`). So the count begins after the tokens are given, and the same tokens must commit the era's
first frame. A takeover begins it again. Keeping the count through one would need the voters to tell of claims that failed, and we didn't try.

Our own first rule started an era above the floors that came with the tokens. Spin broke that in 8,800 states: a steerer that has committed frames
since it joined knows more than any answer does (`START_FORGETS_OWN_FRAMES`).

## Where ties live

The trial kept them in the cluster's frames. A region has no replicated frames, so a site couldn't be tied to its region that way. But a tie needs no
agreement: it is a measurement, and stays true. So each server saves its own. That takes nothing from the frames' format, and an old disk only
gives a wider span. It loses the case of a site that returns within 8 minutes on empty disks.

A tie outlives `--no-host-survived`, since no operator can make a disk forget. Without a guard it resumes the era that the word ended (`TIE_IGNORES_DISKS`). A
majority of disks is too few if one is old (`TIE_NEEDS_ONLY_A_MAJORITY`), and new voters may never have heard of the era
(`TIE_OUTLIVES_GENERATION`). So a site that loses power and one server waits for a word. If that proves common, the cluster's rule of seven eighths is the next thing to model.

## The model

| version | three frames, one restart |
| --- | --- |
| steerers keep void tokens | over 12 million states, not finished |
| a void token leaves its steerer at once, and nothing new starts after the last frame | 383,000 states, with four frames |

Roll calls that reached one voter at a time took a change of voters to 9.4 million states. As one step it is 174,000.

At first the only check was that the later frame allows for the earlier. With three frames that missed seven planted faults in the change of voters,
since a first frame after forgetting allows for everything, and two groups must each make one more to collide. "Replaced voters commit nothing" finds six of them with two frames.
The seventh needed a list of new voters that all remember.

## What a second reader broke

A model that had written none of this read the design, and ran variants of the Spin model. Tokens, taking in, joint claims and the wait held. It found 15 ways to a
wrong order, all in what the text said less strictly than the model, or in what the model left out.

| find | now |
| --- | --- |
| A repeated claim sets a voter back to an older frame. A frame that is sent with a token it doesn't allow for overwrites what the voter knew. | Rule 3, and two planted faults. |
| A true `--no-host-survived` becomes false if a rival resumes by ties before it is taken. | The tokens come before the word. Planted. |
| The model failed at four frames: a floor was one frame's number, so a stale frame hid a later era. All searches of eras had stopped at three. | The floor's era is kept by itself. |
| Replaced voters have no floor and no lead, so a site that burns begins an era below its old stamps. The model switches that check off after one old disk. | The register keeps a copy. Not modelled. |
| A scope couldn't end; a reused name could go back by 32 minutes; the tie of the step to level 4 is no true span once the scope has steered. | Rules 9 and 10. Not modelled. |
| "Stay off until they can reach the cluster" loses a race with a roll call on the LAN. "The silent voter is down" doesn't excuse it from a roll call, since its disk may hold the change. | Both words are stronger. |
| A tie across an era of the wider scope; horizons taken for the order of frames; a forgotten frame's longer hold; `--down-for` spent twice across a generation. | Rules 2, 8 and 11. |

It also went through the trial's scenarios on paper. The outsider is gone in a cut, so "every voter" stopped each even site. A redrawn region lost its time for 18 minutes.
And once ties have resumed an era, 35 to 170 ms wide, no word could narrow it. Rules 5, 6 and 12 answer those, and nobody has attacked the answers.
