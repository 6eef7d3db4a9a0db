package scenario

func (f *flaws) holds(s *Scenario, l Limit) {
	f.require(s.Clients.Settle || !l.Open && !l.FreeOnFailure, "limit %s: open and free_on_failure need `clients: {settle: true}`", l.Name)
}

func (f *flaws) settling(s *Scenario) {
	f.require(s.Clients.Settle || !s.Clients.Excesses, "clients: excesses needs settle")
	if !s.Clients.Settle {
		return
	}
	f.require(s.Clients.Protocol != Envoy, "clients: those that speak Envoy's protocol cannot settle")
	for _, t := range s.Tenants {
		f.require(t.Calls.CostUpTo == 0, "tenant %s: where clients settle, calls give no cost beforehand", t.Name)
	}
}
