"""Formats the end of a test run's output."""
import re
from collections import Counter

from job import JobResult, Verdict

SUMMARY_LINE_LIMIT = 30
LINE_LENGTH_LIMIT = 400
MAX_EXCERPT_COUNT = 4
# The first line of a GoogleTest failure, a compiler or linter error, or a sanitizer's report.
ERROR_PATTERN = re.compile(r": Failure$|: (fatal |runtime )?error: |Sanitizer: ")


def select_excerpt(output: str, line_count: int) -> list[str]:
    """Returns the lines from the first error on, or else the last lines."""
    lines = [line for line in output.splitlines() if line.strip()]
    start_index = next((index for index, line in enumerate(lines) if ERROR_PATTERN.search(line)), -line_count)
    return lines[start_index:][:line_count]


def format_summary(results: list[JobResult]) -> list[str]:
    """Returns at most SUMMARY_LINE_LIMIT lines, which name the failed jobs and show their output."""
    failures = [result for result in results if result.verdict is Verdict.FAILED]
    lines = []
    for result in failures[:MAX_EXCERPT_COUNT]:
        line_count = (SUMMARY_LINE_LIMIT - 2) // min(len(failures), MAX_EXCERPT_COUNT) - 1
        lines.append(f"FAILED {result.job.name}:")
        lines += [f"    {line[:LINE_LENGTH_LIMIT]}" for line in select_excerpt(result.output, line_count)]
    if failures:
        lines.append("Failed: " + ", ".join(result.job.name for result in failures))
    counts = Counter(result.verdict for result in results)
    return [*lines, f"{counts[Verdict.PASSED]} passed, {len(failures)} failed, {counts[Verdict.SKIPPED]} skipped"]
