# After the clocks stepped back, the Kafka sink made dead letters of records that counted

**How it showed.** 58 stamped records were saved. The worker was killed before its next commit, and all nodes' clocks stepped back by 25 s. The records were delivered again, and all became `in-the-future` dead letters.

**Found by.** A tester, on real processes.

**Cause.** A record that was far ahead of a node's clock was a dead letter without a look-up, since no task could have sent it. That holds only if clocks never go back.

**Fix.** Such a record is looked up once, which finds any copy that was saved. And `READ_LATEST` never answers with less than it has before, so a record that an earlier reading let be sent is sent again, and waits like any other that a node refuses.

That memory is a process's own, so a copy that was held up [could still arrive after its dead letter](sink-copy-follows-dead-letter-after-clock-step.md), which has its own fix.

**Test.** `aRecordThatCountsIsNoDeadLetterWhenItIsDeliveredAgainAfterTheClockSteppedBack` and `aNodeGivesNoEarlierTimeAfterItsClockSteppedBack`.

**Cost.** Each record from the future costs a look-up, and its dead letter and offset wait for that, so also through a stall. Meanwhile it counts among the 20,000 that stop the task.
