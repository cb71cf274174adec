# Suspects: memory that grows with the number of partitions or the size of a request

The runs were of real processes with heaps of 256 MB, one of each.

| What was suspected | Verdict | Evidence |
|---|---|---|
| Digests take a set of 16 MB for each partition | Fixed | [restart-ends-healthy-owners-out-of-heap](../bugs/restart-ends-healthy-owners-out-of-heap.md) |
| A page of wide events has 16 MB, and a snapshot never divides one | Fixed | The same file, and [large-requests-exhaust-heap](../bugs/large-requests-exhaust-heap.md) |
| All partitions store 8 MB at once after a stall | Fixed | [archive-slices-of-all-partitions](../bugs/archive-slices-of-all-partitions.md) |
| The pool of workers has no limit, so the end of a stall, or a start, runs a job of every partition at once | Held, but each job's page is in no budget | One node was held back while it took 0.9, 1.5 and 2.4 million events with 256-byte devices, in 256, 1,024 and 96 partitions. It was let go, killed and started, and lived. With 1,024 it once took over 2 s to give its status |
| A start keeps the keys of four windows for each partition | Held | The same runs, with 20,000 short keys. Millions of long keys were not tried |
| A binary frame of 8 MiB is one entry | Held | Three nodes were each sent twelve such frames of 64 full fields, three at a time. All were saved |
| A check of a resend loads whole rows, but is charged 384 bytes | Not tried again | A tester's run with events of 2 KB held |
| Unread replies exhaust a small heap | Fixed for lists, and held for streams and receipts | [lists-of-a-large-window-exhaust-heap](../bugs/lists-of-a-large-window-exhaust-heap.md) |
| 4,096 partitions with stamps of 10,000 windows need tens of GB | Held for memory, with a heap of 1 GB | One node took 12,288 such events, and held at most 486 MB for the next 3.5 minutes. A read then got 503, on two overloaded cores and with no control |
| That 503 comes from the wide stamps | It does, and it passes | With 512 MB and three cores, two reads after 12,288 narrow stamps took 4 and 6 s. After as many wide ones, two got 503 within 28 s, and the next three took 3 to 4 s. The state held at most 175 MB. Such stamps make 1.2 million results a second |
| Each partition takes memory outside the budget | Fixed | [many-partitions-fill-a-small-heap](../bugs/many-partitions-fill-a-small-heap.md) |
| The largest events exhaust a node with 4,096 partitions | Held after that fix | It saved 16,610 events of 64 full fields, 11,440 of them in a stall, was killed and started, and counted all. It refused 1,540 as `overloaded` |
| So do the largest requests | Held, without a stall | Of 30 requests of nearly 32 MiB it saved 2,700 events, and refused the rest as `overloaded`. After a kill it counted all. An owner's restart among three nodes, and the Java client's two copies of a block, were not tried |
