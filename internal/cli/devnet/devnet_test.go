package devnet

import (
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/pki/apicert"
)

func deriveNetwork(t *testing.T, seed byte) *Network {
	n, err := NewNetwork(Plan{Name: "test", Seed: [32]byte{seed}, Organizations: ListOrganizations(2)})
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestEqualPlansGiveInterchangeableNetworks(t *testing.T) {
	first, second := deriveNetwork(t, 1), deriveNetwork(t, 1)
	if first.Roster.NetworkID() != second.Roster.NetworkID() ||
		first.Roster.NetworkID() == deriveNetwork(t, 2).Roster.NetworkID() {
		t.Fatal("the network ID is not a function of the seed")
	}
	issuer, verifier := first.Organizations[0], second.Organizations[0]
	if issuer.Token != verifier.Token || issuer.Token == first.Organizations[1].Token ||
		issuer.Credential != verifier.Credential {
		t.Error("tokens and credentials are not a function of the seed and the organization")
	}
	certificate, err := apicert.Issue(issuer.APIAuthority, []string{"192.0.2.1", "node.example"}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(verifier.APIAuthority.Leaf)
	for host, expected := range map[string]bool{"192.0.2.1": true, "node.example": true, "other.example": false} {
		if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); (err == nil) != expected {
			t.Errorf("verification for %s returned %v", host, err)
		}
	}
}

func TestFreeAddressesAreHandedOutOnce(t *testing.T) {
	addresses, err := FindFreeAddresses(5)
	if err != nil || len(slices.Compact(addresses)) != 5 {
		t.Fatalf("found %v, %v", addresses, err)
	}
	for _, address := range addresses {
		if reserveAddress(address) == nil {
			t.Errorf("%s was reserved twice", address)
		}
	}
}
