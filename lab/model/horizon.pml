/*
 * A change of the deal of quota: announce, seal, and the horizons that come with proofs. Raft is taken on
 * trust, so the log is a count of committed entries. Entry 1 announces the change, and entry 2 seals it.
 *
 * Each window has one unit. The old deal deals it to gate 0, and the new one to gate 1. The voters' clocks
 * are as wrong as they like, and gates open any window that they may. No unit may be spent by both gates.
 *
 * Each of these takes a rule out, and must lead to a counterexample:
 *   -DNO_HORIZON     a gate opens windows beyond its horizon
 *   -DNO_COVER       a horizon counts before the gate has the entries that its voters had committed
 *   -DNO_RATCHET     a voter's horizon may fall
 *   -DNO_MAJORITY    a seal goes by one voter's answer
 *   -DNO_SEAL        a change comes into force at the time that was announced
 *   -DNO_LOWER       until the seal, a gate goes by the new deal and not by the lower of the two
 */

#define VOTERS  3
#define WINDOWS 2            /* they start at the times 1 to WINDOWS */
#define NONE    255

#define ANNOUNCED 1
#define SEALED    2

#define lower(a, b)  ((a) < (b) -> (a) : (b))
#define higher(a, b) ((a) > (b) -> (a) : (b))

byte committed;
byte from[SEALED + 1];       /* when the new deal comes into force, as each entry has it */

byte disk[VOTERS], horizon[VOTERS];
/* The highest horizon that each voter gave while it lacked the announcement. */
byte before[VOTERS];
/* The horizon that each voter first gave once it had the announcement. */
byte first[VOTERS] = NONE;

byte fed[2];                 /* each gate's index */
byte may[2];                 /* its horizon, while it lacks the announcement; no later change could need one */
byte spent[2];               /* the windows that each gate has spent, as bits */

#ifdef NO_COVER
#define counted(v) horizon[v]
#else
#define counted(v) before[v]
#endif
#define proven(v) lower(counted(v), counted((v + 1) % VOTERS))

#ifdef NO_MAJORITY
#define other(v) (v)
#else
#define other(v) ((v + 1) % VOTERS)
#endif

#ifdef NO_HORIZON
#define within(w) true
#else
#define within(w) (fed[g] >= ANNOUNCED || (w) <= may[g])
#endif

#ifdef NO_LOWER
#define sure(g) (fed[g] >= ANNOUNCED)
#else
#define sure(g) (fed[g] == SEALED)
#endif
#define old(g, w)   (fed[g] == 0 || (w) < from[fed[g]])
#define dealt(g, w) (g == 0 && old(g, w) || g == 1 && sure(g) && !old(g, w))

active [VOTERS] proctype voter() {
end: do
    :: d_step { disk[_pid] == 0 && committed > 0 -> disk[_pid] = ANNOUNCED }
    :: d_step { horizon[_pid] < WINDOWS -> horizon[_pid]++ }
#ifdef NO_RATCHET
    :: d_step { horizon[_pid] > 0 -> horizon[_pid]-- }
#endif
    :: d_step { /* it answers a round */
            before[_pid] = (disk[_pid] == 0 -> higher(before[_pid], horizon[_pid]) : before[_pid]);
            first[_pid] = (disk[_pid] >= ANNOUNCED && first[_pid] == NONE -> horizon[_pid] : first[_pid])
        }
    :: d_step { /* the leader seals, on the answers of this voter and the next */
            committed == ANNOUNCED && first[_pid] != NONE && first[other(_pid)] != NONE ->
#ifdef NO_SEAL
            from[SEALED] = from[ANNOUNCED];
#else
            from[SEALED] = higher(from[ANNOUNCED], higher(first[_pid], first[other(_pid)]) + 1);
#endif
            committed = SEALED
        }
    od
}

/* The log's time may lag by any amount, so the announcement may name any time. */
active proctype log() {
    if
    :: d_step { from[ANNOUNCED] = 1; committed = ANNOUNCED }
    :: d_step { from[ANNOUNCED] = 2; committed = ANNOUNCED }
    fi
}

/* A proof from the answers of a voter and the next. Gate 1 has nothing of the old deal, so it needs none. */
inline prove(v) {
    d_step { g == 0 && fed[g] == 0 && proven(v) > may[g] -> may[g] = proven(v) }
}

inline spend(w) {
    d_step { within(w) && dealt(g, w) -> spent[g] = spent[g] | 1 << w; assert(!(spent[0] & spent[1])) }
}

active [2] proctype gate() {
    byte g = _pid - VOTERS - 1;
end: do
    :: d_step { fed[g] < committed -> fed[g]++ }
    :: prove(0)
    :: prove(1)
    :: prove(2)
    :: spend(1)
    :: spend(2)
    od
}
