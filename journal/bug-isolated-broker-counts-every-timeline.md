# A broker that was cut off counted every timeline as without a quorum

**Found by.** A review of the known bugs.

**Symptom.** `walbroker_fleet_timelines_without_quorum` of an isolated standby had the number of all timelines, while they committed. The dashboard shows the maximum over the brokers.

**Cause.** A broker cannot tell its own isolation from dead nodes, and assumed the worse.

**Fix.** The gauge is NaN during `no_contact`. An absent gauge would have left no expression that still fires in a real outage, but `!= 0` is true for NaN.

**Cost.** An alert on `> 0` no longer fires when every node is down. The shipped rules use the finding `no_contact` for that.

**Test.** `isolated_broker_does_not_know_how_many_timelines_lack_a_quorum`.
