#!/usr/bin/env python3
"""Shows that the runner fails for every outcome except a pass and a fault that is marked as expected."""
import unittest

from harness import HARNESS_TIMEOUT_PREFIX, SKIPPED_EXIT_STATUS
from run_all import Verdict, get_verdict


class VerdictTest(unittest.TestCase):
    def test_ordinary_script_must_be_correct(self) -> None:
        self.assertIs(get_verdict(0, "CORRECT: expected=1 actual=1", None), Verdict.PASSED)
        self.assertIs(get_verdict(1, "FAULT: expected=1 actual=2", None), Verdict.FAILED)
        self.assertIs(get_verdict(0, "", None), Verdict.FAILED)

    def test_expected_failure_must_report_its_fault(self) -> None:
        for marker in ("KB1", "KB1 (race)"):
            self.assertIs(get_verdict(1, "FAULT: expected=1 actual=2", marker), Verdict.EXPECTED_FAILURE)
            for exit_status, last_line in ((2, "SETUP ERROR: expected=a completed setup actual=OSError"),
                                           (1, "ImportError: cannot import name"), (None, ""),
                                           (1, f"FAULT: expected={HARNESS_TIMEOUT_PREFIX} 180 s actual=timed out")):
                self.assertIs(get_verdict(exit_status, last_line, marker), Verdict.FAILED)

    def test_only_a_race_may_pass_although_it_is_marked(self) -> None:
        self.assertIs(get_verdict(0, "CORRECT: expected=1 actual=1", "KB1"), Verdict.UNEXPECTED_PASS)
        self.assertIs(get_verdict(0, "CORRECT: expected=1 actual=1", "KB1 (race)"), Verdict.RACE_NOT_HIT)

    def test_skip_needs_its_exit_status_and_its_line(self) -> None:
        self.assertIs(get_verdict(SKIPPED_EXIT_STATUS, "SKIPPED: core_count=8", None), Verdict.SKIPPED)
        self.assertIs(get_verdict(SKIPPED_EXIT_STATUS, "", None), Verdict.FAILED)
        self.assertIs(get_verdict(1, "SKIPPED: core_count=8", None), Verdict.FAILED)


if __name__ == "__main__":
    unittest.main()
