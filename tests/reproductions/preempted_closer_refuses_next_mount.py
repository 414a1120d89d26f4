#!/usr/bin/env python3
# Slow: each of its rounds takes 6 s
"""closer_competes_for_cache_directory.py, with CASE=preempted and 25 rounds."""
import os
import runpy

os.environ.update(CASE="preempted", ROUND_COUNT="25")
runpy.run_module("closer_competes_for_cache_directory")
