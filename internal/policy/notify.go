package policy

import (
	"errors"
	"fmt"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

const (
	maxNotify = 10
	// leastNotifyWindow is in seconds. A shorter window could be over before its event, and would fill the log with reports.
	leastNotifyWindow = 10
)

func validNotify(l *tollgatev1.Limit) error {
	switch {
	case l.Burst > 0:
		return errors.New("a bucket has no window to spend a percentage of: leave out notify or burst")
	case l.Per != "":
		return errors.New("there are no events for single subjects: leave out notify or per")
	case !l.CalendarMonth && !l.Forever && l.WindowSeconds < leastNotifyWindow:
		return fmt.Errorf("it needs a window of %d s or more", leastNotifyWindow)
	case len(l.Notify) > maxNotify:
		return fmt.Errorf("there are %d percentages, and may be %d", len(l.Notify), maxNotify)
	}
	last := uint32(0)
	for _, percent := range l.Notify {
		if percent <= last || percent > 100 {
			return errors.New("write percentages from 1 to 100, in rising order, such as 80 and 100")
		}
		last = percent
	}
	return nil
}
