# One connection with a token kept health checks and the console from everybody

**Found by** a model acting as tester, against the [budget of requests without a token](71-callers-without-a-token.md).

**How it showed.** A connection with one watch kept starting health checks without bodies. 84 of 92 requests on other connections failed.

**Cause.** A full budget spares a connection that has an authorized call, and aborted every other caller instead.

**Fix.** Such a connection gets an eighth of the budget, and only its own further requests are aborted. Eight such connections can still fill it; they need a token.

**Test.** apiport `TestConnectionWithAnAuthorizedCallHoldsOnlyAPartOfTheAnonymousBudget`.

**Cost.** A proxy's connection that carries calls with a token has at most 128 requests without one at a time.
