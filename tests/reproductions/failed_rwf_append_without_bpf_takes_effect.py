#!/usr/bin/env python3
# Expected failure: KB310
"""failed_synchronous_rwf_append_takes_effect.py, for a daemon that cannot load BPF programs."""
import os
import runpy

os.environ["DAEMON"] = "no_bpf"
runpy.run_module("failed_synchronous_rwf_append_takes_effect")
