/*
 * A keeper that stopped cleanly resumes on its sponsor's word, with no floor and no new term (replica/resume.go). This is restart.pml,
 * in which keeper 0 stops cleanly, runs again by any route, and is then rolled back to the disk that the stop left.
 *
 * Each of these takes a rule out, and must lead to a counterexample:
 *   -DNO_ONCE   a sponsor speaks for a second process too
 *   -DNO_TAIL   a sponsor ignores an entry in its log that begins a run which it never heard
 */

#define CLEAN_STOP
#ifndef TERMS
#define TERMS 2 /* it holds with 3 too, over 34M states */
#endif

#if defined(NO_ONCE)
#define SPONSORS_THIRD !begins(log[1])
#elif defined(NO_TAIL)
#define SPONSORS_THIRD !heardSecond
#else
#define SPONSORS_THIRD (!heardSecond && !begins(log[1]))
#endif

#include "restart.pml"
