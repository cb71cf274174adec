# All nodes deleted the files of an object that the store had lost

Found by an independent tester of the cold store, on real processes.

**Seen.** Archive objects were removed 32 s before their files were due. All three owners deleted those files, the window gave 503, and all were `whole` with no problem.

**Cause.** `LocalEviction` kept its last listing for as long as that had the pieces which it asked about. The first one covered a thousand uploads.

**Fix.** A file goes only in the job that has read it back (`ReadBackCheck`), with no cache or listing from earlier. What is lost is uploaded again. A start takes back any file that was given up but not yet deleted, since its proof is of an earlier run.

**Tests.** `ColdLossTest.anObjectThatIsLostAfterEarlierFilesHaveGoneIsUploadedAgain` and `filesThatACrashHasSparedNeedANewProof`.

**Cost.** See [the design](../proof-before-deletion.md#what-it-costs).
