#!/usr/bin/env python3
# Expected failure: KB620 (race)
# Serial: the size updates of other mounts would wait for the job without CPU time
"""unrelated_starved_reader_blocks_growth.py with sendfile, whose kernel stack does not name the file system."""
import os
import runpy
from pathlib import Path

os.environ["CASE"] = "sendfile"
runpy.run_path(str(Path(__file__).with_name("unrelated_starved_reader_blocks_growth.py")), run_name="__main__")
