package apiport

// ScaleDown returns limits with the same proportions under which the port holds about connectionCount connections,
// or l itself if it allows fewer.
func (l Limits) ScaleDown(connectionCount int) Limits {
	total := l.LargeWindow + l.SmallWindow + l.Refused
	if total <= connectionCount {
		return l
	}
	for _, count := range []*int{&l.LargeWindow, &l.SmallWindow, &l.Refused} {
		*count = max(1, *count*connectionCount/total)
	}
	return l
}
