# A cluster at feature level 4 could be raised to level 5

A model found this by reading who may set the level. It came with base pins, and was never released.

**How it showed.** Every server offers level 5, so `spanclock settings set --feature-level 5` was accepted at level 4. In the simulator, with its operator changed to ask for that, a site had been cut off for 45 s at `slew_ppm = 1000`.
The step came a second after the cut healed. 809 reads in the site's scope were out of order, the first by 37 ms.

**Cause.** At level 4 a scope may lie any distance from the cluster's time, and the cluster's frames don't list it. So they gave it a second birth, at the cluster's time.

**Fix.** The command and the steerer refuse that change. [The way from level 4](../../../spec/leases.md#-upgrades) needs leases.

**Test.** `Validate.AClusterWhoseScopesHaveTheirOwnErasGetsNoBasePins`.
