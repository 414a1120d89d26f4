#!/usr/bin/env python3
"""An AIO read of the synced bytes of a file that has lost an append succeeds. One past those bytes fails."""
from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_io_uring import IOCB_CMD_PREAD, AioContext
from support_lost_append import SYNCED_SIZE, open_file_with_lost_append


def check_behavior(cluster: Cluster) -> Result:
    descriptor = open_file_with_lost_append(cluster)
    outcomes = [get_outcome(AioContext().run_transfer, IOCB_CMD_PREAD, descriptor, bytearray(1), 1, offset)
                for offset in (0, SYNCED_SIZE, SYNCED_SIZE + 2)]
    return compare_values([1, "EIO", "EIO"], outcomes)


run_reproduction(check_behavior, "--shards", "1", "--lease", "3s", "--write-back-delay", "60s")
