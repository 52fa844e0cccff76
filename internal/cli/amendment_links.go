package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/roster"
)

// linkFlags selects the links that 'lace amendment show' lists.
type linkFlags struct {
	degree int
	member string
}

// linkChanges is the effect of an amendment on the derived mesh.
type linkChanges struct {
	Degree int           `json:"degree"`
	Opened []linkSummary `json:"opened"`
	Closed []linkSummary `json:"closed"`
}

type linkSummary struct {
	Dialer       block.MemberID `json:"dialer"`
	DialerName   string         `json:"dialer_name"`
	Acceptor     block.MemberID `json:"acceptor"`
	AcceptorName string         `json:"acceptor_name"`
	Endpoints    []string       `json:"endpoints"`
}

func addLinkFlags(command *cobra.Command) *linkFlags {
	flags := &linkFlags{}
	command.Flags().IntVar(&flags.degree, "degree", config.DefaultDegree, "the network's mesh.degree")
	command.Flags().StringVar(&flags.member, "member", "", "list only the links of this `member`")
	return flags
}

func (f *linkFlags) listLinkChanges(members *roster.Roster, change roster.Change) (*linkChanges, error) {
	if f.degree < 0 || f.degree > config.MaxDegree {
		return nil, fmt.Errorf("--degree is %d, expected 0 to %d", f.degree, config.MaxDegree)
	}
	isSelected := func(id block.MemberID, name string) bool {
		return f.member == "" || f.member == id.String() || roster.EqualNames(f.member, name)
	}
	isApplicant := change.Admit != nil && isSelected(change.Admit.Member.ID(), change.Admit.Member.Name)
	if f.member != "" && !isApplicant && len(members.FindMemberIDs(f.member)) == 0 {
		return nil, fmt.Errorf("--member: %w %q", roster.ErrUnknownMember, f.member)
	}
	summarizeLinks := func(links []roster.Link) []linkSummary {
		summaries := []linkSummary{}
		for _, link := range links {
			dialer, acceptor := link.Dialer, link.Acceptor
			if isSelected(dialer.ID, dialer.Name) || isSelected(acceptor.ID, acceptor.Name) {
				summaries = append(summaries, linkSummary{dialer.ID, dialer.Name, acceptor.ID, acceptor.Name, acceptor.Endpoints})
			}
		}
		return summaries
	}
	var opened, closed []roster.Link
	if f.degree > 0 {
		opened, closed = members.ListLinkChanges(change, f.degree)
	}
	return &linkChanges{f.degree, summarizeLinks(opened), summarizeLinks(closed)}, nil
}

func (c *linkChanges) printTable(w io.Writer) {
	fmt.Fprintf(w, "links\topens %d and closes %d in the given roster, with degree %d\n",
		len(c.Opened), len(c.Closed), c.Degree)
	if len(c.Opened)+len(c.Closed) > 0 {
		fmt.Fprintln(w, "\nLINK\tDIALER\tACCEPTOR\tENDPOINTS")
	}
	printRows := func(action string, links []linkSummary) {
		for _, link := range links {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", action, link.DialerName, link.AcceptorName, formatEndpoints(link.Endpoints))
		}
	}
	printRows("opens", c.Opened)
	printRows("closes", c.Closed)
}
