"""Decides when each job starts, and on which cores. It starts no process and reads no clock."""
from collections import Counter

from job import Job

# Linux gives a user 128 fanotify groups by default, which suffice for 64 mounts. Most clusters have two.
MAX_CLUSTER_COUNT = 22
# These clusters keep their state on one real disk, and wait for each other's syncs.
MAX_DISK_CLUSTER_COUNT = 10
MIN_CORE_COUNT_FOR_OVERLAP = 16


class Scheduler:
    """Jobs with resources never share a core with those that are bound by CPU time.

    Jobs in an idle cgroup are exempt: one at a time runs on all cores, and delays no other job.
    """

    def __init__(self, cores: list[int]) -> None:
        self.all_cores = frozenset(cores)
        has_overlap = len(cores) >= MIN_CORE_COUNT_FOR_OVERLAP
        self.compute_cores = frozenset(cores[:len(cores) * 3 // 8] if has_overlap else [])
        self.reserved_cores = self.all_cores - self.compute_cores
        # A cluster uses less than a core on average.
        self.resource_limits = {"clusters": min(MAX_CLUSTER_COUNT, len(self.reserved_cores)),
                                "disk_clusters": MAX_DISK_CLUSTER_COUNT}
        self.pending_jobs: list[Job] = []
        self.running_jobs: dict[Job, frozenset[int]] = {}
        self.pending_idle_jobs: list[Job] = []
        self.running_idle_job: Job | None = None

    def add_jobs(self, jobs: list[Job]) -> None:
        self.pending_idle_jobs += [job for job in jobs if job.idle_cgroup]
        self.pending_jobs = sorted(self.pending_jobs + [job for job in jobs if not job.idle_cgroup],
                                   key=lambda job: -job.priority)

    def has_pending_jobs(self) -> bool:
        return bool(self.pending_jobs or self.pending_idle_jobs)

    def finish_job(self, job: Job) -> None:
        if job is self.running_idle_job:
            self.running_idle_job = None
        else:
            del self.running_jobs[job]

    def list_shared_jobs(self) -> list[Job]:
        return [job for job in [*self.pending_jobs, *self.running_jobs] if not job.private_core_count]

    def get_compute_cores(self) -> frozenset[int]:
        return self.compute_cores if any(job.resources for job in self.list_shared_jobs()) else self.all_cores

    def expand_parallel_jobs(self) -> list[Job]:
        """Returns the running jobs that now get all cores, because no job needs the reserved ones."""
        jobs = [job for job, cores in self.running_jobs.items() if job.is_parallel and cores < self.get_compute_cores()]
        self.running_jobs |= dict.fromkeys(jobs, self.all_cores)
        return jobs

    def start_jobs(self) -> dict[Job, frozenset[int]]:
        """Returns the jobs that start now, with their cores. Jobs with private cores come last."""
        shared_jobs = self.list_shared_jobs()
        compute_cores = self.get_compute_cores()
        has_private_job = any(job.private_core_count for job in self.running_jobs)
        started_jobs = {}
        if self.pending_idle_jobs and not self.running_idle_job:
            self.running_idle_job = self.pending_idle_jobs.pop(0)
            started_jobs[self.running_idle_job] = self.all_cores
        for job in self.pending_jobs:
            if job.private_core_count:
                cores = None if shared_jobs else self.find_private_cores(job)
            elif has_private_job:
                cores = None
            elif job.resources:
                cores = self.reserved_cores if self.has_resources(job) else None
            elif compute_cores and self.has_compute_capacity(job, compute_cores):
                cores = compute_cores
            else:
                # Later jobs must not starve a parallel job, which needs all of the cores.
                cores, compute_cores = None, frozenset()
            if cores:
                started_jobs[job] = self.running_jobs[job] = cores
        self.pending_jobs = [job for job in self.pending_jobs if job not in started_jobs]
        return started_jobs

    def has_resources(self, job: Job) -> bool:
        if any(not other.resources and cores == self.all_cores for other, cores in self.running_jobs.items()):
            return False
        used_counts = Counter(resource for other in self.running_jobs for resource in other.resources)
        return all(used_counts[resource] < self.resource_limits[resource] for resource in job.resources)

    def has_compute_capacity(self, job: Job, compute_cores: frozenset[int]) -> bool:
        used_count = sum(len(cores) if other.is_parallel else 1
                         for other, cores in self.running_jobs.items() if not other.resources)
        return used_count == 0 if job.is_parallel else used_count < len(compute_cores)

    def find_private_cores(self, job: Job) -> frozenset[int] | None:
        if any(other.private_core_count != job.private_core_count for other in self.running_jobs):
            return None
        core_count = min(job.private_core_count, len(self.all_cores))
        free_cores = sorted(self.all_cores.difference(*self.running_jobs.values()))
        return frozenset(free_cores[:core_count]) if len(free_cores) >= core_count else None
