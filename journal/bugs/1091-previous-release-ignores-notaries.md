# A node of the previous release ignores a rule's notaries

**Found by.** The model that wrote the notaries.

**How it showed.** Protobuf drops an unknown field. A gRPC client's proposal with `rule.notaries` was recorded without them, and never expired. Only the Go client noticed, after the record was made.

**Fix.** A request with notaries has its parties in `rule.notarized_parties`. The previous release sees a rule without parties, and refuses it. This release refuses `parties`
beside `notaries`, so no working program sends the request that the old one misreads. The Go client's check is deleted.

**Rejected.** A second rule field in the request: the old node would record a proposal without any rule. Further procedures: proposals and supersessions would each have two.
A prefix such as `notary:` in `parties`: a supersession that copies a response's rule would lose the notaries without an error.

**Test.** endtoend `TestPreviousReleaseSyncsStampsAndRefusesARuleWithNotaries`.
