package ledger

import nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"

// Keepers of two builds apply the same entries during an upgrade, and gates of two builds derive shares from the same rows.
// So whatever is new in a format waits until the ledger has followed the cluster there.

// InFormat8 reports whether the cluster may have nodes that know nothing of format 9. It is true until the ledger has been loaded.
func (d *Deal) InFormat8() bool { return d.format < 9 }

// BeforeFormat10 reports whether the cluster may have nodes that know nothing of format 10. It is true until the ledger has been loaded.
func (d *Deal) BeforeFormat10() bool { return d.format < 10 }

func (e Entry) format() uint32 {
	switch {
	case e.InFormat8:
		return 8
	case e.BeforeFormat10:
		return 9
	}
	return 10
}

// followFormat is called at the start of each entry. It tells gates the format when that rises, and when an epoch begins.
func (l *Ledger) followFormat(e Entry) {
	format := e.format()
	if l.format >= format {
		return
	}
	if newEpoch := l.format < 8; newEpoch && len(l.accounts) > 0 {
		l.editsFrom = l.time
	}
	if l.format >= 8 && format >= 10 {
		l.loseCountsOfOldFormats()
	}
	l.setFormat(format)
	l.keepersChanged = l.keepersChanged || !e.InFormat8 // a large region can now have owners
	l.long.Update().Format = format
}

func (l *Ledger) setFormat(format uint32) {
	l.format = format
	l.updateDeal(&nodev1.LedgerUpdate{Long: &nodev1.LongUpdate{Format: format}})
}
