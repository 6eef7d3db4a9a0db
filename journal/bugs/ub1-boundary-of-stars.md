# UB1: an upload with the boundary `*****` was refused

**Fixed, and never released.**

**Found by** an outside test of [TV1's fix](tv1-mentioned-method-is-refused.md).

**How it showed.** Under a forbid on `DELETE`, 10 of 10 uploads of 2 MB failed, with no `_method` in them.

**Cause.** The search took no `*` in a boundary, so any `--` in the file began a part whose head was too long to read.

**Fix.** A boundary may have the other signs that a token can.

**Test.** A row of `TestAMethodIsFoundHoweverABodyIsWrittenAndCut` failed before.

**Cost.** None. A boundary that begins with a space or a percent sign is still read as empty.
