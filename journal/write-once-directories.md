# Write-once directories, and programs of other mounts

A frozen machine cannot invalidate its pages (KB3, KB4, KB146, KB222), so the shard must keep the bytes from changing.

| Option for the reader's wait | Result |
|---|---|
| The creator delays its revoke | Not built: its own rename would queue behind the reader, and deadlock |
| The reader polls | Not built: it adds latency, and a log entry for each poll |
| The inode has a state, and readers wait outside the ticket order | Built. It costs one message for each last close, and one request for each reopening |

For KB348, a holder that runs the file refuses a revoke for a write, and keeps its bits. After any other revoke, it asks for them again before it acknowledges.
A write can still pass if it was already queued behind that revoke, or if the holder has lost its session. A writable open of an executable file takes the exclusive bits.

Neither protocol has a Spin model, a mutation or a part in the simulator's random workload. The costs were not measured.
