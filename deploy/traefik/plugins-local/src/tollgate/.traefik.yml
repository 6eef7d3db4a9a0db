displayName: Tollgate
type: middleware
import: tollgate
summary: Gives the client the headers of a gate's allow.
testData: {headers: [RateLimit]}
