// Package quota keeps a tenant within its limits across all regions, with no call waiting on another region.
// It has no code of its own. Its tests run the packages below it together, in virtual time.
//
// For each limit and window,
//
//	limit = reserve (in the log) + units at gates + units in messages + spent + forfeited
//
// Units only move, and the giver gives a unit up before the receiver may use it. Nothing is refunded
// because time has passed. So a lost message or a dead process can lose units, and cannot make any.
//
// There are two kinds of window. A unit of a short one is soon worthless, so losing it is cheap and waiting for it is dear.
// A long one, of an hour or more, is the other way round. Package broker describes those, and the rest of this page is about short ones.
//
// # The life of a unit
//
//  1. The log keeps a roster of the gates that are up, and for each limit the weights by which regions
//     share it. From those alone, every gate works out its own opening for each window. No message is
//     needed, so a tenant that is idle, or steady and well under its limit, costs nothing. (Package ledger.)
//  2. A call spends a unit from the balance of the gate that receives it. (Package grant.)
//  3. A gate that is running low tells the region's holder for that tenant, which is one of its
//     neighbours. The holder moves units between the region's gates, and a call may wait for that.
//     (Package holder.)
//  4. A region that is running low asks the holders of other regions for a transfer, or the log for a
//     draw from the reserve. No call waits for those.
//  5. If the demand lasts, the holder asks the log to change the weights.
//
// In a large region the holder is dealt the region's share of a small limit, and other gates send it their charges, so step 3
// is seldom needed. (Package ledger.) If proxies route each tenant to one gate, that gate becomes its holder. (Package affinity.)
//
// # What bears on the bound
//
// Packages account, ledger, grant and custody do, and for long windows long and broker. Packages holder, tuning and affinity only choose
// how many units to move and when. They do not import grant, so they cannot reach a balance except through custody.
package quota
