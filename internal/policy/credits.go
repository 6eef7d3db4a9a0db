package policy

import (
	"errors"
	"fmt"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// validBalance judges what a limit with forever may not have.
func validBalance(l *tollgatev1.Limit) error {
	switch {
	case !l.GetForever():
	case l.WindowSeconds != 0 || l.CalendarMonth || l.Open:
		return errors.New("forever: it takes the place of a window, so leave out windowSeconds, calendarMonth and open")
	case l.Limit != 0:
		return errors.New("limit: a prepaid balance gets its units only from grants, so that no edit can make any: write 0, and then use grantUnits or `tollgate limit grant`")
	case l.Burst != 0:
		return errors.New("burst: a prepaid balance does not refill, so leave that out")
	case l.Per != "":
		return errors.New("per: a prepaid balance belongs to the whole tenant; for one key's own, set key")
	}
	return nil
}

func validGrant(g *tollgatev1.Grant) error {
	if g.GetUnits() < 1 || g.GetUnits() > MaxUnits {
		return fmt.Errorf("units: must be from 1 to %d", uint64(MaxUnits))
	}
	return validGrantRef(&tollgatev1.GrantRef{Tenant: g.Tenant, Limit: g.Limit, Id: g.Id})
}

func validGrantRef(g *tollgatev1.GrantRef) error {
	switch {
	case g.GetId() == "":
		return errors.New("id: name the grant, as after the payment that it is for, so that it counts once however often it is sent")
	case HoldsCredential(g.Id):
		return errors.New("id: it holds a key or a token, which every reader of the audit trail would see")
	}
	return first(validName("tenant", g.Tenant), field("limit", validLimitName(g.Limit)), validName("id", g.Id))
}
