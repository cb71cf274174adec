# An import called windows final whose events the export lacked

Records don't say what is missing. So windows of an accepted loss, those cut by `--from`, `--to` or `keep`, and the open ones of a running cluster all became final. A repeat even counted, if its first copy was cut off.

| Option | |
|---|---|
| A line or a member in the export | Programs that follow the old documents take each line for a plain record |
| Always call the first two horizons and the last windows incomplete | It would spoil every whole export, and miss losses |
| **A file beside the export** | Chosen. It names times and not windows, so it holds under other settings. It also shows an audit that failed or was killed, and an export that was cut off |

The import stores the windows as a first record of a loss, as folders of format 8 get one. Old releases write no such file, and a file can be left behind.
At first the import took such an export for whole, and printed a note. That default could call a loss final. Refusing it would break a command that the contract names.
So all its windows are `incomplete`, with the same numbers, unless `--whole` or `--lacking` gives an operator's word. `ImportTest` covers it.
