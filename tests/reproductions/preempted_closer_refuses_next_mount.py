#!/usr/bin/env python3
# Expected failure: KB485
"""Runs closer_competes_for_cache_directory.py with CASE=preempted, for up to 15 rounds."""
import os
import runpy
from pathlib import Path

os.environ.update(CASE="preempted", ROUND_COUNT="15")
runpy.run_path(str(Path(__file__).with_name("closer_competes_for_cache_directory.py")))
