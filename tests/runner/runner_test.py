#!/usr/bin/env python3
"""Tests the verdicts, the assignment of cores and the summary of the test runner."""
import os
import random
import tempfile
import unittest
from pathlib import Path
from threading import Event

from ctest_jobs import convert_test
from job import Job, JobResult, Verdict, run_job
from report import format_summary
from scheduler import Scheduler


def run_script(script, **options):
    with tempfile.TemporaryDirectory() as directory:
        return run_job(Job("a/b", ["sh", "-c", script], **options), frozenset(os.sched_getaffinity(0)),
                       Path(directory), Event()).verdict


class VerdictTest(unittest.TestCase):
    def test_exit_status_decides(self):
        self.assertIs(run_script("true"), Verdict.PASSED)
        self.assertIs(run_script("false"), Verdict.FAILED)
        self.assertIs(run_script("kill -KILL $$"), Verdict.FAILED)

    def test_timeout_fails(self):
        self.assertIs(run_script("echo ok; exec sleep 600", timeout_seconds=0.1, pass_patterns=["ok"]), Verdict.FAILED)

    def test_patterns_override_exit_status(self):
        self.assertIs(run_script("echo ok; false", pass_patterns=["ok"]), Verdict.PASSED)
        self.assertIs(run_script("true", pass_patterns=["ok"]), Verdict.FAILED)
        self.assertIs(run_script("echo ok bad", pass_patterns=["ok"], fail_patterns=["bad"]), Verdict.FAILED)

    def test_skip_hides_no_failure(self):
        self.assertIs(run_script("echo skip", skip_patterns=["skip"]), Verdict.SKIPPED)
        self.assertIs(run_script("echo skip; false", skip_patterns=["skip"]), Verdict.FAILED)

    def test_unsupported_property_is_refused(self):
        properties = [{"name": "WORKING_DIRECTORY", "value": "."}, {"name": "WILL_FAIL", "value": True}]
        with self.assertRaisesRegex(ValueError, "WILL_FAIL"):
            convert_test({"name": "a", "command": ["true"], "properties": properties}, "")


class SchedulerTest(unittest.TestCase):
    def check_running_jobs(self, scheduler):
        running_jobs = scheduler.running_jobs
        for resource, limit in scheduler.resource_limits.items():
            self.assertLessEqual(sum(resource in job.resources for job in running_jobs), limit)
        for job, cores in running_jobs.items():
            for other, other_cores in running_jobs.items():
                self.assertEqual(job.private_core_count, other.private_core_count)
                if job is not other and (job.private_core_count or bool(job.resources) != bool(other.resources)):
                    self.assertFalse(cores & other_cores)

    def test_each_job_starts_once_within_the_limits(self):
        job_options = [{}, {"is_parallel": True}, {"resources": {"clusters"}}, {"private_core_count": 4},
                       {"resources": {"clusters", "disk_clusters"}}, {"private_core_count": 1000},
                       {"is_parallel": True, "idle_cgroup": Path("idle")}]
        for core_count in (1, 2, 8, 15, 16, 32, 128):
            generator = random.Random(core_count)
            jobs = [Job(str(index), [], **generator.choice(job_options)) for index in range(300)]
            scheduler = Scheduler(list(range(core_count)))
            scheduler.add_jobs(jobs[:250])
            late_jobs, started_jobs = jobs[250:], []
            for finished_count in range(len(jobs)):
                if finished_count == 150:
                    scheduler.add_jobs(late_jobs)
                scheduler.expand_parallel_jobs()
                started_jobs += scheduler.start_jobs()
                self.check_running_jobs(scheduler)
                scheduler.finish_job(generator.choice([*scheduler.running_jobs, *filter(None, [scheduler.running_idle_job])]))
            self.assertCountEqual(started_jobs, jobs)

    def test_build_overlaps_clusters(self):
        jobs = [Job("build", [], is_parallel=True), Job("cluster", [], resources={"clusters"})]
        scheduler = Scheduler(list(range(32)))
        scheduler.add_jobs(jobs)
        self.assertCountEqual(scheduler.start_jobs(), jobs)
        self.assertEqual(scheduler.expand_parallel_jobs(), [])
        scheduler.finish_job(jobs[1])
        self.assertEqual(scheduler.expand_parallel_jobs(), jobs[:1])

    def test_idle_jobs_overlap_all_others(self):
        build, lint = (Job(name, [], is_parallel=True, idle_cgroup=Path("idle")) for name in ("build", "lint"))
        cluster, simulation = Job("cluster", [], resources={"clusters"}), Job("simulation", [])
        serial, sanitized = Job("serial", [], private_core_count=1000), Job("sanitized", [])
        scheduler = Scheduler(list(range(8)))
        scheduler.add_jobs([build, lint, serial, simulation, cluster])
        self.assertCountEqual(scheduler.start_jobs(), [build, cluster])
        for finished_job, added_jobs, expected_jobs in ((cluster, [], [simulation]), (simulation, [], [serial]),
                                                        (build, [sanitized], [lint]), (serial, [], [sanitized])):
            scheduler.finish_job(finished_job)
            scheduler.add_jobs(added_jobs)
            self.assertCountEqual(scheduler.start_jobs(), expected_jobs)
        self.assertFalse(scheduler.has_pending_jobs())


class SummaryTest(unittest.TestCase):
    def test_last_lines_name_each_failure_and_show_the_first_error(self):
        output = "setup\n" * 100 + "a.cc:1: Failure\nexpected 1\n" + "log\n" * 100
        for failure_count in (1, 3, 50):
            results = [JobResult(Job(f"Test{index}", []), Verdict.FAILED, output, 0) for index in range(failure_count)]
            lines = format_summary(results)
            self.assertLessEqual(len(lines), 30)
            self.assertEqual(lines[:3], ["FAILED Test0:", "    a.cc:1: Failure", "    expected 1"])
            self.assertIn(f"Test{failure_count - 1}", lines[-2])
            self.assertEqual(lines[-1], f"0 passed, {failure_count} failed, 0 skipped")


if __name__ == "__main__":
    unittest.main()
