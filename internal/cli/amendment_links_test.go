package cli

import "testing"

func TestOutboundOnlyMemberFromTheCommandLine(t *testing.T) {
	c := createNetwork(t)
	c.expectSuccess("key generate d.key", "")
	const joinCommand = "member join-file --name d --role bank --root-key d.key -o d.join"
	c.expectFailure(joinCommand, "--outbound-only, is required")
	c.expectFailure(joinCommand+" --outbound-only=false", "--outbound-only, is required")
	c.expectFailure(joinCommand+" --outbound-only --endpoint d:1,d:2,d:3", "none of the others")
	c.expectSuccess(joinCommand+" --outbound-only", "member ID")

	c.expectSuccess("amendment propose admit d.join -o unsigned.json"+rosterArguments, "endpoints none (outbound-only)")
	const showCommand = "amendment show unsigned.json" + rosterArguments
	c.expectSuccess(showCommand, "opens 3 and closes 0")
	c.expectSuccess(showCommand+" --member d", "opens 3 and closes 0")
	c.expectSuccess(showCommand+" --member B",
		"opens 1 and closes 0 in the given roster, with degree 20 LINK DIALER ACCEPTOR ENDPOINTS opens d b b:1 b:2 b:3")
	c.expectSuccess(showCommand+" --degree 2", "opens 2 and closes 1")
	c.expectSuccess(showCommand+" --degree 0", "opens 0 and closes 0")
	c.expectSuccess(showCommand+" --json", `"dialer_name":"d"`)
	c.expectFailure(showCommand+" --member e", "unknown member")
	c.expectFailure(showCommand+" --degree -1", "expected 0 to 100")

	c.passAmendment("1.json", "admit d.join", "a", "b")
	c.expectSuccess("member list"+rosterArguments, "d bank active none (outbound-only)")
	c.expectSuccess("member update-endpoints --root-key c.key --outbound-only -o update.json"+rosterArguments, "")
	c.expectSuccess("amendment show update.json --member d"+rosterArguments, "closes d c c:1 c:2 c:3")
}
