// Package pieces lets the gates of a region pass a snapshot to each other, because a keeper's link cannot carry one for each.
//
// A piece is one message of the snapshot. The keeper writes the pieces to a File, and so does each gate that has a disk.
// A gate tells the keeper how many it has kept. In place of pieces that another gate has, the keeper sends a referral,
// which names that gate and has the SHA-256 of each piece (swarm.go). The gate fetches them, uses only those that
// match, and tells the keeper how far it got (taker.go). The keeper goes on from there.
//
// So all that a gate applies has come from a keeper, or matches a digest that has. Nothing that a gate says
// bears on what another applies, and one that is slow, dead or lying costs the others only time.
package pieces
