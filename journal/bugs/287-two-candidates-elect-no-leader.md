# 287: two nodes elected no leader within 10 s

- **Found by** a model that ran the simulator's seeds 1000000 to 1009999 on `63292dd`.
- **How it showed.** In seed 1008841 one node was down, and the other two split the vote in four terms in a row.
- **Cause.** Two nodes whose ticks coincide campaign together with probability 1/4. Each grants the other's pre-vote, and both
  vote for themselves. The timeout doubles with every such term, for the sake of slow disks, so four of them exceed 10 s.
- **Fix.** Of two pre-candidates with equal logs, the higher node index ignores the other's grant, and so votes for it. The
  rival's request precedes its grant on the link, so two nodes no longer split a vote.
- **Test.** sequencer `TestTwoNodesThatCampaignTogetherElectALeaderInOneTerm`.
- **Failed attempts.** Rejected on paper: letting the lower index refuse the pre-vote. A node that cannot win would then delay the
  other.
- **Cost.** None.
