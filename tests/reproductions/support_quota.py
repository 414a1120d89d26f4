"""Reads quotas through the command line."""
import json

from harness import CAPFS, require_condition, run_command, wait_until


def list_quotas(directory) -> list:
    """Repeats `quota get` until it succeeds: it fails if any shard takes over 1 s."""
    results = []

    def try_command() -> bool:
        results.append(run_command(CAPFS, "quota", "get", "--json", directory, check=False))
        return results[-1].returncode == 0

    require_condition(wait_until(try_command, 30), f"quota get has failed for directory={directory}")
    return json.loads(results[-1].stdout)
