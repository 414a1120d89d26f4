#!/usr/bin/env python3
# Expected failure: KB485 (race)
"""closer_competes_for_cache_directory.py, with CASE=preempted and up to 25 rounds."""
import os
import runpy

os.environ.update(CASE="preempted", ROUND_COUNT="25")
runpy.run_module("closer_competes_for_cache_directory")
