# C10: a tenant's token was told a keeper's name

**Fixed.** Every `unavailable` error began with the keeper's name, which holds its region. A tenant's token is to learn nothing of the cluster (D64), and got such an error from any keeper that was slow or cut off.

**Found by** [the sixth audit](../audits/audit-6.md).

The admin API now says "this keeper" unless the caller is known to be an operator (`withholdName`). It does that in one place, for errors before and after the token is checked.
The test is `TestOnlyAnOperatorIsToldWhichKeeperIsUnavailable`, which failed before.

**Cost.** An operator's named token is not told the name either, by a keeper that cannot confirm that the token still stands.

**A second reader** read every error of the admin API that names a node. All are `unavailable`, and the one that names other nodes, about usage, has its own text for tenants.
