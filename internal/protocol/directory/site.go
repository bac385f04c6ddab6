package directory

// FindSite returns the site of the named node. It is empty if the node has no label or is in no topology.
func (s *Store) FindSite(nodeName string) string {
	operator, err := ParseNodeOperator(nodeName)
	if err != nil {
		return ""
	}
	return s.Topology(operator).FindNode(nodeName).GetSite()
}

// ListSites returns the distinct sites of the nodes, sorted by name. The caller must not modify the result.
func (t *Topology) ListSites() []string { return t.sites }
