# A file that lay inside another's range hid the positions before it

**How it showed.** Found by reading: a failed delete, or a backup that is copied over a folder, can leave such a file. The earlier positions then read as missing, and were never mended.

**Found by.** The independent review of b356b388, in its list of suspects, from reading.

**Cause.** `FileTree.at` looked only at the file that ends first.

**Fix.** It takes the first file of that folder that has the position. A small file in an earlier folder than the large one is found when the positions that it hides are mended. It is set aside, and deleted once the series has all of its range.

**Test.** `CatalogTest.aFileThatWasLeftInsideAnotherHidesNoneOfIt` fails without the fix, and so does `aFileThatWasLeftInAnEarlierFolderHidesNothingOnceItIsMended`.

**Cost.** Nothing.
