#!/usr/bin/env python3
# Expected failure: KB19 (race)
"""starved_daemon_loses_session.py under a CPU quota, in a mount that may not use a real-time policy."""
import os
import runpy

os.environ.update(CASE="quota", WITHOUT_CAP_SYS_NICE="1")
runpy.run_module("starved_daemon_loses_session")
