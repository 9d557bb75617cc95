"""Times jobs on one and two mounts with each variant of src/fuse/kernel/lease_prototype.h."""

import contextlib
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from mount_benchmark import create_source_tree, start_mount

SNAKEFILE = """
rule merge:
    input: expand("counts/{sample}.txt", sample=range(20))
    output: "total.txt"
    shell: "cat {input} > {output}"
rule count_reads:
    input: "reads/{sample}.txt"
    output: "counts/{sample}.txt"
    shell: "sort {input} | wc -l > {output}"
rule generate_reads:
    output: "reads/{sample}.txt"
    shell: "seq 10000 > {output}"
"""
# $0 has the source tree, $1 is the second mount's view of the working directory, $2 has Snakemake.
JOBS = {
    "import": '../env/bin/python -c "import pandas, scipy.stats"',
    "snakemake": '"$2/bin/snakemake" -s "$0/Snakefile" -c4 -q 2>&1 && '
                 'test "$(grep -c 10000 total.txt)" = 20',
    "cmake": 'cmake -S /usr/src/googletest -B build && make -j4 -C build gtest',
    "git clone": 'git clone -q "file://$0/repository" clone',
    "git status": 'test -z "$(git -C clone status -s)"',
    "two writers": 'mkdir out; for i in $(seq 20); do echo > out/a$i; done & '
                   'for i in $(seq 20); do echo > "$1/out/b$i"; done; wait',
}
VARIANTS = [(0, False), (100, False), (1000, False), (100, True)]


def count_stale_reads(writer_directory: Path, reader_directory: Path) -> int:
    stale_count = 0
    for index in range(20):
        assert not (reader_directory / f"marker{index}").exists()
        (writer_directory / f"marker{index}").write_text("0")
        stale_count += not (reader_directory / f"marker{index}").exists()
    return stale_count


def main() -> None:
    program, environment, snakemake_environment = (Path(path).resolve() for path in sys.argv[1:])
    with tempfile.TemporaryDirectory() as name, start_mount(program, Path(name)) as mount:
        scratch = Path(name)
        create_source_tree(scratch, 500)
        (scratch / "Snakefile").write_text(SNAKEFILE)
        subprocess.check_call(["cp", "-a", environment, scratch / "mount/env"])
        subprocess.check_call(JOBS["import"], shell=True, cwd=scratch / "mount/env")
        print("ms/requests:", *JOBS, "stale reads", sep=", ")
        for lease_ms, is_waiting in VARIANTS:
            label = f"{lease_ms}{'-waiting' * is_waiting}"
            variables = {**os.environ, "CANOPY_LEASE_MS": str(lease_ms)}
            if is_waiting:
                variables["CANOPY_LEASE_TABLE"] = str(scratch / f"table{label}")
            first, second = (scratch / f"{label}.{index}" / label for index in range(2))
            with contextlib.ExitStack() as cleanup:
                for mount_point in (first.parent, second.parent):
                    mount_point.mkdir()
                    cleanup.callback(cleanup.enter_context(subprocess.Popen(
                        [program, "mount", mount_point, "--foreground", "--data-directory",
                         scratch / "data"], env=variables, stderr=subprocess.DEVNULL)).terminate)
                    while not mount_point.is_mount():
                        time.sleep(0.05)
                first.mkdir()
                print(label, end=": ")
                for script in JOBS.values():
                    time.sleep(lease_ms / 1000)
                    request_count, start_time = mount.read_counters()[0], time.perf_counter()
                    subprocess.check_output(
                        ["sh", "-ec", script, scratch, second, snakemake_environment], cwd=first)
                    print(f"{(time.perf_counter() - start_time) * 1000:.0f}/"
                          f"{mount.read_counters()[0] - request_count:.0f}", end=" ", flush=True)
                print(count_stale_reads(first, second))


if __name__ == "__main__":
    main()
