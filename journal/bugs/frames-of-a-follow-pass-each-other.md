# A cancel passed its follow, and a small push a large one

Both were found by reading, and cost only time.

- `CANCEL` waited with a connection's reads, and `FOLLOW` with its other calls. On a busy node the cancel came first, and the follow then pushed for 30 s to nobody.
  A cancel now takes its place in both queues.
- A push of over 4 KiB is encoded in a later turn, and a smaller one at once. A reader that got the second window first took the first for lost, and followed again, which could repeat it.
  A follow's pushes now keep their order.

`BackPressureTest` covers both.
