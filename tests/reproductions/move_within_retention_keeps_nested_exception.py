#!/usr/bin/env python3
# Expected failure: KB724
"""moved_tree_keeps_shorter_nested_retention.py, where the staging tree's old parent has 7 days too."""
import os
import runpy

os.environ.update(CASE="equal_parent")
runpy.run_module("moved_tree_keeps_shorter_nested_retention")
