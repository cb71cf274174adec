# Owners read all cold history again and again, to compare it with itself

`DigestCheck` goes through all of a partition's windows after each start, and then again. Reads pass through to the cold store, so that grew with the cluster's age:
up to 256 windows on two nodes, four times a second, for ever. It showed in stacks of [an old cluster](../age.md).

A pass now begins where the node's cold windows end. Two owners agreed on those before the upload, and the audit checks them. `DigestCheckTest.whatIsColdIsNotReadAgain` covers it.
