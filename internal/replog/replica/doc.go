// Package replica is one keeper's part in the log, with no clock, network or disk: Raft, the
// elections, the proof, and the rule for a keeper that has just started. A driver tells it what
// happened and carries out its Output. The keeper and the simulation are two such drivers.
//
// To see it work, read testdata/transcripts, starting with election.txt.
//
// # The life of an entry
//
// A proposal waits in its keeper's outbox (outbox.go), and is sent until the log has it. The leader
// appends it with others (gather.go). Then the entry goes through four stages on every keeper:
//
//   - committed: Raft knows that a majority holds it.
//   - decided: the replica has worked out whether it takes effect, and has handed it to the driver (decide.go).
//   - applied: the driver has put it in the state.
//   - confirmed: a majority has pledged it, which each does once it is committed on disk and, as a rule, applied there. Only now may it be acknowledged.
//
// # Incarnations, histories and eras
//
// An incarnation is one life of a keeper's process. It is named by the index of the entry that began it.
// A history is one line of versions, named by a random number. A restore from a backup begins another,
// and keepers of two histories ignore each other. An era is a part of a history in which the log's time
// never falls. Quota starts afresh when either changes, and calls the pair an epoch (replog.Epoch).
// An entry's version is its index, until a recovery skips some (skip.go).
//
// # Where this goes beyond the library
//
// The Raft is go.etcd.io/raft/v3, unmodified. But this package uses it in ways that its documentation
// does not cover, and each rests on how the library behaves today. Whoever upgrades it should check the
// list below against the library's changes. Then run this package's tests, where a transcript shows any
// change in an election, and `go test ./lab/sim -seeds 5000`.
//
//  1. Only the leader is ticked (election.go). Followers campaign in turns, by Campaign. With CheckQuorum a
//     follower refuses votes until its election timer has run out, and ours never runs, so ForgetLeader ends
//     that. Check that a follower needs no ticks for anything else, and that ForgetLeader still frees its vote.
//
//  2. Messages are injected with no sender (inject in fetch.go), and Raft's replies to them are dropped.
//     Check that Step accepts a From of zero, takes that as "no leader", and does the following.
//     An append of committed entries, which any peer may supply, is appended and raises the commit index.
//     A snapshot that is only a position resets the log, and is refused if the log already has that entry or the
//     keeper is not in its configuration. An empty append with a higher term raises the term and clears the vote,
//     which is how a recovering keeper moves past votes that it may have forgotten (restart.go), and how a slow
//     leader is deposed (watch.go). Check that such an append also makes a leader step down.
//
//  3. A follower replays an empty append at index zero in the leader's name (tellLeader in fetch.go).
//     Check that an append below the commit index is still answered with the commit index.
//
//  4. The leader never sends a snapshot, because storage always says that one is temporarily unavailable
//     (journal.go). A keeper pulls its own. Check that the leader goes on sending heartbeats to such a follower,
//     and resumes its appends when the follower reports an index that is in the log.
//
//  5. A keeper may come back with less than it had acknowledged, which Raft takes to be impossible. A heartbeat
//     with a commit index beyond the log would make it panic. So a waiting keeper's Raft sees no message from a peer
//     until it has fetched past all that it can have acknowledged, or has moved to a term in which no leader knows
//     it (restart.go), or has shown that it has lost nothing (resume.go). Check that a new leader still starts with no knowledge of its followers.
//
//  6. Only the types of message in mayTakePart reach Raft, so there is no transfer of leadership, no ReadIndex and
//     no forwarding. A type that a new version needs must be added there. Proofs and proposals have messages of their own.
//
//  7. The commit index is made durable, which Raft does not ask for: the driver syncs every Write. Proofs and
//     acknowledgements rest on it (report.go). Check that every rise of the index still comes in a MsgStorageAppend.
//
//  8. A request for votes is held back until the candidate's term is durable (drain in replica.go). Check that it still
//     comes before that MsgStorageAppend in the same Ready, or it will be dropped.
//
//  9. An append is not sent again while its first copy may be on its way (sendRaft, lane.go), and a leader that hears
//     no majority sends nothing. A busy follower is sent one heartbeat in four. To Raft all of these look like loss.
//     Check that it still repeats a probe of its own accord.
//
//  10. Voters change only through an explicit joint configuration, which is left later than Raft would leave it
//     (considerReconfiguring in election.go). The configuration is kept with the state, and is given to Raft at a
//     start as if it were that of the log's first entry (openJournal). Check that Raft takes it from there and
//     applies no change of configuration at or below Config.Applied.
package replica
