# `send` kept a piped CSV row back until the next began

**How it showed.** A whole row was written to a pipe that then fell silent for 35 s. It was sent only with the next row, and refused as `past-horizon`.

**Found by.** The independent review of b356b388, with a reproduction on its code.

**Cause.** The CSV parser reads the next row's first character before it ends a row.

**Fix.** `CsvRows` reads a line, and more while a quote is open, and gives the parser that alone. A row that is not valid CSV is
now `malformed` by its line number, and no longer stops the rest.

**Test.** `EventReaderTest.aRowOfAPipeIsTakenBeforeAnyMoreIsAwaited`.

**Cost.** A new parser for each row, not measured.
