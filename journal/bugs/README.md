# Bugs

By [subject](../../tests/cases/README.md). `journal/bugs/index >journal/bugs/README.md` writes this page.

## eras

- [Half of the anchors put a new era a day ahead](eras/anchors-wall-clocks-date-the-era.md)
- [A backup that missed a longer takeover sent stamps back](eras/backup-misses-longer-takeover.md)
- [A restored backup sent stamps back](eras/backup-misses-waited-eras.md)
- [Reads resumed, wrong, once clocks that had gone back caught up](eras/clocks-back-reads-resume-wrong.md)
- [`cluster up` vouched for a wall clock that had gone back](eras/cluster-up-vouches-for-a-slow-wall-clock.md)
- [An era began below old stamps, beside a wall clock that was hours ahead](eras/era-from-a-backup-beside-a-far-wall-clock.md)
- [Every wall clock was slow after a restore](eras/every-wall-clock-slow-after-a-restore.md)
- [A restored lead was added to another clock than it was measured against](eras/floors-lead-is-added-to-another-clock.md)
- [A freeze starts an era ahead of the date](eras/freeze-starts-era-ahead-of-date.md)
- [A fresh backup hid the hosts' last frames](eras/fresh-backup-hides-the-hosts-frames.md)
- [A host rejected a restored cluster for good](eras/host-rejects-the-era-after-a-restore.md)
- [A backup missed an era that led the date](eras/hosts-date-the-era-that-a-backup-missed.md)
- [Hosts that couldn't read asked every site through the wait for an era](eras/hosts-flood-servers-that-wait-for-an-era.md)
- [Disks from `init` leave a site's scope wide](eras/init-disks-leave-scope-wide.md)
- [An interrupted first `cluster up` put stamps ahead of the date](eras/interrupted-cluster-up-leads-the-date.md)
- [Originals that started long after their copies took no time from the hosts](eras/late-originals-refuse-the-hosts-time.md)
- [A late pin gave a server a span of an ended era](eras/late-pin-revives-an-ended-era.md)
- [A restored lead was lost with the one server that had the backup](eras/lead-stays-with-one-server.md)
- [A long stop of all processes ended the era if one host was new](eras/long-stop-of-processes-ends-era.md)
- [A long stop ended the era if no host had kept its span](eras/long-stop-without-old-hosts-ends-era.md)
- [Two mended hosts put an era a day ahead of the date](eras/mended-hosts-put-the-era-ahead.md)
- [Originals at other addresses than their copies still went on in an ended era](eras/moved-back-originals-go-on-in-an-ended-era.md)
- [`recover` called the newest backup an old copy](eras/newest-backup-is-called-an-old-copy.md)
- [The last disks written gave way, and their horizon with them](eras/newest-disks-give-up-their-horizon.md)
- [A server forgot a time that it had just regained](eras/note-keeps-lapsed-span.md)
- [One host's corrupt file stopped every era](eras/one-corrupt-file-stops-every-era.md)
- [A host that went off early voided a missed lead of over an hour](eras/one-host-bears-out-a-long-missed-lead.md)
- [One new host cancelled the word of three old ones](eras/one-new-host-voids-three-witnesses.md)
- [One restored disk lost the lead](eras/one-restored-disk-loses-lead.md)
- [One server's slow wall clock passed for a lead](eras/one-slow-wall-clock-passes-for-a-lead.md)
- [Originals began an era while every host could read](eras/originals-begin-an-era-early.md)
- [Going back to the originals dropped a change in silence](eras/originals-drop-change-and-hosts.md)
- [Originals went on in an era that their copies had ended](eras/originals-go-on-in-an-ended-era.md)
- [Servers that are moved and moved back can give wrong spans](eras/originals-go-on-unheard-by-hosts.md)
- [A pause is saved as a scope's lead, and leaves the scope wide](eras/pause-puts-scopes-era-ahead-of-date.md)
- [A pause starts an era ahead of the date](eras/pause-starts-era-ahead-of-date.md)
- [A read after `cluster up` had ended was ahead of the next era](eras/read-after-cluster-up-ends-is-ahead.md)
- [A refuted word shortens a scope's wait for an era](eras/refuted-word-shortens-a-scopes-wait.md)
- [A remote read returned the time of an era that had ended](eras/remote-read-of-ended-era.md)
- [A restore that no host could expose gave wrong spans](eras/restore-beside-cut-off-hosts.md)
- [Restored disks passed for current ones, beside servers that knew better](eras/restored-disks-pass-for-current.md)
- [The sample of clocks missed what most hosts show](eras/sample-of-clocks-misses-most-hosts.md)
- [A second restore ignored the hosts' frames](eras/second-restore-ignores-the-hosts-frames.md)
- [A second start from old disks lowers the epoch](eras/second-start-from-old-disks-lowers-the-epoch.md)
- [Starting the servers before the agents left all hosts wide](eras/servers-before-agents-stay-wide.md)
- [Servers forgot, capped or miscounted the clocks that showed theirs to be slow](eras/servers-forget-other-clocks.md)
- [Skewed wall clocks made the era fall](eras/skewed-wall-clocks-make-the-era-fall.md)
- [A slow host kept restarted servers from making frames](eras/slow-host-holds-restarted-servers.md)
- [A restore went by the servers' wall clocks alone](eras/slow-wall-clocks-after-a-restore.md)
- [A stale host made restored servers drop their lead](eras/stale-host-voids-backups-lead.md)
- [A backup missed what the oscillators gained in a long stop](eras/time-resumes-ahead-of-the-date.md)
- [A host that counted as rebooted read again](eras/too-wide-host-reads-again.md)
- [`--trust-wall-clocks` was taken on the files from `init`](eras/trust-wall-clocks-on-init-disks.md)
- [`recover --trust-hosts` held back a new era](eras/trusting-the-hosts-holds-back-an-era.md)
- [Two copies of a corrupt file dated an era](eras/two-copies-of-a-corrupt-file-date-the-era.md)
- [A word skipped the hosts' files](eras/word-beside-a-slow-clock.md)

## feeds

- [Any local user could keep the agent from starting](feeds/clockbound-lock.md)
- [Closed streams ended the segments' watcher](feeds/closed-streams-end-the-watcher.md)
- [A local user could hide a server from the agent beside it](feeds/local-user-hides-server-from-ntp.md)
- [Any local user could silence the agent's NTP](feeds/ntp-local-user.md)
- [A reload ended the segments' watcher](feeds/reload-ends-the-watcher.md)
- [ClockBound's clients saw "unknown" on a healthy host](feeds/segment-unknown-while-healthy.md)
- [ClockBound's segments miss a step](feeds/segments-miss-a-step.md)
- [Segments said "unknown" beside a far system clock, and nothing said why](feeds/segments-unknown-beside-wrong-wall-clock.md)
- [A strict umask hid ClockBound's segments](feeds/umask-hides-segments.md)
- [An unloaded libclockbound.so left its handler of SIGBUS in the chain](feeds/unloaded-clockbound-leaves-signal-handler.md)

## floors

- [`--floors-hold-on-all-paths` refused `true` and `false`](floors/all-paths-flag-refuses-true-and-false.md)
- [A beaten floor held a host at a wide site](floors/beaten-floor-holds-host-at-wide-site.md)
- [A jump back and forward again costs a true floor](floors/brief-jump-costs-the-floor-for-good.md)
- [Corrected coordinates stayed unused](floors/corrected-coordinates-stay-unused.md)
- [A host that had changed sites missed a corrected floor](floors/corrected-floor-unseen-after-failover.md)
- [A floor that had been disproved was used again](floors/disproved-floor-is-used-again.md)
- [Emptied disks brought a disproved floor back](floors/emptied-disks-bring-a-disproved-floor-back.md)
- [At a large site, a plain freeze could cost the floor](floors/freeze-costs-the-floor-at-a-large-site.md)
- [A host ignored a corrected floor](floors/host-ignores-corrected-floor.md)
- [Hosts used a floor that the servers had disproved](floors/hosts-use-a-floor-that-servers-disproved.md)
- [Jitter restores a disproved floor](floors/jitter-restores-disproved-floor.md)
- [With a long poll, quick replies still restored a floor](floors/long-poll-restores-disproved-floor.md)
- [One fast server cost the cluster its floor](floors/one-fast-server-costs-cluster-its-floor.md)
- [Jitter on the way out alone still restored a floor](floors/one-way-jitter-restores-disproved-floor.md)
- [Quick replies restored a disproved floor](floors/quick-replies-restore-disproved-floor.md)
- [A reboot restores a server's disproved floor](floors/reboot-restores-a-servers-disproved-floor.md)
- [A reboot restores a disproved floor](floors/reboot-restores-disproved-floor.md)
- [A reused address disproved a true floor](floors/reused-address-disproves-true-floor.md)
- [A restart forgot a second disproved floor](floors/second-disproved-floor-forgotten-at-restart.md)
- [Each freeze of a host cost it a true floor for longer](floors/second-freeze-costs-the-floor.md)
- [A slow host lost a true floor](floors/slow-host-loses-a-true-floor.md)
- [`status` said that a beaten floor allows a half-width of 0](floors/status-praises-beaten-floor.md)

## handbacks

- [A challenge silenced the one sound host](handbacks/challenge-silences-the-dissenter.md)
- [A few hosts with more keys set the time](handbacks/few-hosts-with-more-keys-set-the-time.md)
- [Four wrong hosts of fourteen set a site's time](handbacks/few-near-hosts-set-the-site-scope.md)
- [The first fifteen hosts decided a handback](handbacks/first-fifteen-hosts-decide.md)
- [A rebooted host's first read comes late after a handback](handbacks/first-span-after-handback.md)
- [Hosts of a dead site never handed the time to another](handbacks/hosts-of-dead-site-never-hand-back.md)
- [Hosts whose own servers were cut off never handed the time to the majority](handbacks/hosts-with-own-servers-never-hand-back.md)
- [A site whose servers came back late believed its near hosts](handbacks/late-site-believes-its-near-hosts.md)
- [With leases, the one sound host of a site lost its dissent](handbacks/leases-silence-the-one-sound-host.md)
- [Hosts with a long poll never handed the time back](handbacks/long-poll-never-hands-back.md)
- [A vote was compared with a median of any time, and overflowed](handbacks/median-of-any-time-overflows.md)
- [Nearly all of a site's hosts set its time, though most of all hosts are sound](handbacks/nearly-all-near-hosts-set-the-time.md)
- [One machine had three votes](handbacks/one-machine-three-votes.md)
- [One site's wrong hosts set the time, though most of all hosts were sound](handbacks/one-sites-wrong-hosts-set-the-time.md)
- [One wide host of three widens the cluster](handbacks/one-stale-host-widens-cluster.md)
- [Outvoted hosts set the site's scope](handbacks/outvoted-hosts-set-the-site-scope.md)
- [Outvoted hosts won the next vote](handbacks/outvoted-hosts-win-the-next-vote.md)
- [Paused servers count only the first hosts' votes](handbacks/paused-servers-count-only-the-first-hosts.md)
- [Recovery takes longer than 3 s at long periods](handbacks/reboots-between-long-frames.md)
- [The new schedule brought two wrong answers back](handbacks/schedule-brings-back-few-near-hosts.md)
- [The simulator called a wait needless that was not](handbacks/seed-64010265.md)
- [A server forgot a time that it had only just got](handbacks/server-forgets-new-time.md)
- [Copies of one running machine have one vote](handbacks/snapshot-clones-have-one-vote.md)
- [Sound hosts gave up their spans for a vote of jumped ones](handbacks/sound-hosts-give-up-their-spans.md)
- [Three wrong hosts of twelve stayed wrong](handbacks/three-wrong-hosts-of-twelve-stay-wrong.md)
- [Two wrong hosts outvoted eight sound ones](handbacks/two-near-hosts-outvote-eight.md)
- [Two wrong hosts of three set the servers' time](handbacks/two-wild-hosts-set-stepped-servers.md)
- [Hosts that could not read crowded out the vote](handbacks/unreadable-hosts-crowd-out-the-vote.md)
- [A vote passed the server's own edges off as old ones](handbacks/vote-passes-own-edges-off-as-old.md)
- [A wild host stays wrong beside servers that covered a step](handbacks/wild-host-beside-stepped-servers.md)
- [`--trust-hosts` took a challenged host's old span](handbacks/word-takes-a-challenged-hosts-old-span.md)
- [A wrong minority is most of a sample](handbacks/wrong-minority-is-most-of-a-sample.md)

## hosts

- [Without packet stamps, an agent widened itself](hosts/agent-without-stamps-widens-itself.md)
- [Behind a load balancer, a client stuck to a dead server](hosts/balanced-seed-sticks-to-a-dead-server.md)
- [Cold hosts backed off from servers that answered](hosts/cold-hosts-back-off-from-servers-that-answer.md)
- [Hosts of another site never found servers that had moved](hosts/far-hosts-never-find-moved-servers.md)
- [A host that had polled fast was listed as silent](hosts/fast-poll-makes-hosts-silent.md)
- [A pool's favourites outlive a shorter directory](hosts/favourites-outlive-a-shorter-directory.md)
- [A first span came from the site that the host had just left](hosts/first-span-comes-from-the-site-just-left.md)
- [Hosts never handed the time to servers that were back at their old addresses](hosts/hosts-never-follow-a-move-back.md)
- [An idle remote handle believed one server of a site that had grown](hosts/idle-remote-trusts-withdrawn-site.md)
- [Under a long poll, a host widened seconds after its own jump](hosts/probation-under-a-long-poll.md)
- [A quick return to the originals dropped a change, and lost the hosts](hosts/quick-way-back-strands-hosts.md)
- [Remote reads never left a site without frames](hosts/remote-reads-stay-with-frameless-site.md)
- [Remote reads in a slow site's scope timed out with no fault](hosts/remote-site-read-times-out.md)
- [A host ignored removed servers that it knew as contacts](hosts/removed-contact-leads-host-nowhere.md)
- [A host judged a returning site by its first answer](hosts/returning-site-is-judged-by-its-first-answer.md)
- [The transmit stamp of a flooded copy gave wrong spans](hosts/stamp-of-a-flooded-copy.md)

## installation

- [`cluster up` never got ready with more sites than servers](installation/cluster-up-site-without-server.md)
- [A data folder on NFS stopped an upgraded server](installation/data-folder-on-nfs-stops-server.md)
- [`--` hid the real fault in a command line](installation/double-dash-hides-the-fault.md)
- [`found` was taken twice through a symbolic link](installation/found-through-symlink.md)
- [The holder of ports swallowed requests](installation/holder-swallows-requests.md)
- [A server whose reload hung ignored SIGTERM](installation/hung-reload.md)
- [A leading zero meant octal](installation/leading-zero-means-octal.md)
- [A local user can take a server's port](installation/local-user-takes-servers-port.md)
- [A server whose name gained an IPv6 address was lost at its restart](installation/name-gains-ipv6-address.md)
- [With a prefix of one's own, no language's package built](installation/own-prefix-builds-no-binding.md)
- [A read-only `admin.toml` turned the guard of `found` off](installation/read-only-admin-toml-founds-again.md)
- [A server on a read-only disk no longer started](installation/read-only-data-folder-stops-server.md)
- [A read-only folder turned the guard of `found` off](installation/read-only-folder-disables-guard.md)
- [`found` was taken again from a read-only folder](installation/read-only-folder-founds-again.md)
- [One operator's `.lock` kept the next out of a shared folder](installation/second-operator-locked-out-of-folder.md)
- [The manual's steps left the daemons' configuration unreadable](installation/strict-umask-stops-daemons.md)
- [A taken side port kept a daemon from starting](installation/taken-side-port-stops-daemons.md)
- [Two users ran servers on one data folder](installation/two-users-share-one-data-folder.md)
- [The unit kept a late VMClock from the agent](installation/unit-keeps-a-late-vmclock-away.md)
- [The units would delete a page or a note in /dev/shm](installation/units-delete-files-in-dev-shm.md)
- [Daemons aborted on valid input](installation/valid-input-outgrows-its-room.md)

## keys

- [A restored folder brought retired keys back](keys/add-on-restored-folder-revives-keys.md)
- [The agent exited 1 on a bad key file](keys/agent-exits-1-on-bad-keys.md)
- [Two `key rotate add` at once split the keys](keys/concurrent-add-splits-keys.md)
- [`init` overwrote another cluster's host keys](keys/init-overwrites-host-keys.md)
- [Remote reads failed while their key file was being copied](keys/key-copy-fails-remote-reads.md)
- [An error printed a whole key](keys/key-in-the-wrong-variable-is-printed.md)
- [A key was still printed in two forms](keys/key-is-printed-in-two-more-forms.md)
- [`key issue` named removed servers as seeds](keys/key-issue-dead-seeds.md)
- [`member add` handed out retired keys](keys/member-add-revives-retired-keys.md)
- [A removed server vouched for a folder with retired keys](keys/removed-server-vouches-for-old-keys.md)
- [A server that was started under a former name had retired keys](keys/restore-under-a-former-name-has-retired-keys.md)
- [After the servers' reboots, `retire` cut off a host of 0.3.0](keys/retire-after-reboot-cuts-old-host-off.md)
- [An empty list passed for a complete one](keys/retire-after-restart-cuts-host-off.md)
- [`key rotate retire` cuts off a machine that seldom reads](keys/retire-cuts-off-rare-remote-reader.md)
- [`retire` cut off a machine that only makes remote reads](keys/retire-cuts-off-remote-readers.md)
- [After the servers' reboots, `retire` cut off a slow host](keys/retire-cuts-off-slow-host.md)
- [`key rotate retire` was refused just after a reload](keys/retire-refused-after-reload.md)
- [A rotation of keys asked only a stray](keys/rotation-asks-only-a-stray.md)
- [A rotation cut off a cloned host](keys/rotation-cuts-off-cloned-host.md)
- [`key rotate` found no server after the first ones were replaced](keys/rotation-loses-replaced-servers.md)
- [A rotation told the operator to give a removed server the new keys](keys/rotation-rekeys-removed-server.md)
- [Two `init` at once mixed two clusters](keys/two-inits-split-the-keys.md)
- [Sound values were refused with a false cause](keys/values-as-people-pass-them.md)
- [`status --watch` went blind after a rotation of keys](keys/watch-goes-blind-after-retire.md)

## kubernetes

- [A broken search domain keeps an uninstalled server running](kubernetes/broken-search-domain-keeps-uninstalled-server.md)
- [The chart's rotation of keys stopped without its first server](kubernetes/charts-rotation-stops-without-first-server.md)
- [The namespace of a cluster without a majority could not be deleted](kubernetes/helm-broken-namespace-never-goes.md)
- [The chart's chronyd never restarted after a kill](kubernetes/helm-chronyd-stale-pid.md)
- [Waiting pods gave up together](kubernetes/helm-disk-blip-stops-waiting-servers-together.md)
- [An outage of DNS let a waiting server stop](kubernetes/helm-dns-outage-stops-waiting-server.md)
- [The chart's hook failed at once on the last release's image](kubernetes/helm-hook-fails-on-the-last-image.md)
- [A server whose disk hung never ended](kubernetes/helm-hung-server-never-stops.md)
- [Keys couldn't be rotated by the chart's manual](kubernetes/helm-key-rotation-cannot-go-on.md)
- [A long node name stopped the chart's agent](kubernetes/helm-long-node-name-stops-agent.md)
- [Deleting the chart's namespace took a week](kubernetes/helm-namespace-deletion-hangs.md)
- [A change of pageFolder stranded readers](kubernetes/helm-page-folder-strands-readers.md)
- [A quick reinstall left the old servers waiting for ever](kubernetes/helm-quick-reinstall-never-ends.md)
- [A reinstall lost the page's claim](kubernetes/helm-reinstall-loses-page-claim.md)
- [Removing a lost server let an upgrade take one of the last two](kubernetes/helm-removal-lets-second-server-go.md)
- [A removed server's pod took a member's node](kubernetes/helm-removed-pod-takes-members-node.md)
- [helm rollback founded the cluster again](kubernetes/helm-rollback-founds-again.md)
- [A rollback to a revision of 0.3.0 founded the cluster again](kubernetes/helm-rollback-to-last-release-founds-again.md)
- [An upgrade or a rollback was taken for the namespace's deletion](kubernetes/helm-rollout-taken-for-deletion.md)
- [helm upgrade took a second server down](kubernetes/helm-upgrade-takes-second-server.md)

## ledgers

- [A sound host's first and last events are unlisted](ledgers/a-sound-hosts-first-and-last-events-are-unlisted.md)
- [A list in `after` was taken for one missing id](ledgers/after-list-is-misread.md)
- [A list in `after` with tabs or line breaks was taken for one missing id](ledgers/after-list-with-tabs-is-misread.md)
- [A broken link left half of a transfer in the example's ledger](ledgers/broken-link-halves-a-transfer.md)
- [A clear span in one scope vouched for the others](ledgers/clear-cluster-span-hides-sites-window.md)
- [The manual overstated what spans prove after a commit wait](ledgers/commit-waited-ledger-is-unproved.md)
- [A CSV file cut in its last cell gave false verdicts](ledgers/csv-cut-in-its-last-cell.md)
- [`--doubtful lists/*` was refused with the wrong advice](ledgers/doubtful-takes-only-one-list.md)
- [A command's own failure exited as an answer](ledgers/full-disk-exits-after.md)
- [An id with a space was taken for a list](ledgers/id-with-a-space-is-taken-for-a-list.md)
- [`--join` proved an order from rounded reports](ledgers/join-proves-rounded-reports.md)
- [`order --join` proved a ledger of which one part was never checked](ledgers/join-skips-an-empty-report.md)
- [The list of a deleted region hides its resume](ledgers/list-of-a-deleted-region-hides-its-resume.md)
- [A list without its margin proves a false order](ledgers/list-without-its-margin-proves-a-false-order.md)
- [The manual's own log was refused, or misjudged](ledgers/log-recipe-with-a-limit.md)
- [A mark beside a title dropped its column](ledgers/marked-header-drops-a-column.md)
- [A `#` before a quoted title dropped its column](ledgers/marked-quoted-header-drops-a-column.md)
- [A missing id beside a found one was taken for a list](ledgers/missing-id-beside-found-one-is-a-list.md)
- [Mixed kinds of event slowed `order` tenfold](ledgers/mixed-events-slow-order.md)
- [Valid CSV with a note of two lines was refused](ledgers/note-between-spans-is-refused.md)
- [A quoted note with a number on a line of its own was refused](ledgers/note-with-a-number-is-refused.md)
- [One id with a space hid every list in `after`](ledgers/odd-id-hides-lists.md)
- [`order` hung if it couldn't make its threads](ledgers/order-hangs-at-thread-limit.md)
- [`order` ignored an id's `unique`](ledgers/order-ignores-unique.md)
- [`order --json` printed many lines](ledgers/order-json-has-many-lines.md)
- [A padded `NULL` was taken for an id](ledgers/padded-null-is-an-id.md)
- [`--pair` said that a listed event was outside its list](ledgers/pair-calls-a-listed-event-outside-its-list.md)
- [`order --pair` still judged a cut stamp](ledgers/pair-judges-cut-stamp.md)
- [`--pair` refused a stamp in a site's scope beside the site's span](ledgers/pair-refuses-stamp-in-sites-scope.md)
- [An empty value counted as an option that was left out](ledgers/pair-with-empty-id-exits-before.md)
- [`--pairs` answered a question that was cut short](ledgers/pairs-answers-a-cut-question.md)
- [A ledger with an unlisted event was proved](ledgers/references-trust-a-list-with-a-gap.md)
- [A file that was written anew during the check was proved](ledgers/replaced-ledger-is-proved.md)
- [`order --stamp-field` related the stamps of two sites](ledgers/stamp-field-relates-two-sites.md)
- [The zeros of a failed read were taken for a time](ledgers/stamp-field-takes-zeros-for-a-time.md)
- [Stray quotes beside a line break hid an event](ledgers/stray-quotes-beside-line-break-hide-event.md)
- [Unnamed stamps get a gap across a resume](ledgers/unnamed-stamps-get-a-gap-across-a-resume.md)
- [A wide site span hid a contradiction](ledgers/wide-site-hides-contradiction.md)
- [A window hid a repeated `seq` or id](ledgers/window-hides-repeated-seq.md)

## liars

- [A server in dispute waited for a peer that had already answered](liars/dispute-waits-for-a-peer-that-has-answered.md)
- [A remote handle believed one server after its cut had healed](liars/healed-remote-handle-believes-one-server.md)
- [Servers believe one liar on a change that was never saved](liars/lost-change-leaves-servers-unmasked.md)
- [Hosts kept a roster that the cluster never saved](liars/lost-change-stays-with-hosts.md)
- [An old dispute outvoted sound servers](liars/old-dispute-outvotes-sound-servers.md)
- [Overlapping reads bury a late reply](liars/overlapping-reads-bury-a-late-reply.md)
- [Short timeouts add up to a silence](liars/short-timeouts-add-up-to-a-silence.md)
- [A second server that was 10 ms late made a remote read wait for far sites](liars/slow-second-server-makes-a-remote-read-wait.md)
- [A sound server was blamed for a peer's clock](liars/sound-server-blamed-for-peers-clock.md)
- [A new reader took one stale server's word on the roster](liars/stale-seed-is-believed-alone.md)
- [A steerer whose counter jumped by 19 years made no frames](liars/steerers-far-counter-stops-frames.md)
- [A thawed server vouched for its being believed alone](liars/thawed-seed-is-believed-alone.md)
- [Remote reads in an unmasked site waited for far sites](liars/unmasked-remote-reads-wait-for-far-sites.md)

## library

- [Cancelling a thread in a remote read ended the process](library/cancelled-thread-aborts-process.md)
- [A forked child inherited a remote handle's tries](library/child-inherits-a-remote-handles-tries.md)
- [A forked child's queue closed the child's own file](library/childs-queue-closes-its-file.md)
- [A class loader that closed failed another's load of the jar](library/closing-class-loader-fails-anothers-load.md)
- [C++ errors from another shared library weren't recognised](library/cpp-error-code-across-libraries.md)
- [A C++ timeout of `seconds::max()` ran out at once](library/cpp-longest-timeout-runs-out-at-once.md)
- [A cut page ends a reader that blocks SIGBUS](library/cut-page-ends-masked-reader.md)
- [A page that was cut short gave a span in 1970, or ended the reader](library/cut-page-gives-wrong-span.md)
- [A deleted page fails `read_all` and `scope_name` for a moment](library/deleted-page-fails-read-all-and-scope-name.md)
- [A deleted page failed the reads of other threads](library/deleted-page-fails-reads-of-other-threads.md)
- [A watchdog stayed on a deleted page, and missed doubtful windows](library/doubtful-misses-a-new-page.md)
- [A fake clock called a scope that it lacks `NOT_SYNCED`](library/fake-clock-calls-a-lacking-scope-not-synced.md)
- [Under gVisor a read never returned](library/fine-coarse-clock-hangs-reads.md)
- [A thread's first id ended a process that had no memory](library/first-id-aborts-without-memory.md)
- [A first remote read outwaits its timeout](library/first-remote-read-outwaits-its-timeout.md)
- [Go's Close kept the pages mapped](library/go-close-kept-the-pages-mapped.md)
- [gold could not link the carried library](library/gold-cannot-link-carried-library.md)
- [Under gVisor, NTP put reads out of order](library/gvisor-counter-follows-slews.md)
- [A thread that was held up erased its handle's memory of a step](library/held-up-thread-erases-readers-memory.md)
- [An idle handle counted a covered step twice](library/idle-handle-counts-covered-step-again.md)
- [A thread's ids fell between two copies of the library](library/ids-fall-between-wheel-and-c-library.md)
- [A thread kept its last id in eight clusters, not nine](library/ids-in-nine-clusters.md)
- [Java's close hung after a stack overflow in a read](library/java-close-after-stack-overflow.md)
- [An endless Java wait stopped all virtual threads' timers](library/java-endless-wait-stops-virtual-timers.md)
- [The jar could be loaded only six times in one JVM](library/java-redeploys-run-out-of-static-tls.md)
- [Virtual threads used up Java's direct memory](library/java-virtual-threads-direct-memory.md)
- [Java's writer stayed locked after a stack overflow](library/java-writer-hangs-after-stack-overflow.md)
- [A lost region stops the other shard's local commits](library/lost-region-locks-local-accounts.md)
- [A merger under `timeout` lost acknowledged events](library/merger-under-timeout-loses-events.md)
- [A merger whose reader had stalled ignored every signal](library/merger-with-stalled-reader-ignores-sigterm.md)
- [A jump of the merger's clocks shut out sound writers](library/mergers-jump-shuts-out-sound-writers.md)
- [Open remote handles stuck, and new ones timed out beside working servers](library/open-remote-handles-stick.md)
- [Any local user could make a restarted agent blank its page](library/page-read-lock.md)
- [A library that patchelf had changed crashed the next copy](library/patchelf-crashes-next-copy-of-library.md)
- [A paused shard kept the other's accounts locked](library/paused-shard-locks-local-accounts.md)
- [pip packed the old library after a change under `src/`](library/pip-from-a-checkout-keeps-the-old-library.md)
- [A container read on after an announced migration](library/pod-reads-on-after-a-migration.md)
- [A pool's thread kept every class loader](library/pooled-thread-keeps-every-class-loader.md)
- [Closing a Python clock could miss a wait](library/python-close-misses-a-wait.md)
- [Ctrl-C didn't end Python's remote read](library/python-remote-read-ignores-ctrl-c.md)
- [Python's remote read never ended on a slow path](library/python-remote-read-never-ends-far-away.md)
- [A signal during Python's `begin` stopped the watermark for good](library/python-signal-in-begin-stops-watermark.md)
- [A Python wait never timed out while `time.monotonic` was frozen](library/python-timeout-never-ends-in-frozen-time.md)
- [A second Python interpreter broke the first](library/python-two-interpreters.md)
- [A queue with 30 waits was full](library/queue-full-of-cancelled-waits.md)
- [Rare remote reads never end their canvass](library/rare-remote-reads-never-end-their-canvass.md)
- [Writers whose clocks refused stopped the stream for all](library/refused-writers-stop-the-stream.md)
- [After an agent's restart, its region had an empty name](library/region-name-empty-after-restart.md)
- [An outage or a shutdown ended a Go program, and stalled a Java one](library/remote-calls-end-go-and-stall-java.md)
- [A remote id fell below its thread's last](library/remote-id-falls-below-the-threads-last.md)
- [Remote reads timed out for good once the seeds had been replaced](library/remote-read-stuck-on-dead-seeds.md)
- [Remote reads in a site's scope timed out while another site stood in](library/remote-site-read-hangs-while-away.md)
- [A Rust `staticlib` lacked the carried library](library/rust-staticlib-lacks-the-library.md)
- [A waker's panic hung all later Rust waits](library/rust-waker-panic-hangs-later-waits.md)
- [A second class loader can't use the jar beside a `noexec` temporary folder](library/second-class-loader-fails-on-read-only-tmp.md)
- [The example's shard exited when clients piled up](library/shard-exits-when-clients-pile-up.md)
- [The example's shard said `committed` before the stamp was past](library/shard-says-committed-before-the-stamp-is-past.md)
- [Short reads cost patient ones the other site](library/short-reads-cost-patient-ones-the-other-site.md)
- [A small jump made a handle forget what its clocks had done](library/small-jump-erases-readers-memory.md)
- [A statically linked Go program aborted before `main`](library/static-go-program-aborts-at-start.md)
- [A step back made a handle cover an earlier step twice](library/step-back-counts-covered-step-again.md)
- [A handle forgot a step that came within a read](library/step-within-a-read-is-forgotten.md)
- [Stopping the example's merger dropped acknowledged events](library/stopped-merger-drops-acknowledged-events.md)
- [The stream example held only while all its parts behaved](library/stream-example-trusts-its-peers.md)
- [Reads that timed out kept a shared remote handle from settling](library/timed-out-reads-starve-shared-handle.md)
- [True tokens were called future or foreign](library/true-tokens-are-called-future.md)
- [Taking up a VMClock took all reads from containers](library/vmclock-strands-pods.md)
- [Go's wait thread took a whole core after an error](library/wait-thread-spins-after-error.md)
- [A wheel that Python 3.12 built aborted older Pythons](library/wheel-from-python-3-12-aborts-older-ones.md)

## load

- [Hosts asked too soon in a flood that followed a busy spell](load/flood-after-a-busy-spell.md)
- [A flood that named the cluster crowded out commands](load/flood-crowds-out-commands.md)
- [Hosts took a flood for a crash](load/flood-onset.md)
- [A flood of about twenty times capacity passes 5 ms](load/flood-past-five-ms.md)
- [The fuzzer of the hosts' table got no answer to a request](load/fuzzer-expects-an-answer-to-every-request.md)
- [Hosts kept to dead servers when half of a busy site died](load/half-of-a-busy-site-dies.md)
- [Hosts paid back a fault's requests, and stayed wide for 9 s](load/hosts-pay-back-a-faults-requests.md)
- [With a long poll, servers had no pace to ask for](load/hurried-hosts-of-a-long-poll.md)
- [What waited for one peer stopped datagrams to all](load/one-peer-fills-a-socket.md)
- [Replies that filled a slow link's queue crowded out heartbeats](load/replies-crowd-out-heartbeats.md)
- [A second fall of the capacity was excused for good](load/second-collapse-is-excused.md)
- [Servers forgot their capacity, and slowed hosts for a late network](load/servers-forget-their-capacity.md)
- [The steerer of 96 servers was deposed by its own traffic](load/steerer-is-deposed-by-its-own-traffic.md)
- [A crowd's mark fell to nothing, and stayed there](load/the-mark-fell-to-nothing.md)

## membership

- [A pause of a third server let a waiting one stop](membership/blip-stops-waiting-server.md)
- [A removal left the majority to a failing disk](membership/change-needs-failing-disk.md)
- [A change of members let two servers stop](membership/change-of-members-lets-two-servers-stop.md)
- [A change began on a majority that had just died](membership/change-without-running-majority.md)
- [Commands kept asking a server that was cut off](membership/commands-stick-to-cut-off-server.md)
- [Beside a harmless cut, two servers were let go together](membership/cut-lets-two-servers-stop.md)
- [A damaged `admin.toml.latest` stopped all notes](membership/damaged-latest-stops-all-notes.md)
- [A deposed steerer made a command carry its change out twice](membership/deposed-steerer-makes-a-change-happen-twice.md)
- [The first changes of a cluster failed if asked for together](membership/first-changes-together-fail.md)
- [First servers that were rebuilt at new addresses made a second cluster](membership/first-servers-rebuilt-elsewhere.md)
- [A full note folder stopped the servers](membership/full-note-folder-large-roster.md)
- [A candidate whose disk hung blocked every election](membership/hung-candidate-blocks-the-election.md)
- [`status` prescribed a `recover` that no server could take](membership/init-files-after-replacing-all.md)
- [A joiner was answered at the address of a removed server of its name](membership/joiner-is-answered-at-its-namesakes-address.md)
- [An acknowledged change lost to older disks](membership/last-change-loses-to-older-disks.md)
- [A lost fetch held frames up](membership/lost-fetch-holds-up-frames.md)
- [Twenty changes at once never ended](membership/many-admins-livelock.md)
- [Rebuilding the first servers founded a second cluster](membership/member-add-hands-out-founding-record.md)
- [`member add` overwrote an edited `server.toml`](membership/member-add-overwrites-edited-config.md)
- [A server's move failed a steerer's first change](membership/move-fails-first-change.md)
- [After the runbook's replacement of a server, no change could be made](membership/namesake-rewrites-the-roster-for-ever.md)
- [A new server votes under the name of a removed one that still runs](membership/namesake-votes-beside-a-removed-server.md)
- [`member wait-to-stop` let one of the only two sources of time go](membership/one-of-two-sources-stops.md)
- [Removals at once failed if one was of the steerer](membership/parallel-removals-fail-with-steerer.md)
- [A stray with many branches won](membership/register-names-three-branches.md)
- [A restore dropped a known change in silence](membership/restore-drops-a-known-change-in-silence.md)
- [One `member remove` took effect twice](membership/retry-undoes-later-change.md)
- [Reused addresses locked the roster](membership/reused-addresses-lock-roster.md)
- [A second operator could not keep `admin.toml.seen`](membership/second-operator-cannot-keep-seen.md)
- [The simulator's disks from `init` had the wrong version](membership/seed-64020978.md)
- [`admin.toml.seen` never follows a move of all servers](membership/seen-file-never-follows-a-move-of-all.md)
- [A short `takeover_ms` could not be taken back](membership/short-takeover-cannot-be-undone.md)
- [A server with a failing disk stopped, though it was the only link](membership/sick-server-stops-though-only-link.md)
- [Skewed wall clocks let two servers stop at once](membership/skewed-wall-clocks-stop-two-servers.md)
- [A slow look put a removed server back among the latest members](membership/slow-look-undoes-note.md)
- [`member wait-to-stop` could miss its turns](membership/slow-looks-miss-the-turn.md)
- [In a split a second server was let go, and no alert fired](membership/split-lets-a-second-server-stop.md)
- [A stall let a server stop out of turn](membership/stall-lets-two-servers-stop.md)
- [`steer transfer` to a steerer that had just died exited 0](membership/transfer-names-a-dead-steerer.md)
- [`steer transfer` needed a majority in reach of the command](membership/transfer-needs-majority-in-reach.md)
- [`steer transfer` needed the steerer in reach, if a majority was](membership/transfer-needs-steerer-in-reach.md)
- [An unsaved change hid the loss of an acknowledged one](membership/unsaved-change-hides-a-lost-one.md)
- [`member wait-to-stop` approved a stop that left a site with no time](membership/wait-to-stop-lets-a-site-lose-its-time.md)
- [`member wait-to-stop` found no cluster once its seeds were replaced](membership/wait-to-stop-misses-replaced-seeds.md)
- [`wait-to-stop` let any unknown name stop](membership/wait-to-stop-passes-unknown-name.md)

## monitoring

- [An alarm before the first scrape was silent](monitoring/alarm-before-first-scrape-is-silent.md)
- [An alarm after a reboot raised no alert](monitoring/alert-misses-a-reboot.md)
- [`status --check` passed a host that was too wide in its site](monitoring/check-passes-host-wide-in-its-site.md)
- [`status --check` passed beside a wide host](monitoring/check-passes-wide-host.md)
- [A cut link silenced the alerts on a site's hosts](monitoring/cut-link-silences-a-sites-host-alerts.md)
- [One restart dropped dead hosts from the list](monitoring/dead-host-lost-with-one-server.md)
- [The exporter ended when its log was full](monitoring/exporter-ends-when-its-log-is-full.md)
- [No change was confirmed from 500 ms away](monitoring/far-operator-confirms-nothing.md)
- [Commands took a far site for silent](monitoring/far-site-counts-as-silent.md)
- [A far `status` called a healthy site lost](monitoring/far-status-calls-site-lost.md)
- [Two followers that were cut apart looked healthy](monitoring/followers-cut-apart-look-healthy.md)
- [`hosts --forget` exits 0 though a silent server keeps the host](monitoring/forget-misses-cut-off-server.md)
- [A goodbye erases a doubtful host](monitoring/goodbye-erases-a-doubtful-host.md)
- [A host that is cut from one server looks healthy](monitoring/host-cut-from-server-looks-healthy.md)
- [Dead hosts raised no alert at Prometheus's defaults](monitoring/hosts-alert-never-fires-at-default-scrape.md)
- [A server with a hung disk looked healthy](monitoring/hung-disk-looks-healthy.md)
- [The last site was lost in silence](monitoring/last-site-is-lost-in-silence.md)
- [Long frames raised SpanclockSiteLost](monitoring/long-frames-raise-site-lost.md)
- [An outage's width was called distance](monitoring/outage-width-is-called-geography.md)
- [A restart blamed sound oscillators](monitoring/restart-blames-sound-oscillators.md)
- [A server whose file named another site than the roster went unnamed](monitoring/server-in-wrong-site-is-not-named.md)
- [`settings show` gave old settings in silence](monitoring/settings-show-gives-old-settings-in-silence.md)
- [A lost site was not named if it took the majority](monitoring/site-lost-silent-without-steerer.md)
- [`/status.json` left out the hosts](monitoring/status-json-hides-dead-hosts.md)
- [`status` named a command that timed out](monitoring/status-names-a-word-that-times-out.md)
- [Beside one cut, `status` named sound links too](monitoring/status-names-sound-links-as-cut.md)
- [Requests for the status kept out health checks](monitoring/status-requests-keep-out-health-checks.md)
- [`status` showed hosts wide after they had narrowed](monitoring/status-shows-hosts-wide-after-they-narrowed.md)
- [The 32nd site had no hosts](monitoring/thirty-second-site-has-no-hosts.md)
- [Two types shared a name, and a server crashed](monitoring/two-types-share-a-name.md)
- [A server that nobody heard looked healthy](monitoring/unheard-server-looks-healthy.md)
- [`status --watch` brought back a note that `recover` had cleared](monitoring/watch-brings-back-stale-latest.md)
- [`status --watch` overwrote another cluster's note](monitoring/watch-wipes-other-clusters-note.md)
- [`why` listed a scope by a name that `--scope` refuses](monitoring/why-names-a-scope-that-is-refused.md)

## postgres

- [A subscription's commit hung on its question to the publisher](postgres/asking-the-publisher-hangs.md)
- [ATTACH failed beside a default partition](postgres/attach-beside-default-partition-fails.md)
- [The manual's ATTACH changed a snapshot](postgres/attach-changes-snapshot.md)
- [A base backup from before the update had no gap](postgres/backup-from-before-the-update-has-no-gap.md)
- [The update stopped a backup role's dumps](postgres/backup-role-cannot-dump.md)
- [A hand-made trigger dropped committed rows](postgres/before-trigger-drops-rows.md)
- [A brief jump of a host's clocks stopped commits for minutes](postgres/brief-jump-stops-commits-for-minutes.md)
- [COMMIT failed although it had committed](postgres/cancel-reports-failure-after-commit.md)
- [A dump's checksum covered unrelated columns](postgres/checksum-covers-unrelated-columns.md)
- [A refused restore stopped all commits](postgres/clean-restore-stops-commits.md)
- [Stamps were deleted while their rows were attached again](postgres/cleanup-beside-reattach-loses-stamps.md)
- [Reading the clock ended a subscriber's restore before its triggers came](postgres/clock-before-post-data-ends-restore.md)
- [A schema that read the clock didn't restore](postgres/clock-in-schema-breaks-restore.md)
- [The closer kept commits from ending an open gap](postgres/closer-keeps-commits-from-ending-a-gap.md)
- [The closer's writes spoilt a rewind](postgres/closer-spoils-a-rewind.md)
- [A copy of the files answered for times after it](postgres/copied-files-answer-for-lost-commits.md)
- [A copy of a subscriber never gave a snapshot](postgres/copy-of-subscriber-never-reads.md)
- [A copy of a subscriber that no stamp had reached gave an empty past](postgres/copy-of-unfed-subscriber-gives-empty-past.md)
- [A copy under its original's number answered for lost commits](postgres/copy-under-the-old-oid.md)
- [A cursor locked a row after propose](postgres/cursor-locks-row-after-propose.md)
- [Five kinds of DDL changed a finished snapshot](postgres/ddl-slips-past-guards.md)
- [Any role could run code as the superuser](postgres/definer-trigger-gives-rights.md)
- [Deleting stamps failed beside DDL](postgres/deleting-stamps-fails-beside-ddl.md)
- [Deleting a stamp ran an owner's code as the superuser](postgres/deleting-stamps-runs-owners-code.md)
- [DISCARD ALL let a snapshot pass a proposal](postgres/discard-all-drops-the-floor.md)
- [A discard deadlocked with a subscription's worker](postgres/discard-deadlocks-where-snapshots-were-given.md)
- [A discard missed a snapshot from a jump](postgres/discard-misses-snapshot-from-a-jump.md)
- [A crash undid a discard that a snapshot had shown](postgres/discard-undone-by-crash.md)
- [A discard without a clock refused nothing](postgres/discard-without-clock-refuses-nothing.md)
- [An image of the disk answered for lost commits](postgres/disk-image-answers-for-lost-commits.md)
- [A subscription that had lost its tables changed a snapshot](postgres/dormant-subscription-changes-snapshot.md)
- [Dropped databases used up early release](postgres/dropped-databases-keep-slots.md)
- [The note of a dropped extension didn't survive a dump](postgres/dropped-extension-and-dumps.md)
- [A dump lost a promotion's gap](postgres/dump-after-promotion-loses-gap.md)
- [A dump beside an ATTACH lost the rows](postgres/dump-beside-attach-loses-rows.md)
- [A dump beside `COPY FREEZE` restored to an unusable database](postgres/dump-beside-copy-freeze-is-unusable.md)
- [A dump beside a partition's detach gained rows](postgres/dump-beside-detach-gains-rows.md)
- [A dump beside a discard had neither the rows nor the gap](postgres/dump-beside-discard-loses-rows-and-gap.md)
- [A dump beside ADD ATTRIBUTE didn't restore](postgres/dump-beside-new-attribute-loses-rows.md)
- [A dump beside a rename has other rows](postgres/dump-beside-rename-changes-rows.md)
- [A dump hid a gap that a writer had deleted](postgres/dump-hides-a-writers-deleted-gap.md)
- [A former subscriber's dump had no gap](postgres/dump-of-former-subscriber-has-no-gap.md)
- [A dump split a prepared transfer](postgres/dump-splits-prepared-transfer.md)
- [An earlier release's dump answered for later commits](postgres/earlier-releases-dump-answers-for-lost-commits.md)
- [A takeover under an earlier release left no gap](postgres/earlier-releases-takeover-has-no-gap.md)
- [Commits from before a subscription stop it](postgres/early-commits-stop-subscription.md)
- [An empty ledger lost txn, and the dump didn't restore](postgres/empty-ledger-without-txn-breaks-restore.md)
- [A closer that was ended stayed away](postgres/ended-closer-stays-away.md)
- [A restore that has ended takes no publisher's rows](postgres/ended-restore-stops-subscription.md)
- [A restore that brought no stamps lost a promotion's gap](postgres/failed-restore-loses-promotions-gap.md)
- [Finds in the fixes for version 4](postgres/finds-in-the-fixes-for-version-4.md)
- [A subscriber's first copy beside an ATTACH was empty](postgres/first-copy-beside-attach-is-empty.md)
- [A first use of the clock beside a dump lost the promotion's gap](postgres/first-use-beside-dump-loses-gap.md)
- [A subscriber that followed a scope stamped backwards](postgres/followed-scope-stamps-backwards.md)
- [The guard ran an owner's code as the superuser](postgres/guard-runs-owners-code.md)
- [An idle database filled the archive of the WAL](postgres/idle-database-fills-the-archive.md)
- [With good oscillators, a jump still stops commits](postgres/jump-stops-commits-with-good-oscillators.md)
- [lastval() gave the transaction's number](postgres/lastval-gives-txn-number.md)
- [A load beside a subscription escaped the comparison with its dump](postgres/load-beside-a-subscription-is-not-compared.md)
- [Many grants on a database ended the closer](postgres/many-grants-end-the-closer.md)
- [DDL on many tables took gigabytes](postgres/many-partitions-exhaust-memory.md)
- [A trigger's name let TRUNCATE through](postgres/named-trigger-lets-truncate-through.md)
- [Another event trigger's DDL made the guards forget their command](postgres/nested-ddl-hides-the-command.md)
- [Nested domains crashed the server](postgres/nested-domains-crash-server.md)
- [An extension that was created again answered for discarded times](postgres/new-extension-answers-for-discarded-times.md)
- [A new partition failed `read_at` beside a subscription without tables](postgres/new-partition-fails-read-at.md)
- [A ledger in a new schema took an old table's name unnoticed by a dump](postgres/new-schema-hides-taken-name.md)
- [A new standby lacked the lock of a schema's rename](postgres/new-standby-lacks-renames-lock.md)
- [A dump restored into a database from an old template lost its past](postgres/old-template-voids-restored-past.md)
- [A past from versions 1 to 3 was trusted](postgres/old-versions-past-is-trusted.md)
- [An open reader missed an attached partition's rows](postgres/open-reader-misses-attached-rows.md)
- [An open rename of an enum's value changed a snapshot](postgres/open-rename-changes-snapshot.md)
- [Ordinary roles discarded the past, reopened gaps and stopped commits](postgres/ordinary-roles-write-own-tables.md)
- [PostgreSQL's own restart kept the note of the run, and made no gap](postgres/own-restart-keeps-the-note.md)
- [An owner's code changed a snapshot from inside a command](postgres/owners-code-inside-ddl.md)
- [A parallel restore deadlocked](postgres/parallel-restore-deadlocks.md)
- [A parallel restore ran a user's trigger on restored rows](postgres/parallel-restore-fires-row-trigger.md)
- [One ledger's dump left its rows without stamps](postgres/partial-restore-leaves-rows-unstamped.md)
- [A plan that was made beside an ATTACH stayed stale](postgres/plan-made-beside-attach-stays-stale.md)
- [A prepared CREATE TABLE stopped a ledger's writers](postgres/prepared-ddl-stops-ledger-writes.md)
- [A former subscriber's prepared transaction changed a snapshot](postgres/prepared-on-subscriber-changes-snapshot.md)
- [A two-phase rename of a schema deadlocked with a snapshot](postgres/prepared-rename-deadlocks-with-reader.md)
- [A procedure kept 2 kB for each stamped commit](postgres/procedure-commits-leak-memory.md)
- [A promotion before a restore's first use refuses the whole past](postgres/promotion-after-restore-refuses-whole-past.md)
- [A statement went on writing after its proposal](postgres/propose-in-statement-backdates.md)
- [A publisher's `use_scope` changes its subscriber's](postgres/publisher-changes-subscribers-scope.md)
- [A publisher deleted stamps that its subscriber needed](postgres/publishers-cleanup-takes-subscribers-stamps.md)
- [A restored dump answered for times after it](postgres/quiet-dump-answers-for-lost-commits.md)
- [A role with no grants stopped all snapshots](postgres/reader-blocks-all-snapshots.md)
- [Reading the clock stopped a subscriber that was seeded from a dump](postgres/reading-the-clock-stops-seeded-subscriber.md)
- [A recovery after pg_upgrade had no gap](postgres/recovery-after-upgrade-has-no-gap.md)
- [A dropped extension closed a later subscriber's past](postgres/recreated-extension-closes-subscribers-past.md)
- [A refresh counted as taking over](postgres/refresh-counts-as-taking-over.md)
- [A subscriber lost a commit that had failed](postgres/refused-commit-is-lost-on-subscriber.md)
- [A migration that renamed a value and then added a column was refused](postgres/rename-then-new-column-is-refused.md)
- [Reopening a gap beside `use_scope` took an older one](postgres/reopening-beside-use-scope-takes-older-gap.md)
- [Reopening a gap reopened older ones](postgres/reopening-gap-reopens-older-ones.md)
- [Reopening a standby made with `cp` reopened a backup's gap](postgres/reopening-on-cold-standby-takes-a-copys-gap.md)
- [Reopening a promotion reopened a backup's gap too](postgres/reopening-takes-a-copys-gap.md)
- [Reopening a promotion reopened a template's copy too](postgres/reopening-takes-a-templates-gap.md)
- [A restart's gap began at the host's last sync](postgres/restarts-gap-begins-at-the-last-sync.md)
- [Restores that differed passed for whole](postgres/restore-passes-for-whole.md)
- [A restore computed a generated column anew](postgres/restore-recomputes-generated-column.md)
- [A restore that lacked the gaps answered for discarded times](postgres/restore-with-the-stated-right-loses-gaps.md)
- [A restore that stopped before the triggers passed for whole](postgres/restore-without-guards-gives-snapshots.md)
- [A restored database took old numbers from anyone](postgres/restored-database-takes-old-numbers.md)
- [A restored publication lacked the stamps](postgres/restored-publication-lacks-stamps.md)
- [Dropping a partition closed a seeded subscriber's past](postgres/retention-on-seeded-subscriber-closes-its-past.md)
- [A rolled-back change made a new column count as old](postgres/rolled-back-change-ages-new-column.md)
- [Rows of a rolled-back migration crashed the server](postgres/rolled-back-rows-crash-server.md)
- [A rolled-back scope hung the database](postgres/rolled-back-scope-hangs-database.md)
- [A rolled-back `use_scope` stopped a subscriber from following](postgres/rolled-back-scope-stops-following.md)
- [A prepared subscription closed the past, though it was rolled back](postgres/rolled-back-subscription-closes-the-past.md)
- [A takeover that was rolled back changed a snapshot](postgres/rolled-back-takeover-changes-snapshot.md)
- [A row filter and VACUUM FULL stopped change capture](postgres/row-filter-stops-change-capture.md)
- [A running statement added old rows to a table that had just joined](postgres/running-statement-backdates-rows.md)
- [ROLLBACK TO lost an agreed stamp beside a deferred key](postgres/savepoint-with-deferred-key-loses-agreed-stamp.md)
- [Renaming a schema of many ledgers stopped the standbys](postgres/schema-rename-kills-standby.md)
- [Two subscribers get the same numbers](postgres/second-subscriber-shares-first-ones-numbers.md)
- [A seeded subscriber hid rows that its restore had changed](postgres/seeded-subscriber-hides-changed-rows.md)
- [A subscriber that was seeded from a dump stays closed](postgres/seeded-subscriber-stays-closed.md)
- [read_at didn't wait for the synchronous standby](postgres/snapshot-skips-synchronous-standby.md)
- [The manifest refused sound dumps and restores](postgres/sound-restore-loses-its-past.md)
- [A standby's dump beside a schema's rename lacked rows](postgres/standby-dump-beside-schema-swap.md)
- [A dump beside a schema's swap, which was taken back, lacked rows](postgres/standby-dump-beside-swap-and-back.md)
- [A standby's dump beside VACUUM FULL lacked a commit, and its gap](postgres/standby-dump-beside-vacuum-full.md)
- [A standby's read of a large object skipped the wait](postgres/standby-large-object-ends-early.md)
- [A standby that was made during a rename's commit dumped other rows](postgres/standby-made-during-renames-commit.md)
- [A standby stayed shut after early release was turned off](postgres/standby-stays-shut-after-early-release.md)
- [Any role could crash the server](postgres/statement-trigger-crashes-server.md)
- [A role with no grants stopped a ledger's commits](postgres/stranger-locks-ledger.md)
- [A former subscriber gave out its publisher's numbers](postgres/subscriber-reuses-publishers-numbers.md)
- [A subscriber that took over gave snapshots with fewer rows](postgres/subscriber-takes-over-with-fewer-rows.md)
- [A subscriber that had chosen a scope never got in sync](postgres/subscriber-with-a-scope-never-syncs.md)
- [A subscriber's failover kept its past from being reopened](postgres/subscribers-failover-blocks-reopening.md)
- [A subscriber's first use lowered its numbers again](postgres/subscribers-first-use-lowers-its-numbers.md)
- [A subscriber's own commit stopped its subscription](postgres/subscribers-own-commit-stops-subscription.md)
- [Reopening a gap also reopened a former publisher's](postgres/subscribers-reopening-reopens-publishers-gap.md)
- [A subscriber's restart closed its whole past](postgres/subscribers-restart-closes-its-past.md)
- [Subscribing counted as taking over](postgres/subscribing-counts-as-taking-over.md)
- [A dump of one table beside an ATTACH was empty](postgres/table-dump-beside-attach-is-empty.md)
- [Subscribers took over with no gap](postgres/takeover-loses-its-gap.md)
- [A temporary dictionary took a ledger](postgres/temporary-dictionary-drops-ledger.md)
- [Temporary objects took a whole ledger](postgres/temporary-objects-take-ledger.md)
- [A temporary type took a ledger's column](postgres/temporary-type-drops-column.md)
- [A slot with two_phase changed a former subscriber's snapshot](postgres/two-phase-slot-changes-snapshot.md)
- [A publisher that wasn't asked counted as having no gap](postgres/unasked-publisher-counts-as-having-no-gap.md)
- [An unrelated subscription deleted a dump's gap](postgres/unrelated-subscription-takes-dumps-gap.md)
- [An unrelated column named txn stopped all snapshots](postgres/unrelated-txn-column-stops-snapshots.md)
- [An unused publisher had no gap to bring over](postgres/unused-publisher-has-no-gap-to-bring-over.md)
- [The update deadlocked with writers](postgres/update-deadlocks-with-writers.md)
- [The update to version 5 hid the gap of a restore that was never used](postgres/update-hides-an-unused-restores-gap.md)
- [The update ran an owner's code as the superuser](postgres/update-runs-owners-code.md)
- [A subscriber's update never got its locks](postgres/update-starves-on-subscriber.md)
- [The update from version 1 stopped a subscriber whose tables are ledgers](postgres/update-stops-subscriber-with-ledgers.md)
- [The update stopped a subscription with two_phase](postgres/update-stops-two-phase-subscriber.md)
- [The update took a restore for a takeover](postgres/update-takes-a-restore-for-a-takeover.md)
- [A subscriber's update waited out autovacuum](postgres/update-waits-out-autovacuum.md)
- [A pg_upgrade before the update still left no gap](postgres/upgrade-before-update-has-no-gap.md)
- [A subscriber gave snapshots after pg_upgrade](postgres/upgraded-subscriber-gives-snapshots.md)
- [use_scope stopped a subscription with two_phase](postgres/use-scope-stops-two-phase-subscriber.md)
- [A view that reads a snapshot breaks a restore](postgres/view-that-reads-a-snapshot-breaks-restore.md)
- [A locked database stopped the closer, and a visit failed an owner's forced drop](postgres/visits-and-the-databases-lock.md)
- [A writer deleted a gap before the update](postgres/writer-reopens-a-gap-before-the-update.md)

## recover

- [Servers that are cut off keep `--trust-hosts` for good](recover/cut-off-servers-trust-hosts-for-good.md)
- [Servers that had dropped their spans passed for rebooted ones](recover/down-for-beside-servers-that-dropped-their-spans.md)
- [A `--down-for` that the servers' own disks refuted was cut to fit, and used](recover/down-for-reaches-past-the-disks-last-frame.md)
- [`recover --down-for` removed servers and didn't say so](recover/failed-word-hides-removal.md)
- [A server that only votes obeyed a false `recover`](recover/false-recover-at-a-voter.md)
- [`found` ignored hosts that had rebooted](recover/found-ignores-rebooted-hosts.md)
- [A frozen server obeyed a `recover` that had ended](recover/frozen-server-obeys-a-lapsed-recover.md)
- [Searching hosts hid a working majority from `recover`](recover/hasty-recover-between-long-frames.md)
- [A late datagram armed a refused `recover` again](recover/late-request-rearms-refused-recover.md)
- [A lossy link still wasted `recover --down-for`](recover/lossy-link-wastes-down-for.md)
- [One lost reply wasted `recover --down-for` for a whole site](recover/lost-reply-wastes-down-for.md)
- [A neighbour at one address erases a heard host](recover/neighbour-at-one-address-erases-a-heard-host.md)
- [Old disks don't know of a slow host](recover/old-disks-forget-slow-host.md)
- [A paused server obeys a `recover` that ended long ago](recover/paused-server-obeys-a-lapsed-recover.md)
- [A plain `recover` can't take back its own clock](recover/plain-recover-keeps-a-mended-clock.md)
- [A `recover` amid a change of members gave up servers that it had not named](recover/recover-amid-a-change-gives-up-unnamed-servers.md)
- [`recover` took a stall for the end of a search](recover/recover-beside-a-stalled-host.md)
- [`recover` evicted a server that nobody had called down](recover/recover-evicts-unnamed-server.md)
- [`recover` forgot a host that it had just heard](recover/recover-forgets-a-host-that-it-has-just-heard.md)
- [`--no-host-survived` was taken between the polls of a slow host](recover/recover-forgets-slow-host.md)
- [`recover` missed a majority that made frames slowly](recover/recover-ignores-slow-frames.md)
- [A removed server evicted the cluster at its next takeover](recover/recover-on-removed-server-later-ousts.md)
- [`recover` on a removed server evicted the cluster](recover/recover-on-removed-server-ousts-cluster.md)
- [`recover` overlooked the hosts of a lost site](recover/recover-overlooks-hosts-of-lost-site.md)
- [`--no-host-survived` overlooked hosts that read in their site's scope](recover/recover-overlooks-site-scope.md)
- [`recover --no-host-survived` overlooked a host that polls rarely](recover/recover-overlooks-slow-host.md)
- [`recover` said that a lone survivor gave time](recover/recover-says-a-lone-survivor-gives-time.md)
- [`recover` listened for ever while servers covered a jump back](recover/recover-while-servers-cover-a-jump-back.md)
- [`recover` hung beside a survivor that missed a change](recover/recover-with-half-hangs.md)
- [A survivor that missed a change never learned of it](recover/recover-with-half-loses-change.md)
- [`recover` never ended with a long `takeover_ms`](recover/recover-with-long-takeover.md)
- [A refused `recover` took effect later](recover/refused-recover-takes-effect.md)
- [A `recover` that was refused had removed half of the servers](recover/refused-word-evicts-half.md)
- [One agent that kept restarting held up `recover` for good](recover/restarting-agent-stalls-recover.md)
- [A running `recover` repeats its word in the next outage](recover/running-recover-vouches-for-the-next-outage.md)
- [Servers stopped waiting for a host's search when its pace ended](recover/search-outlasts-the-watch-as-a-pace-ends.md)
- [A survivor without seats blocked an election](recover/seatless-survivor-blocks-election.md)
- [Spans widened for good after `recover`](recover/spans-widen-for-good-after-recover.md)
- [A server's own stalls passed for the silence of others, or for a disagreement of hosts](recover/stalls-mix-two-timelines.md)
- [`status` named `--down-for` where it did nothing](recover/status-names-a-useless-word.md)
- [`status` named commands that could not help](recover/status-names-down-for-after-a-power-cut.md)
- [A true `recover --down-for` began an era while a host read the last](recover/true-down-for-begins-an-era-early.md)
- [A true `--down-for` narrowed nothing after a short restart](recover/true-down-for-narrows-nothing.md)
- [`recover --trust-hosts` said that two sound hosts disagree](recover/trust-hosts-calls-sound-hosts-apart.md)
- [`--trust-hosts` took the time of hosts that were off](recover/trust-hosts-counts-hosts-that-are-off.md)
- [`--trust-hosts` took two hosts that were 300 ms apart](recover/trust-hosts-takes-two-that-disagree.md)
- [`recover` with a word waited for a whole campaign](recover/word-outlasts-recovers-timeout.md)
- [`recover --down-for` told of a width that it had just ended](recover/word-reports-width-it-has-ended.md)
- [A word stayed armed after its command had ended](recover/word-stays-armed-after-its-command.md)

## replays

- [Replayed requests hid a dead host](replays/dead-host-replayed.md)
- [Late heartbeats began an era beside hosts that could read](replays/late-heartbeat-shortens-era-wait.md)
- [A replay made an old change again on restored disks](replays/old-change-replayed-on-init-disks.md)
- [A quickly restarted agent became a `duplicate`](replays/quick-restart-duplicate.md)
- [A replay raised a feature level that had been refused](replays/refused-level-replayed.md)
- [A replay carried out a refused `recover`](replays/refused-recover-replayed.md)
- [A relay with a port for each datagram stopped commands](replays/relay-with-a-port-per-datagram-stops-commands.md)
- [One late request made a host a `duplicate`](replays/replayed-card.md)
- [A replayed `--forget` hid a dead host](replays/replayed-forget.md)
- [A replayed query got a larger reply at a forged address](replays/replayed-query-gets-a-larger-reply.md)

## scopes

- [A gap made scopes forget an operator's word](scopes/a-gap-forgot-an-operators-word.md)
- [An operator's word cut a scope's leases short](scopes/a-word-cut-leases-short.md)
- [`recover` gave up the step to level 4](scopes/all-disks-go-back-past-level-4.md)
- [Another site's lost change took a host's region away](scopes/another-sites-lost-change-takes-the-region.md)
- [A bad link widens a scope that has its own steerer](scopes/bad-links-widen-an-own-scope.md)
- [A birth hid a step of 100 s](scopes/birth-after-a-carry-hides-a-step.md)
- [A birth's tie is in the wrong era](scopes/birth-tie-in-the-wrong-era.md)
- [A claim on the cluster's scope would spoil a voter's disk](scopes/claim-on-the-clusters-scope.md)
- [A closed time came back after a fresh birth](scopes/closed-time-returns.md)
- [A congested link to other sites cost a site its own scope](scopes/congested-wan-costs-a-site-its-scope.md)
- [A true `--down-for` revives a scope's ended era](scopes/credit-revives-an-ended-era.md)
- [One anchor's lost route cost a site of two its own scope](scopes/cut-off-anchor-costs-a-site-its-scope.md)
- [Deleted names made scopes wait for a minute or more](scopes/deleted-names-lengthen-the-wait.md)
- [An empty or missing disk passed for a floor of zero](scopes/empty-disk-passes-for-a-floor.md)
- [No word could narrow a site with an even number of servers](scopes/even-site-takes-no-word.md)
- [A far site never resumed after a power cut](scopes/far-site-never-resumes.md)
- [A site that comes or goes widens other sites' own scopes](scopes/far-site-widens-other-sites-scopes.md)
- [Hosts took up to 38 s to join a new region](scopes/host-site-slow-to-join-region.md)
- [Hosts and remote reads stayed with sites that lacked their region](scopes/hosts-stay-with-sites-that-lack-their-region.md)
- [The simulator's judge misread three lawful runs](scopes/judge-misreads-lapsed-leases.md)
- [An agent that woke after a lapse widened the span](scopes/late-agent-widens-a-lapsed-span.md)
- [A later vote narrowed a contested lease](scopes/later-vote-narrows-a-contested-lease.md)
- [A brisk scope's new era began below its last](scopes/lead-of-a-brisk-scope.md)
- [A cluster at feature level 4 could be raised to level 5](scopes/level-4-raised-to-base-pins.md)
- [Long holds beside a low refusal limit left sites with no time](scopes/long-holds-leave-scopes-no-time.md)
- [A scope's name was freed while nothing bounded its stamps](scopes/name-is-freed-while-nothing-bounds-it.md)
- [A new era of the cluster cost hosts their leased spans](scopes/new-era-drops-a-live-lease.md)
- [A new scope's steerer could not build on its first pins](scopes/new-scope-misses-its-first-pins.md)
- [A site that had never run asked for a time](scopes/new-site-asks-for-a-time.md)
- [News of an era cost a steered site its time](scopes/news-of-an-era-ends-a-steered-site.md)
- [One late or diskless voter kept a site waiting](scopes/one-voter-restarts-the-wait.md)
- [One wide span cost a site its next era](scopes/one-wide-span-raises-a-floor.md)
- [A permit spares too little for a pin's hold](scopes/permit-spares-too-little-for-a-hold.md)
- [Hosts that a server could refute gave it a lease](scopes/refuted-hosts-hand-back-a-lease.md)
- [Hosts never found their region among more than eight sites](scopes/region-beyond-eight-sites-never-found.md)
- [A region that comes back starts wide](scopes/region-that-comes-back-starts-wide.md)
- [Removing a dead server ended a cut-off site's scope for its hosts](scopes/removing-a-dead-server-ends-a-cut-off-site.md)
- [A restart beside a cut leaves a scope wide](scopes/restart-beside-a-cut-leaves-a-scope-wide.md)
- [A restarted agent shunned its own cut-off site](scopes/restarted-agent-shuns-its-cut-off-site.md)
- [A restored cluster gave a region two steerers](scopes/restored-cluster-chooses-another-outsider.md)
- [A restored site began its era below the cluster's date](scopes/restored-site-begins-below-the-clusters-date.md)
- [At level 4, a scope began anew without allowing for its past](scopes/scopes-that-lose-their-past.md)
- [A past lie kept a sound anchor from its pins](scopes/seed-64017589.md)
- [One quick exchange made a site seem to lag](scopes/seed-64022164.md)
- [A server reboots while the site that links it is away](scopes/seed-64079351.md)
- [Spans narrow slowly after a site that links two others returns](scopes/seed-64086677.md)
- [A past lie left an anchor unpinned for good](scopes/seed-66006577.md)
- [A host with a long poll was slow to find its site again](scopes/seed-71000782.md)
- [A host held back its first span in a narrower scope for too long](scopes/seed-71010588.md)
- [A run of lost packets with a long poll](scopes/seed-71016598.md)
- [After a lag, each lost reply stopped frames for a second](scopes/seed-71021497.md)
- [A slow liar in a site of two leaves spans wide for seconds](scopes/seed-91003277.md)
- [Open: what 2,000 fresh seeds showed with leases](scopes/seeds-from-63000001.md)
- [Every scope waited out one site's slow wall clocks](scopes/setback-by-the-anchors-lead.md)
- [At feature level 4, a site's era ignored its hosts' stored frames](scopes/site-era-ignores-the-hosts-frames.md)
- [A site that reboots in a cut refuses reads in its own scope](scopes/site-that-reboots-in-a-cut-refuses.md)
- [A slow peer leaves its site's scope unpinned](scopes/slow-peer-unpins-site-scope.md)
- [An unsaved change of regions cost hosts their region](scopes/unsaved-change-costs-hosts-their-region.md)
- [`--trust-wall-clocks` skips the floor of a scope that went on alone](scopes/wall-clocks-word-skips-a-floor.md)
- [A step of the wall clock ended a lease](scopes/wall-step-ends-a-lease.md)
- [An operator's word overruled a site's own disks](scopes/word-overrules-a-sites-disks.md)

## steering

- [A host behind a cut link widens](steering/cut-link-widens-hosts-behind-it.md)
- [A cut link between two anchors passed for a growing distance](steering/cut-links-pass-for-distance.md)
- [A far site's loss widened a narrow one](steering/far-sites-loss-widens-a-narrow-site.md)
- [A sound site pays for the only link](steering/judge-binds-one-end-of-the-only-link.md)
- [Time closes on UTC at less than 50 ppm](steering/lean-slowed-by-jitter.md)
- [The lean took harrowgate past its limit](steering/lean-widens-harrowgate.md)
- [A frame was skipped at a long `frame_ms`](steering/long-frame-skipped.md)
- [Long frames were skipped after a crash](steering/long-frames-skipped-after-crash.md)
- [Long frames made hosts ignore their poll](steering/long-frames-void-the-poll.md)
- [A lost report moved the sites' places, and every scope widened](steering/lost-report-moves-the-sites.md)
- [A site that was lost in a congestion left the others wide for good](steering/lost-site-freezes-passing-width.md)
- [Anchors that missed a long frame waited for the next](steering/missed-anchors-wait-for-long-frames.md)
- [A missing link stayed a route's usual trip](steering/missing-link-stays-the-usual-trip.md)
- [One cut link widened a site, if there was a second](steering/one-cut-link-widens-a-site-beside-another.md)
- [Starting an agent dropped a span that readers covered](steering/restart-drops-covered-span.md)
- [One anchor that had jumped back stopped the frames for good](steering/seed-131010595.md)
- [A host refused four reads at a small `refuse_ms`](steering/seed-132005542.md)
- [The simulator called a calm stretch wide that was not](steering/seed-64005931.md)
- [Runs of lost packets in a short calm stretch](steering/seed-66003070.md)
- [A lag left 35 hosts paced to one round in 1.5 s](steering/seed-71001839.md)
- [A server that covers a jump stays wide beside one peer and two hosts](steering/seed-71017338.md)
- [Seven seeds of the swarm](steering/seeds-from-142000001.md)
- [Hosts stayed with cut-off servers between long frames](steering/site-cut-off-between-long-frames.md)
- [With slow frames, a server in doubt found no witness](steering/slow-frames-leave-no-witness.md)
- [A slow server turned sound, and the other site paid](steering/slow-server-turns-sound-and-widens-the-others.md)
- [A site that split in two had no anchor to fit the others around](steering/split-site-has-no-leading-anchor.md)
- [Takeovers added up while a site was away](steering/takeovers-add-up-while-a-site-is-away.md)
- [An anchor that is never pinned asks its hosts for good](steering/unpinned-anchor-asks-hosts-for-good.md)
- [Two waits grew with `frame_ms`](steering/waits-that-grew-with-the-frame.md)

## steps

- [A late line takes the wall clock back](steps/a-late-line-takes-the-wall-clock-back.md)
- [A covered freeze starts a late probation](steps/covered-freeze-starts-a-late-probation.md)
- [A freeze and a lag widen a host at once](steps/freeze-and-lag-widen-a-host-at-once.md)
- [Frozen servers resume below later reads](steps/frozen-servers-resume-below-later-reads.md)
- [An idle handle covers a step twice](steps/idle-handle-covers-a-step-twice.md)
- [A late count hid two steps](steps/late-count-hides-two-steps.md)
- [A late request clears a freeze](steps/late-request-clears-a-freeze.md)
- [A late window makes a half-width leap](steps/late-window-widens-a-covered-span.md)
- [Steps of the wall clocks, 200 ms apart, end the era in one site](steps/makestep-one-machine-at-a-time.md)
- [A quick step back hides a freeze from a running agent](steps/quick-step-back-hides-a-freeze.md)
- [Remote readers count as no hosts](steps/remote-readers-count-as-no-hosts.md)
- [Restarted servers believe that there are no hosts](steps/restart-forgets-the-hosts.md)
- [Stepping the only server ends the era](steps/safe-stepping-ends-era-of-one-server.md)
- [A short suspend goes unnoticed](steps/short-suspend-goes-unnoticed.md)
- [Slews that cancel out misplace a packet's stamp](steps/slews-that-cancel-misplace-a-stamp.md)
- [With the agent down, a step back of the wall clock hid a later one forward](steps/step-back-hides-step-forward.md)
- [Without an agent, any step refuses reads](steps/step-back-refuses-without-an-agent.md)
- [A step by zero ended the era](steps/step-by-zero-ends-the-era.md)
- [A step of one of two servers and half the hosts leaves all wide](steps/step-of-one-server-and-half-the-hosts.md)
- [A step of two sites' servers ends the era beside two hosts](steps/step-of-two-sites-beside-two-hosts-ends-era.md)
- [A step of every wall clock ended the era if packets queued](steps/step-on-a-busy-link-ends-era.md)
- [Two steps that no handle saw hide a freeze](steps/steps-that-no-handle-saw.md)
- [Wall steps on two sites, 220 ms apart, end the era](steps/steps-within-250-ms-end-era.md)
- [Daemons keep their time across steps that they did not see](steps/stopped-servers-miss-a-freeze.md)
- [A change of TAI's offset hid two steps](steps/tai-change-hides-two-steps.md)
- [Two sites and a host that are frozen together clear their step](steps/two-sites-and-a-host-frozen-together.md)
- [A step of every wall clock ended the era, with two sites](steps/wall-step-on-two-sites-ends-era.md)
- [A step of every wall clock left one of two sites wide](steps/wall-step-on-two-sites-too-wide.md)
- [A woken agent's old step clears a freeze](steps/woken-agents-old-step-clears-a-freeze.md)

## strays

- [A change reached only a stray, and exited 0](strays/change-reaches-only-a-stray.md)
- [A change reached a stray that somebody else had recovered, and exited 0](strays/change-reaches-unnoted-stray.md)
- [Strays that made more changes captured a host](strays/changes-make-strays-outnumber-the-cluster.md)
- [A command gave its change to a stray](strays/command-prefers-stray-to-cluster.md)
- [Emptied servers brought a stray's time and roster back in their notes](strays/emptied-servers-keep-their-notes.md)
- [Hosts judged by what histories don't show](strays/hosts-judge-by-what-histories-do-not-show.md)
- [A command left no record of its own change](strays/json-add-leaves-no-record.md)
- [A stray with a member's name hid that member](strays/namesake-hides-the-member.md)
- [A stray with a member's name made changes fail at random](strays/namesake-stray-confuses-commands.md)
- [A `recover` that did nothing dropped the note of the latest change](strays/needless-recover-forgets-the-strays.md)
- [A look by a command of 0.6.0 vouched for a stray](strays/old-commands-look-vouches-for-a-stray.md)
- [A stray of 0.3.0 hides a cluster that has no steerer](strays/old-stray-hides-cluster-without-steerer.md)
- [One look during a pause made commands forget the cluster](strays/one-blind-look-hands-commands-to-stray.md)
- [After `recover` in a pod, changes were refused, and the remedy failed](strays/pod-cannot-vouch.md)
- [After a power cut in a removal, hosts took their servers for strays](strays/power-cut-in-a-removal-makes-strays.md)
- [A reboot of the cluster handed a host to strays](strays/reboot-of-the-cluster-hands-a-host-to-strays.md)
- [Servers that were restored on new machines stayed strays](strays/recover-at-new-addresses-leaves-strays.md)
- [`recover` did not say that it would recover strays](strays/recover-keeps-quiet-about-strays.md)
- [A recovered stray took every command](strays/recovered-stray-captures-commands.md)
- [A change that was made again defeated every remedy](strays/redone-change-defeats-every-remedy.md)
- [A change that was made again hid the hosts from `recover`](strays/redone-change-hides-the-hosts.md)
- [Overlapping remote reads believed replaced servers](strays/remote-read-believes-strays.md)
- [A remote read outruns the cluster, and believes strays](strays/remote-read-outruns-the-cluster.md)
- [A repeated `found` handed the commands to a stray](strays/repeated-found-hands-commands-to-stray.md)
- [Two restores that stay wrong](strays/restored-servers-that-nobody-can-tell.md)
- [A starting host skipped seeds that could have exposed strays](strays/starting-host-skips-seeds.md)
- [A stray stalls `recover` after a restore at new addresses](strays/stray-stalls-recover-after-restore.md)
- [A recovered stray took a change while the cluster was between steerers](strays/stray-takes-change-during-takeover.md)
- [A stray with a member's name took the commands](strays/stray-with-reused-name-captures-commands.md)
- [A takeover among strays hid the cluster from hosts that started](strays/takeover-among-strays-hides-the-cluster.md)
- [Takeovers let strays outnumber the cluster](strays/takeovers-make-strays-outnumber-the-cluster.md)
- [The vouched copy hid an older command's change](strays/vouched-copy-hides-an-older-commands-change.md)
- [`member wait-to-stop` went by a stray](strays/wait-to-stop-goes-by-a-stray.md)

## upgrades

- [A backup that missed eras of 0.3.0 sends stamps back](upgrades/backup-misses-eras-of-last-release.md)
- [Agents of 0.6.0 heeded every repeat of a challenge](upgrades/challenge-repeats-on-old-agents.md)
- [Commands mislead during and after the rise to level 5](upgrades/commands-mislead-around-level-5.md)
- [Old and new daemons didn't keep each other out of a folder](upgrades/last-release-shares-a-locked-folder.md)
- [A lost site could not be removed at feature level 1](upgrades/level-1-lost-site-deadlock.md)
- [A change of members amid the upgrade from 0.7.0 stopped the frames](upgrades/new-field-in-the-table-stops-frames.md)
- [The last release's `hosts` and `status --check` failed in an upgrade](upgrades/old-command-fails-once-a-host-has-moved.md)
- [The last release's `hosts --forget` claimed success](upgrades/old-command-forgets-no-host.md)
- [A replayed request of 0.3.0 drops a dead host](upgrades/old-forget-replayed-after-restart.md)
- [`recover` in an upgrade from level 4 hung](upgrades/recover-at-level-4-writes-level-5.md)
- [`recover --no-host-survived` overlooks a slow agent of 0.4.0](upgrades/recover-overlooks-slow-agent-of-0-4-0.md)
- [A server that was rolled back could not start beside the holder of its ports](upgrades/rollback-beside-the-holder-cannot-start.md)
- [An agent that was rolled back rejected `--data-dir`](upgrades/rollback-rejects-the-data-dir.md)
- [After the rise from level 4, a site's era passed for the cluster's](upgrades/sites-own-era-passes-for-the-clusters.md)
- [Upgraded servers handed the steering to a server of 0.6.0 without end](upgrades/steering-is-handed-back-without-end.md)
- [A stray that ran 0.3.0 took the commands](upgrades/stray-of-last-release-takes-commands.md)
- [The table of scopes could outgrow release 0.6.0](upgrades/table-of-scopes-outgrows-the-last-release.md)
- [Conversions crossed a step that the agent had not heard of](upgrades/unknown-steps-count-as-none.md)
- [An upgrade from 0.2.0 left the scope offset at 125 ms](upgrades/upgrade-leaves-offset-125ms.md)
- [An upgrade silenced every reference for a poll](upgrades/upgrade-silences-every-reference.md)
- [At long frames, an upgraded site cost the old ones their pins](upgrades/upgrade-unpins-old-site.md)
- [After a rolling upgrade, agents took servers of 0.4.0 for feature level 4](upgrades/upgraded-agent-believes-strays.md)

## utc

- [`utc convert` skipped blank lines](utc/convert-skips-blank-lines.md)
- [`utc convert` used another era's entry](utc/convert-uses-another-eras-entry.md)
- [A copy of a log counted as a second server](utc/copy-of-a-log-counts-twice.md)
- [A cut-off host keeps a wrong UTC](utc/cut-off-host-keeps-a-wrong-utc.md)
- [A dismissed reference voted for itself](utc/dismissed-reference-returns.md)
- [A dismissed reference went on logging](utc/dismissed-while-cut-off.md)
- [Logs that had ended misplaced a site's stamps](utc/ended-logs-misplace-a-sites-stamps.md)
- [Fast pulses hide a step of the wall clock](utc/fast-pulses-hide-a-step.md)
- [chronyd's first update was believed unchecked](utc/first-update-is-believed-unchecked.md)
- [A gentle slew misnumbered pulses that came back](utc/gentle-slew-misnumbers-returning-pulses.md)
- [References stopped voting after a step](utc/good-references-stop-voting.md)
- [A leap second counted twice](utc/leap-taken-by-the-node.md)
- [chronyd's list of sources vouched for pulses](utc/list-of-sources-vouches-for-pulses.md)
- [A list of stamps was taken for a log](utc/list-of-stamps-is-taken-for-a-log.md)
- [With `local`, pulses hid a step that chronyd noticed](utc/local-pulses-hide-a-noticed-step.md)
- [Logs that could not be read were skipped](utc/log-is-passed-over.md)
- [The log kept a withdrawn offset](utc/log-keeps-withdrawn-offset.md)
- [A lone receiver waits at a first setup](utc/lone-receiver-waits-at-first-setup.md)
- [With long frames, time never leaned toward UTC](utc/long-frames-never-lean-to-utc.md)
- [A `makestep` that failed unnoticed](utc/makestep-without-the-clock.md)
- [A mended receiver stays wide for hours](utc/mended-receiver-stays-wide-for-hours.md)
- [Samples with no noise kept a reference from voting](utc/noiseless-samples-keep-reference-wide.md)
- [An NTP source's even `filter` blurred a step](utc/ntp-filter-blurs-a-step.md)
- [A compressed log of the day before stopped a report](utc/packed-day-before-stops-report.md)
- [A paused log of UTC held the past day's file](utc/paused-log-holds-past-day.md)
- [A paused server missed a step before chronyd's first update](utc/paused-server-misses-step-before-first-update.md)
- [A pool and a quick restart with `-r` let stored pulses hide a step](utc/pool-and-quick-reload-hide-a-step.md)
- [With a pool, a restart of chronyd left a reference wide](utc/pool-keeps-restarted-reference-wide.md)
- [A pulse per second hid a step of a whole second](utc/pulse-source-hides-whole-seconds.md)
- [Pulses were narrower than what numbered them](utc/pulses-are-narrower-than-their-witness.md)
- [Pulses hide a step from before the server's first measurement](utc/pulses-hide-a-step-before-first-start.md)
- [Pulses that are locked to a wide receiver missed UTC](utc/pulses-locked-to-a-wide-receiver-miss-utc.md)
- [A quick restart with `-r` let stored pulses hide a step](utc/quick-reload-of-pulses-hides-a-step.md)
- [A receiver that was mended while the server was down stays wide](utc/receiver-mended-while-server-is-down.md)
- [A reference clock's dropout blurred a step](utc/refclock-dropout-blurs-a-step.md)
- [A reference clock's filter blurred a step](utc/refclock-filter-blurs-a-step.md)
- [Some reference clocks stayed unsynchronized](utc/refclock-never-measures.md)
- [An old measurement passed for a new one](utc/reloaded-measurement-passes-for-new.md)
- [Pulses that chronyd reloaded hid a step](utc/reloaded-pulses-hide-a-step.md)
- [A renamed log went on growing](utc/renamed-utc-log-goes-on-growing.md)
- [A restart during a dispute refused UTC](utc/restart-during-dispute-refuses-utc.md)
- [A restart forgot a withdrawal](utc/restart-forgets-withdrawal.md)
- [Eight cases set no scene on another machine](utc/scenes-that-depend-on-the-machine.md)
- [A wrong reference overruled one that was added](utc/second-reference-is-overruled.md)
- [A site's stamps lose UTC before a restart](utc/site-stamps-lose-utc-before-a-restart.md)
- [A site's bounds on UTC rested on one server's log](utc/site-utc-rests-on-one-log.md)
- [Two cases that skip four hours ran out of time](utc/skipped-hours-ran-out-of-time.md)
- [A small move while chronyd starts keeps a mended receiver wide](utc/small-move-keeps-mended-receiver-wide.md)
- [An announced leap second that the sources smeared](utc/smear-with-leapsectz.md)
- [A source that was mended while the server was down stayed unused](utc/source-mended-while-server-is-down.md)
- [A step back before the server's first start misplaced a peer's measurement](utc/step-back-before-first-start-misplaces-peer.md)
- [A step back before the server's first start misplaced an interleaved measurement](utc/step-back-before-first-start-misplaces-xleave.md)
- [A step back beside a restart misplaced an interleaved measurement](utc/step-back-beside-restart-misplaces-xleave.md)
- [A step back misplaced another source's measurement](utc/step-back-misplaces-other-source.md)
- [A step before chronyd's first update misnumbered the pulses](utc/step-before-first-update-misnumbers-pulses.md)
- [A step that stayed in chronyd's fit](utc/step-outlasts-the-widening.md)
- [UTC was refused after all servers thawed](utc/thaw-refuses-utc.md)
- [A thawed server put UTC off by the freeze](utc/thawed-server-misplaces-utc.md)
- [Cluster time ran away from UTC](utc/time-runs-away-from-utc.md)
- [A packed log that could not be opened was passed over](utc/unreadable-packed-log-is-passed-over.md)
- [A step while the server was down passed for drift](utc/unwatched-step-passes-for-drift.md)
- [Dates were 27 s off in a `right/` time zone](utc/utc-dates-in-right-zone.md)
- [Archiving the log lost entries](utc/utc-log-moved-while-open.md)
- [`status` called wide references missing](utc/wide-references-are-called-missing.md)
- [A wide source numbered pulses](utc/wide-source-numbers-pulses.md)
- [A withdrawal that no server sent](utc/withdrawal-is-lost.md)
- [A case passed only while the reference had not voted](utc/xleave-case-judges-a-held-offset.md)

## windows

- [An agent that dies between two writes hides a freeze](windows/aborted-agent-lists-a-freeze-as-clear.md)
- [Challenges disarm the sound majority](windows/challenges-disarm-the-sound-majority.md)
- [`doubtful` times out while nobody steers](windows/doubtful-hangs-while-nobody-steers.md)
- [A failed look at the page listed an old list as clear](windows/failed-look-lists-an-old-list-as-clear.md)
- [A first lease in a new era looked like a jump of the host](windows/first-lease-in-a-new-era-looks-like-a-jump.md)
- [A freeze across a new era got no window](windows/freeze-across-an-era-no-window.md)
- [A freeze that a step of the wall clock ended got no window](windows/freeze-then-wall-step-no-window.md)
- [Frozen servers challenged sound hosts without a witness](windows/frozen-servers-challenge-without-witnesses.md)
- [A host without its file, or from an image, lists a jump as clear](windows/host-without-its-file-lists-a-jump-as-clear.md)
- [Clocks that jumped forward and back got a window that missed every wrong span](windows/jump-and-back-ends-window-early.md)
- [A small jump during a long cut gets no window](windows/jump-while-cut-off-no-window.md)
- [A jumped host hides in a stepped server's span](windows/jumped-host-hides-in-a-stepped-servers-span.md)
- [A lapsed lease makes a sound host report a jump](windows/lapsed-lease-makes-a-sound-host-report-a-jump.md)
- [A lost list hides a jump forward](windows/lost-list-hides-a-jump.md)
- [A new era hid a freeze from a host that read only in its site's scope](windows/new-era-hides-freeze-in-a-narrower-scope.md)
- [A new era lists a jump as clear](windows/new-era-lists-a-jump-as-clear.md)
- [An old absence makes a sound host's future doubtful](windows/old-absence-dooms-future-stamps.md)
- [One server's challenge widened sound hosts](windows/one-liar-challenges-sound-hosts.md)
- [A reader of a replaced page outlasts the window](windows/reader-of-replaced-page-outlasts-window.md)
- [A reboot hides a jump that no agent saw](windows/reboot-hides-a-jump-that-no-agent-saw.md)
- [A region that returns lists a jump as clear](windows/region-that-returns-lists-a-jump-as-clear.md)
- [A restart after a wall step hid a window](windows/restart-after-wall-step-no-window.md)
- [A restart ends an open window early](windows/restart-ends-an-open-window-early.md)
- [A restart hid a freeze that showed only in the site's scope](windows/restart-hides-site-scope-window.md)
- [A restart left a doubtful window open for good](windows/restart-leaves-window-open.md)
- [Restarts forget what was untested](windows/restarts-forget-what-was-untested.md)
- [A silent site counted as proof of a freeze](windows/silent-site-counts-as-a-freeze.md)
- [`order` proved a false order in a site whose time was far from the cluster's](windows/site-far-from-cluster-time.md)
- [A small jump outlasts three seconds](windows/small-jump-outlasts-three-seconds.md)
- [A suspend hides a jump forward](windows/suspend-lists-a-jump-forward-as-clear.md)
- [A reply with no time hid a window](windows/timeless-reply-hides-window.md)
- [An uneven jump had a window that began too late](windows/uneven-jump-has-late-window.md)
- [A window ends before a site's wrong stamps](windows/window-ends-before-a-sites-wrong-stamps.md)
- [A window starts after a sync that could not have shown the jump](windows/window-starts-after-a-sync-with-far-servers.md)
