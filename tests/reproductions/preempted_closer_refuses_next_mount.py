#!/usr/bin/env python3
"""closer_competes_for_cache_directory.py, with CASE=preempted and 10 rounds."""
import os
import runpy

os.environ.update(CASE="preempted", ROUND_COUNT="10")
runpy.run_module("closer_competes_for_cache_directory")
