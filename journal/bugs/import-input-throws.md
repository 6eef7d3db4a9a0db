# A TypeScript import saved batches that it did not acknowledge

**Fixed.**

**How it showed.** An import's input threw after some batches. The loop over the import failed at once, though those batches could be saved.

**Cause.** The error cancelled the stream, with acknowledgements still on their way. Only a batch with a wrong field waited for them.

**Fix.** Any error of the input after its first batch ends the stream in order. The loop gets every acknowledgement, and then that error.

**Test.** "an input's error follows the acknowledgements of earlier batches".
