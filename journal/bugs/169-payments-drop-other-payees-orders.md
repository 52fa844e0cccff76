# 169: the payments example lost a second payee's orders

- **Found by** a model that acted as a tester, on real processes.
- **How it showed.** With two payees on one mailbox, 11 to 21 of 40 payments were booked. The example also committed and booked
  the decisions of its member's other applications.
- **Cause.** A payee deleted each file that it could not answer. Neither side checked that a decision was an order of its own.
- **Fix.** A payee leaves the files of other parties. Both sides act only on a decision whose terms are an order, and in which
  their member has their role.
- **Test.** endtoend `TestExampleHandlesOnlyItsOwnOrders`.
- **Failed attempts.** None.
- **Cost.** The payer reads the terms before it closes a decision.
