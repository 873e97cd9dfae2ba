# An external consumer changes through the catalog alone

A host could not rebalance its own page servers, and a timeline whose consumer was gone retained its log until commits stopped.
Trimmed log stays readable, so the new consumer needs no handover: each replica ends the old stream when it learns of the change.

| Option | Result |
|---|---|
| Raise the membership version too | The change would survive a restored bucket. But takeovers and the writer's session depend on that version. Not built. |
| Keep the highest claim across the change | The end-to-end test hung once in two runs. The likely cause: a restarted replica serves its cached catalog, so the old id can raise the claim and fence the new one. |
| **Reset the claim** | 13 of 13 runs passed. |

A failover drops the consumer if the promoted server ran `report-durable`. With TLS it only warns, because that id is also what
lets other standbys read the timeline.
