# The intake put a schema's default in the place of a null, though its converter was told not to

**How it showed.** With `replace.null.with.default=false`, a null amount counted with the schema's default.

**Found by.** An independent tester of the clients and connectors, by reading.

**Cause.** The intake reads JSON itself, and ignored that setting. For other converters it called `Struct.get`, which supplies defaults.

**Fix.** Both honour that setting, and `ignore.default.for.nullables=true`, which is its name in some registries' converters.

**Cost.** With either setting, this is another mapping than that of 0.4.0. If that release was not stopped in order, the intake refuses to start until its sent records are dealt with.

**Tests.** `EventRecordsTest.noDefaultStandsInIfTheConverterIsToldToKeepNulls` and `ConverterFormatTest.aNullStaysNullIfTheConverterIsToldSo`.
