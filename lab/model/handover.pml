/*
 * One window's units, while gates lend them, stop, die and restart.
 *
 * Gates 0 and 1 are each dealt one unit. A gate may spend a unit, send it to another gate in a frame, or
 * stop and leave its units in the log as a deposit. The network may repeat a frame, hold it back or lose it.
 * Gate 2 and gate 3 are later incarnations, which the window's roster does not list.
 *
 * Each of these takes a rule out, and must lead to a counterexample:
 *   -DNO_WITHDRAWAL    a gate keeps the units that it sends or deposits
 *   -DNO_SEQUENCE      a frame is taken as often as it arrives
 *   -DNO_ADDRESS       a frame is taken by a later incarnation of the gate that it was for
 *   -DNO_INCARNATION   a gate that restarts derives the opening of its last incarnation
 *   -DNO_ONE_DELIVERY  the log gives a deposit to every new gate
 *   -DNO_FORFEIT       a gate takes back a frame that has had no answer
 */

#define LIMIT  2
#define FRAMES 3

#define up(g)        (alive >> (g) & 1)
#define successor(g) ((g) + 2)

byte alive = 3;              /* as bits */
byte units[4] = { 1, 1, 0, 0 };
byte spent, deposit;

byte sent;                   /* each frame carries one unit */
byte sender[FRAMES], to[FRAMES];
byte seen[4];                /* the frames that each gate has taken, as bits */

#ifdef NO_WITHDRAWAL
#define withdraw(n) skip
#else
#define withdraw(n) units[_pid] = units[_pid] - (n)
#endif
#ifdef NO_SEQUENCE
#define fresh(f) true
#else
#define fresh(f) !(seen[_pid] >> (f) & 1)
#endif
#ifdef NO_ADDRESS
#define mine(f) (to[f] % 2 == _pid % 2)
#else
#define mine(f) (to[f] == _pid)
#endif

inline send(g) {
    d_step { up(_pid) && _pid != g && units[_pid] > 0 && sent < FRAMES -> withdraw(1); sender[sent] = _pid; to[sent] = g; sent++ }
}

inline receive(f) {
    d_step { up(_pid) && f < sent && mine(f) && fresh(f) && units[_pid] <= LIMIT -> seen[_pid] = seen[_pid] | 1 << f; units[_pid]++ }
}

active [4] proctype gate() {
end: do
    :: d_step { up(_pid) && units[_pid] > 0 -> units[_pid]--; spent++; assert(spent <= LIMIT) }
    :: send(0)
    :: send(1)
    :: send(2)
    :: send(3)
    :: receive(0)
    :: receive(1)
    :: receive(2)
#ifdef NO_FORFEIT
    :: d_step { up(_pid) && sent > 0 && sender[0] == _pid && fresh(0) -> seen[_pid] = seen[_pid] | 1; units[_pid]++ }
#endif
    :: d_step { up(_pid) && units[_pid] > 0 && deposit <= LIMIT -> deposit = deposit + units[_pid]; withdraw(units[_pid]) }
    :: d_step { /* it ends, having handed over or not, and its next incarnation joins the roster */
            up(_pid) && _pid < 2 ->
            alive = alive & ~(1 << _pid) | 1 << successor(_pid);
            units[_pid] = 0;
#ifdef NO_INCARNATION
            units[successor(_pid)] = 1;
#endif
            units[successor(_pid)] = units[successor(_pid)] + deposit;
#ifndef NO_ONE_DELIVERY
            deposit = 0
#endif
        }
    od
}
