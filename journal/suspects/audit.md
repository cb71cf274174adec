# Suspects: the audit

| What was suspected | Verdict | Evidence |
|---|---|---|
| Finals that the audit finds only at its second look are not compared, so harm to them is missed. | fixed | [audit-skips-finals-found-later](../bugs/audit-skips-finals-found-later.md) |
| A folder or a file that is deleted while the audit runs ends it without a report. | fixed | [audit-aborts-when-a-folder-is-deleted](../bugs/audit-aborts-when-a-folder-is-deleted.md) |
| The audit of a flood needs a heap that grows with the flood. | fixed | [audit-of-flood-exhausts-heap](../bugs/audit-of-flood-exhausts-heap.md). It still holds each owner's finals of one window, packed |
| After a power cut, the audit reports torn finals as damage, although nothing is wrong. | fixed | [audit-fails-after-power-cut](../bugs/audit-fails-after-power-cut.md) |
| A folder whose logs vanish during the audit is taken for deleted, and damage to its finals is forgotten. | fixed | [audit-forgets-damage-when-logs-vanish](../bugs/audit-forgets-damage-when-logs-vanish.md) |
| A rejected statement passes a checkpoint as accepted. | fixed | [checkpoint-passes-rejected-statement](../bugs/checkpoint-passes-rejected-statement.md) |
| The audit does not compare incomplete results. | still so, by reading | The manual says so. An owner may rightly have counted events that the logs have lost, or have dropped their repeats, so the replay bounds it neither way |
| A Java program that repeats `ask` until the stage is `FINAL` never ends at an incomplete window. | no bug | `ask` returns at once, with the status `INCOMPLETE`, and the other reads throw (`IncompleteResultsTest`) |
| An import's identity follows from its records, so the folder of a rehearsed import may pass for one of the real import. | held, in one run | Three real nodes: the same records were imported and restored twice, with the same identity, and each cluster got its own load. One node was then started on its folder from the rehearsal. Each restore accepts a loss of its own, so it and the others ignored each other, and said why. No node counted an event of the rehearsal |
