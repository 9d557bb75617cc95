"""Checks the acknowledged writes of a run in which some operations have no result.

final.tsv does not apply to such a run. In a workload that has one, only one client writes each
path, so each machine derives the final state of its paths from its own history.
"""
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from call_tracer import Record

ADDING_OPERATIONS = ("create", "mkdir", "symlink")
REMOVING_OPERATIONS = ("unlink", "rmdir", "rename")
TWO_PATH_OPERATIONS = ("link", "rename")


@dataclass(frozen=True)
class Outcome:
    operation: str
    path: str
    argument: str
    expected: str
    result: str


def read_rows(path: Path) -> Iterator[list[str]]:
    with open(path) as lines:
        yield from (line.rstrip("\n").split("\t") for line in lines if not line.startswith("#"))


def read_outcomes(operations_path: Path, history_path: Path) -> Iterator[Outcome]:
    """In the order of the schedule."""
    results = {int(row[0]): row[3] for row in read_rows(history_path)}
    for index, row in enumerate(read_rows(operations_path)):
        if index in results:
            yield Outcome(row[2], row[3], row[4], row[5], results[index])


def is_in_subtrees(path: str, roots: set[str]) -> bool:
    while path and path not in roots:
        path = path.rpartition("/")[0]
    return bool(path)


def summarize_outcomes(outcomes: Iterable[Outcome]) -> Record:
    """Whether each written path must exist, and the wrong results that no failed write explains."""
    must_exist: dict[str, bool] = {}
    failed_paths: set[str] = set()
    renamed_paths: set[str] = set()
    unexplained_results = []
    for outcome in outcomes:
        paths = [outcome.path, *[outcome.argument] * (outcome.operation in TWO_PATH_OPERATIONS)]
        if outcome.result not in outcome.expected.split("|"):
            if outcome.result != "UNKNOWN" and not any(
                is_in_subtrees(path, failed_paths) for path in paths
            ):
                unexplained_results.append(f"{outcome.operation} {outcome.path} {outcome.result}")
            if outcome.operation in ADDING_OPERATIONS + REMOVING_OPERATIONS + TWO_PATH_OPERATIONS:
                failed_paths.update(paths)
        elif outcome.result == "OK":
            if outcome.operation in REMOVING_OPERATIONS:
                must_exist[outcome.path] = False
            if outcome.operation in ADDING_OPERATIONS + TWO_PATH_OPERATIONS:
                must_exist[paths[-1]] = True
            if outcome.operation == "rename":
                renamed_paths.add(outcome.path)
    return {
        "must_exist": {
            path: exists for path, exists in must_exist.items()
            if not is_in_subtrees(path, failed_paths)
            and not is_in_subtrees(path.rpartition("/")[0], renamed_paths)
        },
        "unexplained_results": unexplained_results,
    }


def compare_with_tree(summaries: list[Record], tree_paths: set[str]) -> Record:
    return {
        "audited_paths": sum(len(summary["must_exist"]) for summary in summaries),
        "lost_writes": [path for summary in summaries
                        for path, exists in summary["must_exist"].items()
                        if (path in tree_paths) != exists],
        "unexplained_results": [result for summary in summaries
                                for result in summary["unexplained_results"]],
    }
