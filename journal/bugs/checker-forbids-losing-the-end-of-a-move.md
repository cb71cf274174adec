# The simulator demanded a change that every disk had lost

In seed 930164 of `simulate --cold --disasters`, two nodes accepted that a move had ended. 47 ms later they and the lane's third holder were emptied, and the survivor had been cut off for seconds.
The cluster rightly went on without that change, but `MEMBERS_AGREE` let a record drop only statements.

It now lets one drop the end of a move too, if that was the last change, lies in the record's lost time, and no node has it afterwards.
At first "afterwards" ended with the next change, so a survivor that had it, and that a fault had stopped meanwhile, was only told to empty its folder. Now no node may ever start with both the record and the lost change.
