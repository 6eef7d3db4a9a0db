# Q14 and Q6: an edit emptied a bucket

**Both are fixed.**

**Found by** the outside readers of bea300c.

- **Q14.** A lowering took back the open second's refill, which had been spent lawfully, and the debt was then repaid at the new rate. So 6,000 a minute lowered to 60 allowed nothing for 40 s.
  A bucket now carries no debt. The bound already allows the higher terms for a span with an edit in it.
- **Q6.** A bucket that was deleted could not be refilled, so when it came back with other terms the gate took itself to have been out of touch, and started empty.
  It is now credited by its old terms up to the edit.

`TestABucketThatIsLoweredWhileBusyRefillsAtItsNewRate` and `TestABucketThatIsPutBackWithOtherTermsKeepsItsUnits` show them, and the bucket's adversary now deletes the limit too. They cost nothing.

A second reader played edits at gates that hear late, and found only the overspend that [the page on surpluses](k3-q10-surplus.md) tells of.
