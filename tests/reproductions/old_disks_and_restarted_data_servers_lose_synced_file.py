#!/usr/bin/env python3
# Expected failure: KB578
"""old_disks_without_added_servers_lose_synced_file.py, if the data servers restart as well and so forget the added servers."""
import os
import runpy

os.environ["CASE"] = "all"
runpy.run_module("old_disks_without_added_servers_lose_synced_file")
