package store

import (
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// An edit may ask to be refused if what it is based on has changed. That goes by sections. A section is a plan, an issuer, or a
// tenant with its rules and limits, since the edit may rely on one rule while it changes another. The rules for all are the tenant "".
//
// What a tenant's token changes does not count against an operator, or a tenant could keep an operator's edit from ever being saved.

// sectionsOf returns the sections that some changes touch, each once, as the things that stand for them.
func sectionsOf(changes []*tollgatev1.Change) (sections []Thing) {
	seen := map[Thing]bool{}
	for _, c := range changes {
		tenant, keyID := Subject(c)
		if keyID != "" || c.GetSuspendTenant() != nil || c.GetResumeTenant() != nil { // no edit of a section undoes these
			continue
		}
		section := ThingOf(c)
		switch section.table() {
		case tenants, plans, issuers:
		case rules, limits:
			section = TenantThing(tenant)
		default:
			continue
		}
		if !seen[section] {
			sections, seen[section] = append(sections, section), true
		}
	}
	return sections
}

// stampRow holds the version that last changed a section: among operators' edits, or with byTenant among its tenant's own.
func stampRow(section Thing, byTenant bool) []byte {
	if byTenant {
		return sectionEdits.row([]byte{0}, []byte(section))
	}
	return sectionEdits.row([]byte(section))
}

// vetCondition refuses an edit that has been overtaken. It runs in the log, so no change can slip in between.
func (t *txn) vetCondition(onlyTenant string, e *nodev1.Edit) Result {
	if e.IfUnchangedSince == nil {
		return Result{}
	}
	if began := t.readNumber(sectionEdits.row()); began > e.GetIfUnchangedSince() {
		return refuse(Precondition, "the cluster was migrated at version %d, after the policy was read for this edit: try again", began)
	}
	for _, section := range sectionsOf(e.Changes) {
		version := t.readNumber(stampRow(section, false))
		if onlyTenant != "" {
			version = max(version, t.readNumber(stampRow(section, true)))
		}
		if version > e.GetIfUnchangedSince() {
			if section == TenantThing("") {
				section = TenantThing("*")
			}
			return refuse(Precondition, "%s was changed at version %d, after it was read for this edit: look at that change, and try again", section, version)
		}
	}
	return Result{}
}

func (t *txn) stampSections(onlyTenant string, changes []*tollgatev1.Change) {
	for _, section := range sectionsOf(changes) {
		t.set(stampRow(section, onlyTenant != ""), number(t.entry.Index))
	}
}
