/*
 * Who must sponsor a keeper that resumes, among five voters. resume.pml has Raft, and only three. Here keeper 0 runs again and again, each time on
 * any disk that it ever had, and the others restart at will. It may resume only on the disk of the last run that took part, since Raft is then safe as it is.
 *
 * Each of these takes a rule out, and must lead to a counterexample:
 *   -DNO_NAMES          any two of the others will do, and not only those that the disk names
 *   -DNO_SAME_PROCESS   a sponsor that has restarted still counts
 *   -DNO_MAJORITY       one sponsor is enough
 */

#define RUNS 3

#define bit(k)   (1 << (k))
#define count(s) (((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))

byte life = 1;          /* keeper 0's present one */
bool current = true;   /* it has begun in the log */
byte lastToTakePart = 1;

byte stopped, named;   /* the mark on a copy of its disk: the run that stopped, and its sponsors */
byte renewed;          /* the keepers that have restarted since that stop */
byte heir[5];          /* the first later run that each has heard */
byte spoilt;           /* those whose logs begin a later run than stopped, but for the present one */
byte holders;          /* those whose logs begin the present run */
byte heard, sponsored; /* by the present run */

#ifdef NO_SAME_PROCESS
#define isSame(k) true
#else
#define isSame(k) ((renewed & bit(k)) == 0)
#endif

#ifdef NO_NAMES
#define isSponsored (count(sponsored) >= 2)
#else
#define isSponsored ((sponsored & named) == named)
#endif

inline startAgain() { life++; current = false; spoilt = spoilt | holders; holders = 0; heard = 0; sponsored = 0 }

active [4] proctype other() {
    byte k = _pid + 1;
end: do
    :: d_step { stopped != 0 && !current ->
            heard = heard | bit(k);
            heir[k] = (heir[k] == 0 -> life : heir[k]);
            if
            :: heir[k] == life && (spoilt & bit(k)) == 0 && isSame(k) -> sponsored = sponsored | bit(k)
            :: else
            fi
        }
    :: d_step { stopped != 0 && !current -> holders = holders | bit(k) }
    /* It is current again, so it has whatever was committed, but it has forgotten whom it heard. */
    :: d_step { stopped != 0 -> renewed = renewed | bit(k); heir[k] = 0 }
    od
}

active proctype keeper() {
end: do
#ifdef NO_MAJORITY
    :: d_step { stopped == 0 -> stopped = life; named = bit(1); startAgain() }
#else
    :: d_step { stopped == 0 -> stopped = life; named = bit(1) | bit(2); startAgain() }
#endif
    :: d_step { stopped != 0 && life < RUNS -> startAgain() }
    :: d_step { !current && count(holders) >= 3 -> lastToTakePart = life; current = true }
    :: d_step { !current && count(heard) == 4 -> lastToTakePart = life }
    :: d_step { !current && stopped != 0 && isSponsored ->
            assert(lastToTakePart == stopped || lastToTakePart == life);
            lastToTakePart = life
        }
    od
}
