# Some durations were accepted, and could not be read back

**How it showed.** By reading, and then in a test: `keep=30.000001d` became `2592000086400us`, which was no duration. Cluster files, data folders and clients all get the settings as such text.

**Found by.** Reading, while [each setting was tried at both ends](../settings-at-both-ends.md).

**Cause.** A duration could have 12 digits, and its shortest exact text may need 16. A fraction could also take it past the longest duration.

**Fix.** Up to 18 digits are read, and the limit of 36,500 days includes the fraction.

**Test.** `SettingsTest.everyDurationThatIsAcceptedCanBeReadBack`.

**Cost.** Nothing.
