# U21 and U33: a month's row shrank as its days expired, and then went too soon

**Fixed.** A January of 3,100 calls showed as 1,200 when it was 420 days old, because the row summed whichever days were left (U21).
A month now has a row only while all of its days are kept (`Query.row`).

**Found by** the outside readers of bea300c (U21), and by a later run of their reproductions of U1 and U2 (U33).

**That fix caused U33.** A month's row went when its first day was 400 days old, so an export by month left out up to 30 days that we promise to keep, and exited with 0.
It showed when the date moved on: the reproductions of U1 and U2, which make 390 days of history, began to export 18,550 calls of 19,550.
A day's files are now kept for 430 days, so a month is whole until its last day is 400 days old. Its days leave the bills with it, so days always add up to months. The files still go one day at a time.

**Tests.** `TestAMonthIsNeverShownInPart` shows U21, and `TestTheMonthsHaveEveryDayOfTheLast400OnAnyDate` shows U33. The first had demanded that January be gone at 402 days, which was the bug.
It and two other tests of expiry now look 30 days later, and are as exact as before.

**Cost.** The folder grows by up to 7.5%, and the log remembers files and streams for 30 more days. Only format 8 has those rows.
What an older build has deleted stays deleted. So if a cluster has over 400 days of usage when it is upgraded, its oldest month stays as short as that build showed it, for up to 30 days. No cluster is that old.

**A second reader** of U21 reran the case, and read how days expire, and found no month that their expiry shows in part.
A second reader of U33 reran U1, U2 and U21, and found the three changed tests as strict as before. The tests of usage were also run with the date shifted to the edges of an hour, a day and a month, and to a leap day.
That showed no fault in the system, and two in tests, which are mended. One asked for yesterday's bill, which is refused in a day's first minute before format 8. The other sent a part again under the next hour, which no gate does.
