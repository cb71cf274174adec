# Nodes left their files to a cold store that could not keep them

A manifest that covered a file was enough to delete it. Reading the code gave three stores of which that says too little.

| The store | What happened | Fix |
|---|---|---|
| A `file:` path whose mount is missing, or that is not shared | Each node made the folder on its own machine, uploaded there, read it back, and deleted its files. In a container, the history ended with the container | Each node leaves an object with its number. Files go only once most of the series' nodes have one there (`SharingNodes`) |
| One that has lost objects since their upload, or was copied in part | A day lies between reading back and deleting, and nobody looked again | Each node lists a piece's objects before it deletes. It keeps the files of a piece that lacks one, and raises the alert |
| That of a copy of the cluster, with the same identity | The lanes noticed it by their hashes. The archives have none, so their files went, and reads gave the copy's finals | No archive's file goes while one of the node's lanes has not been seen to fit |

**A mount that came during an upload** was worse. The node would have written the next manifest of its own folder into the real store, and that led to none of the real objects.
A folder now has a random name in `.ids`, and a process refuses it while the name that it first saw is not there.

**Not chosen.** Reading each piece again before deleting would find damage too, but five holders would each fetch all history, most of them from another region.
One request for each piece and holder would add about 22 a second at 400 nodes (computed), which passes the limit of 100. A listing covers ten pieces or more, so it adds about 2 unless `keep_local` is under half an hour.

**Two smaller ones.** A server that ignored a listing's prefix would have had the sweep delete whatever it listed. The audit took a series whose manifests were deleted for one that is late;
it now looks for objects of later manifests.

**Tests.** `ColdSyncTest` has one for each row and for the manifests, `ObjectStoresTest` for the mount, and `S3AnswersTest` for the prefix.
