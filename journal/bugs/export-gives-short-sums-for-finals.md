# After a lane was lost, exports gave short sums for windows that were still final

**How it showed.** Three of six disks were lost, with all copies of one lane. The cluster still served an earlier window as final, with 1,200. `audit --results` and `export` exited with 0, and had nothing for it. Under load, 96 of 562 sums differed.

**Found by.** An independent tester of recovery, on real processes.

**Cause.** The replay read only the lanes. The events of lost entries are left only in the owners' archives, beside the finals.

| Option | |
|---|---|
| Refuse such times | The finals exist, and could then never be exported again. `--records` could not move them to a new cluster either |
| Copy the stored finals | It leaves `--records`, the table of events and the views short, and the audit checks nothing |
| **Replay the archives' events with the lanes'** | Chosen. Everything behind the replay stays as it is |

**Fix.** For the times of lost entries, `LostCopies` reads each partition's archive abreast with the lanes. An archive has the copies of all lanes, so both are sorted together, and those without a twin in a lane are added.
A window is incomplete only if the loss made it so, or no archive in the source has what it needs. The audit now compares those finals too, and a note says that no log vouches for all of their events.

**Test.** `ExportedStatusTest.theEventsOfALaneThatIsLostComeFromTheArchives` requires the same finals, results and records as before the loss.
`RecordedClustersTest` required exactly the records that 926ea8bf had exported. It now allows further ones, each once, and only in the lost times.

**Cost.** One more sort of the copies of those times. Copies that were equal in every byte are exported once.
