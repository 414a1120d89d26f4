# KB292: the status page lost a cluster whose metadata servers were replaced

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** All first metadata servers were removed while nobody loaded the page. It then reported shards without a leader.

**Cause.** It fetched the topology only for a request.

**Fix.** It fetches the topology every 2 s.

**Cost.** One small call to each metadata server every 2 s.

**Test.** `status_page_loses_replaced_servers.py`.
