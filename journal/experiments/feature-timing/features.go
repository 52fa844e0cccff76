//go:build ignore

package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

var (
	historyCount = flag.Int("history", 100_000, "records of 1 KiB that the mode features appends first, at least 100,000")
	selection    = flag.String("features", "", "regular expression that selects features by name")
)

type service = lacev1.LaceServiceClient

// trial is one use of a feature. It lacks call or command if that interface does not have the feature.
type trial struct {
	call    func(service)
	command []any
}

type feature struct {
	name    string
	prepare func(scale int) trial // untimed; runs before every call
}

func timeFeatures(profile client.Profile, clients []*client.Client) {
	directory := must(os.MkdirTemp("", "feature-timing"))
	defer os.RemoveAll(directory)
	services := []service{
		dial(profile, false, connecthttp.WithProtoJSON()),
		dial(profile, true, connecthttp.WithGRPC()),
		clients[0],
		nil,
	}
	const repeatCount = 5
	for _, each := range newFeatures(clients[0], clients[1], directory) {
		if !regexp.MustCompile(*selection).MatchString(each.name) {
			continue
		}
		fmt.Printf("%-34s", each.name)
		for _, scale := range []int{1, 10} {
			fmt.Print(" |")
			for _, s := range services {
				var times []time.Duration
				for range repeatCount {
					timed := each.prepare(scale)
					start := time.Now()
					if s != nil && timed.call != nil {
						timed.call(s)
					} else if s == nil && timed.command != nil {
						runCommand(timed.command)
					} else {
						break
					}
					times = append(times, time.Since(start))
				}
				slices.Sort(times)
				if len(times) == 0 {
					fmt.Printf(" %7s", "-")
				} else {
					fmt.Printf(" %7.1f", times[repeatCount/2].Seconds()*1000)
				}
			}
		}
		fmt.Println()
	}
}

// runCommand runs the lace binary beside this one.
func runCommand(arguments []any) {
	command := exec.Command(filepath.Join(filepath.Dir(os.Args[0]), "lace"), "--profile", flag.Arg(0))
	for _, argument := range arguments {
		command.Args = append(command.Args, fmt.Sprint(argument))
	}
	var stderr strings.Builder
	command.Stderr = &stderr
	if command.Run() != nil {
		panic(fmt.Sprint(command.Args, ": ", &stderr))
	}
}

// listAll follows the pages of request until it has expectedCount blocks.
func listAll(s service, request *lacev1.ListBlocksRequest, expectedCount int) {
	request.Cursor = ""
	for count := 0; count < expectedCount; {
		page := must(s.ListBlocks(ctx, request))
		count += len(page.GetBlocks())
		if count < expectedCount && !page.GetHasMore() {
			panic(fmt.Sprint("ListBlocks returned ", count, " blocks, expected ", expectedCount))
		}
		request.Cursor = page.GetCursor()
	}
}

func newFeatures(own, other *client.Client, directory string) []feature {
	oldest := must(own.Propose(ctx, &lacev1.AppendRequest{Terms: newPayload(1024)}))
	must(other.Approve(ctx, oldest.GetDisclosure(), nil))
	must(other.Append(ctx, &lacev1.AppendRequest{References: []string{oldest.GetId()}}))
	for range *historyCount / 4000 {
		must(own.BatchAppend(ctx, newBatch(4000, 1024)))
		proposeDecisions(own, 4000/recordsPerDecision)
	}
	since := time.Now()
	newest := must(own.Append(ctx, &lacev1.AppendRequest{Kind: "rare"})).GetId()
	waitForBlock(own, newest)
	writeFile := func(data []byte) string {
		path := filepath.Join(directory, "input")
		must(0, os.WriteFile(path, data, 0o600))
		return path
	}
	propose := func(c *client.Client, size int) *lacev1.Proposal {
		proposal := must(c.Propose(ctx, &lacev1.AppendRequest{Terms: newPayload(size)}))
		waitForBlock(own, proposal.GetId())
		return proposal
	}
	list := func(filter *lacev1.Filter, count int, flags ...any) trial {
		request := &lacev1.ListBlocksRequest{Filter: filter, Limit: uint32(count)}
		return trial{func(s service) { listAll(s, request, count) }, append([]any{"list", "--limit", count}, flags...)}
	}
	export := func(request *lacev1.ExportRequest, arguments ...any) trial {
		return trial{func(s service) { must(countExportBytes(ctx, s, request)) }, append([]any{"export"}, arguments...)}
	}
	witnesses := func(id string) trial {
		return trial{
			func(s service) { must(s.GetWitnesses(ctx, &lacev1.GetWitnessesRequest{Id: id})) },
			[]any{"witnesses", id},
		}
	}
	features := []feature{
		{"Append 1 KiB", func(scale int) trial {
			request := &lacev1.AppendRequest{Payload: newPayload(scale << 10)}
			return trial{func(s service) { must(s.Append(ctx, request)) }, []any{"append", writeFile(request.GetPayload())}}
		}},
		{"BatchAppend 400", func(scale int) trial {
			request, lines := newBatch(
				scale*400,
				1024,
			), strings.Repeat(
				`{"payload":"`+strings.Repeat("a", 1024)+`"}`+"\n",
				scale*400,
			)
			return trial{
				func(s service) { must(s.BatchAppend(ctx, request)) },
				[]any{"import", writeFile([]byte(lines)), "--name", time.Now().UnixNano()},
			}
		}},
		{"GetBlock, oldest", func(int) trial {
			request := &lacev1.GetBlockRequest{Id: oldest.GetId(), IncludeAttestation: true}
			return trial{func(s service) { must(s.GetBlock(ctx, request)) }, []any{"get", request.GetId()}}
		}},
		{"GetContent 64 KiB", func(scale int) trial {
			request := &lacev1.GetContentRequest{Id: appendRecords(own, 1, scale*64<<10)[0]}
			return trial{func(s service) { must(s.GetContent(ctx, request)) }, []any{"content", request.GetId()}}
		}},
		{"Erase 400", func(scale int) trial {
			request := &lacev1.EraseRequest{Ids: appendRecords(own, scale*400, 1024)}
			return trial{
				func(s service) { must(s.Erase(ctx, request)) },
				[]any{"erase", "--from-file", writeFile([]byte(strings.Join(request.GetIds(), "\n")))},
			}
		}},
		{"ListBlocks 1,000", func(scale int) trial { return list(nil, scale*1000) }},
		{
			"ListBlocks 1,000 own",
			func(scale int) trial { return list(&lacev1.Filter{OwnRecords: true}, scale*1000, "--own") },
		},
		{"ListBlocks, newest by kind", func(int) trial { return list(&lacev1.Filter{Kind: "rare"}, 1, "--kind", "rare") }},
		{"ListBlocks, newest by time", func(int) trial {
			return list(&lacev1.Filter{RecordedFrom: timestamppb.New(since)}, 1, "--from", since.Format(time.RFC3339Nano))
		}},
		{"ListBlocks, references to oldest", func(int) trial {
			return list(&lacev1.Filter{References: oldest.GetId()}, 1, "--references", oldest.GetId())
		}},
		{"WatchBlocks 10,000", func(scale int) trial {
			return trial{call: func(s service) {
				stream := must(s.WatchBlocks(ctx, &lacev1.WatchBlocksRequest{}))
				defer stream.Close()
				for count := 0; count < scale*10_000; {
					count += len(must(stream.Receive()).GetBlocks())
				}
			}}
		}},
		{"Export, oldest decision", func(int) trial {
			return export(&lacev1.ExportRequest{Proposal: &lacev1.Proposal{Id: oldest.GetId()}}, oldest.GetId())
		}},
		{"Export 1,000", func(scale int) trial {
			return export(
				&lacev1.ExportRequest{FirstSequence: 1, LastSequence: uint64(scale * 1000)},
				"--first=1",
				"--last",
				scale*1000,
			)
		}},
		{"Export 1,000 payloads", func(scale int) trial {
			request := &lacev1.ExportRequest{
				FirstSequence: 1,
				LastSequence:  uint64(scale * 1000),
				Parts:         &lacev1.Parts{Payload: true},
			}
			return export(request, "--first=1", "--last", scale*1000, "--parts=payload")
		}},
		{"Verify 1,000 payloads", func(scale int) trial {
			file := must(
				own.ExportBundle(
					ctx,
					&lacev1.ExportRequest{FirstSequence: 1, LastSequence: uint64(scale * 1000), Parts: &lacev1.Parts{Payload: true}},
				),
			)
			return trial{
				command: []any{
					"verify",
					writeFile(file),
					"--genesis",
					filepath.Join(filepath.Dir(flag.Arg(0)), "..", "genesis.json"),
				},
			}
		}},
		{"Disclose 16 KiB", func(scale int) trial {
			request := &lacev1.DiscloseRequest{Id: propose(own, scale*16<<10).GetId()}
			return trial{func(s service) { must(s.Disclose(ctx, request)) }, []any{"disclose", request.GetId()}}
		}},
		{"CheckDisclosure 16 KiB", func(scale int) trial {
			request := &lacev1.CheckDisclosureRequest{Disclosure: propose(other, scale*16<<10).GetDisclosure()}
			return trial{
				func(s service) { must(s.CheckDisclosure(ctx, request)) },
				[]any{"review", writeFile(request.GetDisclosure())},
			}
		}},
		{"RecordVerdict 16 KiB", func(scale int) trial {
			request := &lacev1.RecordVerdictRequest{
				Proposal: propose(other, scale*16<<10),
				Verdict:  lacev1.Verdict_VERDICT_APPROVE,
			}
			return trial{
				func(s service) { must(s.RecordVerdict(ctx, request)) },
				[]any{"approve", writeFile(request.GetProposal().GetDisclosure())},
			}
		}},
		{"ListVerdicts, oldest", func(int) trial {
			return trial{
				func(s service) { must(s.ListVerdicts(ctx, &lacev1.ListVerdictsRequest{Proposal: oldest})) },
				[]any{"verdicts", oldest.GetId()},
			}
		}},
		{"GetWitnesses, oldest", func(int) trial { return witnesses(oldest.GetId()) }},
		{"GetWitnesses, newest", func(int) trial { return witnesses(newest) }},
		{"ListAccessLog of one ID", func(int) trial {
			request := &lacev1.ListAccessLogRequest{Id: newest}
			return trial{func(s service) { must(s.ListAccessLog(ctx, request)) }, []any{"access-log", "--id", newest}}
		}},
		{"ListEvidence", func(int) trial {
			return trial{
				func(s service) { must(s.ListEvidence(ctx, &lacev1.ListEvidenceRequest{IncludeOwnReferences: true})) },
				[]any{"evidence"},
			}
		}},
		{"GetRoster", func(int) trial {
			return trial{call: func(s service) { must(s.GetRoster(ctx, &lacev1.GetRosterRequest{})) }}
		}},
		{"GetFrontier", func(int) trial {
			return trial{call: func(s service) { must(s.GetFrontier(ctx, &lacev1.GetFrontierRequest{})) }}
		}},
		{"GetStatus", func(int) trial {
			return trial{func(s service) { must(s.GetStatus(ctx, &lacev1.GetStatusRequest{})) }, []any{"status"}}
		}},
	}
	genesis := filepath.Join(filepath.Dir(flag.Arg(0)), "..", "genesis.json")
	return slices.Concat(
		features,
		newDecisionFeatures(own, other, writeFile, directory),
		newInboxFeatures(own, other, writeFile, genesis),
		newNotaryFeatures(own, oldest.GetId(), writeFile, genesis),
		newExpiryFeatures(own, other, writeFile, directory),
	)
}
