# At long frames, an upgraded site cost the old ones their pins

Found by a tester of the time core, a model. At `frame_ms` 2000, one of two sites was upgraded from 0.3.0. The other's scope reached 23 ms, and `status --check` failed, so the upgrade couldn't go on.

**Cause.** An anchor of 0.3.0 polls once a frame, and says that it lags whenever that was over 500 ms ago. Steerers leave such reports out if another site doesn't lag, which among
servers of 0.3.0 is seldom. [Upgraded ones](../steering/long-frames-skipped-after-crash.md) never say so falsely.

**Rule: a true lag has a field of its own, and at frames over 500 ms the steerer reads only that.** For a steerer of 0.3.0, an upgraded anchor sets the old field in the same share of
frames as an old one would, so that steerer treats all sites alike. The scope then stayed under 1.7 ms in three runs.

Setting the old field in every long frame was considered. At periods just over 500 ms, an old steerer would then take the upgraded site for the slow one.

**Cost.** One byte in the report of an anchor that lags. At long frames, a new steerer doesn't see the true lag of an old anchor. The field is optional, so the format's version stays.

Tests: `upgrade_unpins_old_site`, and `Reports.AnAnchorPassesForIdleAsOftenAsOneOfTheLastRelease`.
