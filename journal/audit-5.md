# The fifth audit: format 8, against the frozen promises

This page is a record of runs of [`lab/recorder`](../lab/recorder/main.go), judged against [the promises](promises.md). Its results are still being added.
