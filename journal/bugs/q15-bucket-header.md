# Q15: a full bucket said that nothing remained for a day

**Fixed.** A slow bucket's units wait at its holder. Another gate borrowed one call, and reported its own balance. A holder's order now carries its estimate of the whole bucket,
and `t` in `RateLimit` is the time until the bucket gains another call.

**Found by** the outside readers of bea300c.

`TestEveryGateSaysThatAFullBucketIsFull` shows it. It costs a few bytes in each order. The batch stream carries that time too ([T19](t19-three-small-answers.md#a-buckets-t-in-the-go-middleware)).
