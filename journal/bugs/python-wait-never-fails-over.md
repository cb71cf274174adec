# The Python client gave up on a long wait without trying a second address

**Found by.** An independent tester of clients, at a7b1cbc49.

**How it showed.** With the first of three nodes paused, `sql()` raised `Unreachable` after 63 s, and a read with `wait=30` after 33 s. The other two nodes were healthy.

**Cause.** An attempt may last `timeout` and `wait` together, but all of that counted against `patience`. So nothing was left after the first attempt.

**Fix.** The time that an attempt has spent of its `wait` is added to the deadline, once for each address. Streams get the same for their first answer.

**Cost.** A call may now take its `wait` at each address before it fails. A hanging node still costs a whole `wait`; asking in slices would shorten that, and was not built.

**Test.** `test_a_long_wait_at_a_hanging_address_leaves_patience_for_the_next` in `python/tests/test_client.py`.

## A second reading

With two hanging addresses before a real node, and a `wait` as long as `patience`, a read was answered by the third. So was a batch of 9,000 events.
