#!/usr/bin/env python3
# Expected failure: KB375
"""missed_attachment_mixes_versions.py, for a daemon that cannot load BPF programs."""
import os
import runpy

os.environ["DAEMON"] = "no_bpf"
runpy.run_module("missed_attachment_mixes_versions")
