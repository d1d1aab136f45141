# Originals that started long after their copies took no time from the hosts

Found by a tester of the time core, a model. Copies of all servers ran until the spans in the originals' notes were past the refusal limit. The originals then started beside four narrow hosts, and made no frame until a new era.

**Cause.** They won an ordinary election on their notes, so no frames counted as lost. Every host's basis was then later than the newest frame, which marks a vote as wrong.

**Fix.** A steerer that has had no frame since its process began, and to which a host shows a later frame or era than its own, writes to the register that frames are lost. The servers then go on as after a reboot.
A host only copies its basis, so wild clocks can't cause this, and a plain restart never does. Once a frame has come, no host can.

**Cost.** One host of a stray costs a restart of all servers its credit for the gap, as it did before.

**Test.** The case `late_originals_refuse_the_hosts_time`.
