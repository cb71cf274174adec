# An import believed the coverage of an earlier export

**How it showed.** `audit --records F --to T` wrote 98 records and `F.coverage`. A second export, with `--from`, reached `F` through a symbolic link or a named pipe. It had 207 records, and lacked the first six seconds.
`import` exited with 0, and did not mark the first of those windows as incomplete.

**Found by.** A tester of the operator's tools, by reading.

**Cause.** An export through a link or a pipe wrote no coverage, so the older one stayed. The import refused only an export with fewer records than its coverage names.

**Fix.**

- An export through a link writes the coverage beside the link's target, and replaces any that lies beside the link.
- The audit can't know where a pipe leads. So the import needs exactly the number of records that the coverage names, and the same checksum: the sum of their `earliest`.

| Option that lost | Why |
|---|---|
| The number of records alone | Under a steady load, two exports of equally long times may have the same |
| A hash of the file | An export may be sorted or reformatted before it is imported |
| The files' times | A copy changes them |

**Test.** `ImportTest.anExportThroughALinkReplacesTheCoverageOfTheEarlierOne` and `theCoverageOfAnotherExportIsNotBelieved`. `aCoverageWithoutAChecksumIsStillRead` covers the files of 0.2.0.

**Cost.** The coverage has a new member, `checksum`, so the import of 0.2.0 refuses it. A coverage of 0.2.0 is checked by its number alone. Whoever adds records to an export must delete its coverage, and give `--whole` or `--lacking`.
