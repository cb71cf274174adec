# An import called windows final whose events the export lacked

Records don't say what is missing. So windows of an accepted loss, those cut by `--from`, `--to` or `keep`, and the open ones of a running cluster all became final. A repeat even counted, if its first copy was cut off.

| Option | |
|---|---|
| A line or a member in the export | Programs that follow the old documents take each line for a plain record |
| Always call the first two horizons and the last windows incomplete | It would spoil every whole export, and miss losses |
| **A file beside the export** | Chosen. It names times and not windows, so it holds under other settings. It also shows an audit that failed or was killed, and an export that was cut off |

The import stores the windows as a first record of a loss, as folders of format 8 get one. Old releases write no such file, and a file can be left behind. `ImportTest` covers it.

**A design that lost** (c445c44e) called every window of such an export `incomplete`, unless the operator vouched for it. That would have taken every final from the users of older releases, for whom the import exists.
An import makes a new cluster, whose events are by definition those of the file, so its finals are right for those events.

**That argument left a wrong answer,** as a reader of this journal pointed out: an export that was cut and had no such file got short finals, with only a line of output to say so, after all was stored.
Now the import stores nothing until the operator says `--whole`, or names the times with `--lacking`. Users of older releases keep every final, at the cost of one word. `ImportTest.nothingIsStoredUntilItIsKnownWhatTheExportLacks` shows it.
