# Keepers founded an empty cluster after a restore was killed

**Fixed.** A reading found it. A killed `restore` leaves only the folder `restoring`, which a keeper ignored. The other keepers' disks had been emptied for the restore, so once all were started they founded a cluster with nothing in it.

**Found by** the outside readers of bea300c, by reading.

A keeper that has that folder and no state now refuses to start, and says to run the command again or to delete the folder. The others wait for it, since a cluster is founded only once every voter has been heard.
That covers a killed `migrate` too. `TestAKeeperDoesNotStartOnWhatAKilledRestoreLeft` failed before. It costs nothing.

**A second reader** killed a real `restore` half way and started all three keepers. That one refused, the others waited, and a second `restore` brought every tenant back.
