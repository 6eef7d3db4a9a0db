// Package bank keeps a region's share of every limit, and pays for calls from it. It does no I/O.
//
// Every gate and keeper runs a [Node]. The log appoints one node of each region as its bank, and lists
// one or two others as backups. Package book has what the log says, and package tuning chooses amounts.
//
//	          the log: terms, deals, posts, reserves
//	             |  draws and deposits (reserve.go)
//	other banks -+- the bank ----------- backups (backups.go, vault.go)
//	(trade.go,      |  leases (seats.go), floats and recalls (notices.go), hops and top-ups (sales.go)
//	 mail.go)    the gates' purses (purse.go, teller.go)
//
// A region holds a share of each account: its base, by the log, and what it has borrowed, less what it has lent (loans.go).
// A part of that is the account's float, which the seated gates divide equally and use with no message (floats.go).
// The rest is the bank's pool. Most calls are paid from a purse. One that finds too little there hops to the bank.
//
// A limit for each subject has no float. The bank counts each subject (subjects.go), or holds a stake in it if the limit is global (stakes.go).
// Its calls hop, but for those that a busy bank lets gates pay for (allowances.go).
//
// A prepaid balance is one window that never ends, all of whose units come from its reserve (book/credits.go).
//
// These rules keep the bound. Nothing in package tuning can break them.
//
//  1. Time. Nobody acts at a time that is past its book's horizon, and no gate uses a float past its lease.
//     While a change waits for its seal, each has the least that the old and the new would give it (doubt.go).
//     So it has once a lowering is due, however late the seal has put that.
//  2. Lots. A unit of a window never leaves that window, and a window that has been forgotten stays shut.
//  3. Room. A bucket's units are only ever where there is room for them. Those that have been on their way are
//     credited as if they had come at once.
//  4. Floats. The bank keeps back the larger of an old float and a new one, until every gate has the notice or has lost its lease.
//     The number of seats changes only after every lease has ended.
//  5. Loans. A region lends only its own base, and only what is not in a float. So when a region stops being dealt,
//     both sides of each of its loans can end at the same sealed time, with no message.
//  6. Once. Units pass between a gate and its bank at most once, and those of lasting windows exactly once within a tenure
//     (transit.go). A seat that is given up counts once in each window (departure.go).
//     Between banks they pass exactly once. A sale is undone only on the word of its gate that no caller has had it (receipts.go).
//  7. Reserve. Nobody spends from a window whose reserve is negative.
//  8. Backups first. Nothing leaves the bank until every backup has the rows behind it. The exception is a sale
//     from a fleeting account, up to a time that an heir can know: it takes those pools as empty until then (keepers.go),
//     or a small bucket as lacking its slack (slack.go).
//  9. Heirs. Only a backup that the log lists goes on with a line, and the log lists one only once it has every row.
//     A keeper stays listed when a gate takes over after a crash (resume.go).
//  10. Tickets. A call that can be settled pays its estimate. Its line takes the ticket once, in the flush that has the refund, the debt or the
//     freed place (settlements.go). Units are said to be spent only once they cannot come back (tabs.go).
package bank
