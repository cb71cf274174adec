# A forger could swap `payer` and `payee`, and the checkpoint still held

**Found by.** Reading. Checkpoints and fields were built side by side.

**Cause.** A statement is saved in a lane, so its bytes were hashed. But the audit and its exports take the names from the list of accepted changes, a separate file that nothing tied to those hashes.

| Option | Verdict |
|---|---|
| Judge the lanes' proposals again in the audit | `keep` and `--from` leave out the entry that named a field long ago |
| Hash all statements before the frontier | A source may have an entry a moment before it has the statement in it. Such a checkpoint would never hold again |
| **Print their number and their hash** | One more line. A statement before the frontier that it does not cover gets a note |

**Test.** `ForgedHistoryTest.fieldsCannotBeRenamedOrSwappedNorAViewChanged`.

**A note was too little.** A forger could append a backdated `DROP VIEW` or a laxer `HAVING` to that list, and the audit passed without the alerts.
An uncounted statement must now be in an entry that the checkpoint's hashes cover, as every honest one is. Nor may it [have been rejected](checkpoint-passes-rejected-statement.md).
