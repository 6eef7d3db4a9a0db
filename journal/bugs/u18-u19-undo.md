# U18 and U19: undo

**Fixed.**

**Found by** the outside readers of bea300c.

- **U18.** An undo overwrote a later import that had left the key as it was. An import cannot afford to read, so from format 8 it ends each key's row with one more byte, which an edit leaves out.
  The test is `TestAnUndoIsRefusedAfterAnImportThatLeftItsKeyAsItWas`.
- **A deletion whose audit record had been dropped** went unnoticed too. From format 8, an undo is refused if something that its edit left is gone. The test is `TestAnUndoIsRefusedAfterADeletionWhoseRecordWasDropped`.
- **U19.** Under a used id, the undo of another version with the same reverse said "undone" and did nothing. The keeper now checks which version the first answer undid.
  Changing the digest would have refused an honest retry across an upgrade. The test is `undo-id.txtar`.

**Cost.** One byte in the row of each imported key, before compression. An import from before format 8 has no mark.

**A second reader** undid edits of imported keys, one of which changed nothing, and none was refused.
