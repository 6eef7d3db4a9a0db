/*
 * The restart rule, on a small Raft. At any moment keeper 0 may come back with an empty disk or an
 * old copy of it, while the votes and acknowledgements that it gave live on in the others. Still no
 * term may have two leaders, and no committed entry may be replaced.
 *
 * A keeper that withholds its state from an empty one only delays a fetch, which here may come at any
 * time or never. The simulation checks that rule, since it takes a majority of disks to be lost.
 *
 * Each of these takes a rule out, and must lead to a counterexample:
 *   -DNO_RESTART_RULE   take part straight after a start
 *   -DNO_FLOOR          when recovering, support any candidate
 *   -DNO_NEW_TERM       when recovering, stay in the highest term heard of
 *
 * resume.pml plays this model with a clean stop.
 */

#define N       3
#ifndef TERMS
#define TERMS   3
#endif
#define ENTRIES 3

/* A log is a number with a digit for each entry, the last one lowest. A digit is the entry's term,
 * doubled, plus one if it begins keeper 0's new run. */
#define length(l)      ((l) >= 64 -> 3 : ((l) >= 8 -> 2 : ((l) > 0 -> 1 : 0)))
#define lastTerm(l)    (((l) & 7) >> 1)
#define merit(l)       (lastTerm(l) * 4 + length(l))
#define extends(l, p)  (length(l) >= length(p) && (l) >> 3 * (length(l) - length(p)) == (p))
#define begins(l)      (((l) & 73) != 0)
#define bit(k)         (1 << (k))
#define majority(s)    ((s) != 0 && ((s) & ((s) - 1)) != 0)

mtype = { follower, candidate, leader, waiting, recovering, current };

byte  term[N];
bool  voted[N];
short log[N];
mtype role[N] = follower;
byte  backers[N];      /* a candidate's votes, or who holds a leader's whole log */

bool  copied, restarted;
byte  oldTerm;         /* the copy of keeper 0's disk */
bool  oldVoted;
short oldLog;
mtype standing = current;
byte  heard, floor, highest;

#ifdef CLEAN_STOP
bool  rolledBack;      /* keeper 0 is in its third run, on the disk that its first left */
bool  heardSecond;     /* its sponsor, keeper 1, has heard the second */
#else
#define rolledBack false
#endif

short committed;
byte  committedIn, led; /* led has a bit for each term that has had a leader */

#define me    _pid
#define left  ((me + 1) % N)
#define right ((me + 2) % N)

#define takesPart(k) (k != 0 || standing != waiting)
#ifdef NO_FLOOR
#define supports(k, l) takesPart(k)
#else
#define supports(k, l) (k != 0 || standing == current || standing == recovering && merit(l) >= floor)
#endif

inline reach(k, t) {
    if
    :: t > term[k] -> term[k] = t; voted[k] = false; role[k] = follower; backers[k] = 0
    :: else
    fi
}

inline take(k, l) {
    role[k] = follower; backers[k] = 0;
    log[k] = (extends(log[k], l) -> log[k] : l)
}

inline append(digit) { log[me] = log[me] << 3 | digit; backers[me] = bit(me) }

#define grants(k) (role[me] == candidate && (term[me] > term[k] || term[me] == term[k] && !voted[k]) && \
                   merit(log[me]) >= merit(log[k]) && supports(k, log[me]))
#define accepts(k) (role[me] == leader && term[me] >= term[k] && takesPart(k))

inline vote(k) { reach(k, term[me]); voted[k] = true; backers[me] = backers[me] | bit(k) }
inline copy(k) { reach(k, term[me]); take(k, log[me]); backers[me] = backers[me] | bit(k) }

/* A vote and its arrival are separate steps, so that the voter can restart in between. */
active [N] proctype keeper() {
end: do
    :: d_step { term[me] < TERMS && supports(me, log[me]) ->
            term[me]++; voted[me] = true; role[me] = candidate; backers[me] = bit(me) }
    :: d_step { grants(left)  -> vote(left) }
    :: d_step { grants(right) -> vote(right) }
    :: d_step { role[me] == candidate && majority(backers[me]) ->
            assert((led & bit(term[me])) == 0);
            led = led | bit(term[me]); role[me] = leader; backers[me] = bit(me) }

    :: d_step { role[me] == leader && length(log[me]) < ENTRIES -> append(2 * term[me]) }
    :: d_step { role[me] == leader && length(log[me]) < ENTRIES && standing != current && !rolledBack -> append(2 * term[me] + 1) }
    :: d_step { accepts(left)  -> copy(left) }
    :: d_step { accepts(right) -> copy(right) }
    :: d_step { role[me] == leader && majority(backers[me]) && lastTerm(log[me]) == term[me] ->
            assert(extends(log[me], committed) || extends(committed, log[me]));
            if
            :: length(log[me]) > length(committed) -> committed = log[me]; committedIn = term[me]
            :: else
            fi
        }

    /* Any keeper may fetch what is committed. */
    :: d_step { role[me] != leader && committed != 0 ->
            reach(me, committedIn); take(me, committed);
            if
            :: me == 0 && begins(committed) && !rolledBack -> standing = current; heard = 0; floor = 0; highest = 0
            :: else
            fi
        }
    od
}

inline hear(k) {
    heard = heard | bit(k);
#ifdef CLEAN_STOP
    heardSecond = heardSecond || k == 1;
#endif
    floor = (merit(log[k]) > floor -> merit(log[k]) : floor);
    highest = (term[k] > highest -> term[k] : highest)
}

active proctype disk() {
end: do
#ifdef CLEAN_STOP
    :: d_step { !restarted ->
            oldTerm = term[0]; oldVoted = voted[0]; oldLog = log[0];
            restarted = true; role[0] = follower; backers[0] = 0; standing = waiting
        }
    :: d_step { restarted && !rolledBack ->
            term[0] = oldTerm; voted[0] = oldVoted; log[0] = oldLog; role[0] = follower; backers[0] = 0;
            rolledBack = true; oldTerm = 0; oldVoted = false; oldLog = 0; standing = waiting; heard = 0; floor = 0; highest = 0
        }
    :: d_step { standing == waiting && (!rolledBack || SPONSORS_THIRD) ->
            heardSecond = true; standing = recovering; heard = 0; floor = 0; highest = 0
        }
#else
    :: d_step { !copied && !restarted -> copied = true; oldTerm = term[0]; oldVoted = voted[0]; oldLog = log[0] }
    :: d_step { !restarted ->
            term[0] = oldTerm; voted[0] = oldVoted; log[0] = oldLog; role[0] = follower; backers[0] = 0;
            restarted = true; copied = false; oldTerm = 0; oldVoted = false; oldLog = 0;
#ifndef NO_RESTART_RULE
            standing = waiting
#endif
        }
#endif
    :: d_step { standing == waiting && !rolledBack -> hear(1) }
    :: d_step { standing == waiting && !rolledBack -> hear(2) }
    :: d_step { standing == waiting && heard == 6 && highest < TERMS ->
#ifndef NO_NEW_TERM
            highest++;
#endif
            reach(0, highest); standing = recovering; heard = 0; highest = 0
        }
    od
}
