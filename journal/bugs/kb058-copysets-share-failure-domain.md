# KB58: new copysets had several copies in one failure domain

Found by independent tests of the data servers and of the operator's tools, run by models. Servers that were added to a full
cluster, or that returned during the maintenance of a rack, got copysets with two or three members in one domain.

**Cause.** `add_copysets` took the best server that was up and not full, in any domain.

**Fix.** It makes no copyset with more sharing than the servers in service need. A server without a copyset is considered again in
every plan.

**Cost.** An added server takes no new chunk while another needed domain is full or down. Existing copysets keep their members
until `capfs rebalance`.

**Tests.** `added_servers_put_all_copies_in_one_domain.py`, `returning_server_gets_copysets_in_one_domain.py`,
`new_copysets_share_failure_domain.py`, `MapPlannerTest.NewCopysetWaitsForAServerInEachDomain`.
