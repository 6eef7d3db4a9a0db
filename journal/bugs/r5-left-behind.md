# R5: a keeper from before a restore was shown as current

Fixed. A keeper that cannot make a majority because other voters are of another history shows itself as waiting, and says and logs what to do.

**Found by** the outside readers of bea300c.

**How it showed.** A keeper that was cut off during a restore never caught up, and `status` and its metric called it current. **Cause.** Peers of another history were named only while a keeper was starting.

It does not exit, since it is the others that may have been started from the wrong disks. It gave no proofs before, and gives none now.

**Test.** `TestAKeeperFromBeforeARestoreIsNotCurrent`. **Cost.** None.

A second reader checked by reading that a minority of another history changes nothing, and found no fault.
