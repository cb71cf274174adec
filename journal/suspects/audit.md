# Suspects: the audit

| What was suspected | Verdict | Evidence |
|---|---|---|
| Finals that the audit finds only at its second look are not compared, so harm to them is missed. | fixed | [audit-skips-finals-found-later](../bug-audit-skips-finals-found-later.md) |
| A folder or a file that is deleted while the audit runs ends it without a report. | fixed | [audit-aborts-when-a-folder-is-deleted](../bug-audit-aborts-when-a-folder-is-deleted.md) |
| The audit of a flood needs a heap that grows with the flood. | fixed | [audit-of-flood-exhausts-heap](../bug-audit-of-flood-exhausts-heap.md). It still holds each owner's finals of one window, packed |
| After a power cut, the audit reports torn finals as damage, although nothing is wrong. | dismissed | Finals that were written are gone, and the finding says that a power cut may be why. A stop syncs nothing either, so those files are byte for byte what cutting the newest finals short leaves, which the audit must catch (`AuditTest.catchesTheNewestFinalsCutShortOrDeleted`). No rule can excuse one and not the other. The finding goes when the node has started (`FormerStandInTest`) |
