# Q11: a shadow limit refused, and an enforced one allowed, at the version before an edit

**Fixed.** A gate applies an entry to its ledger before its policy, and a charge took `shadow` from the ledger. So calls that overlapped a large edit
named one version and were judged by the next. The policy's record of a limit now holds `shadow`, and the charge goes by that (`grant.Table.ChargeAs`).

**Found by** the outside readers of bea300c.

`TestALimitIsAShadowOnlyIfItIsAtTheAnswersVersion` shows it. The fix costs nothing that we could see.
