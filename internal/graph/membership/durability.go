package membership

// IsDurable reports whether every document that was added is saved and in effect.
func (r *Registry) IsDurable() bool { return r.latest == r.State() }
