"""Times the Python package on the cluster of $CANOPY_CONFIG, for several batch sizes."""

import time
import uuid

import canopy


def measure_rate(client: canopy.Client, operation: str, paths: list[str], batch_size: int) -> float:
    batch = canopy.Batch()
    add_call = getattr(batch, operation)
    start_time = time.perf_counter()
    for offset in range(0, len(paths), batch_size):
        for path in paths[offset:offset + batch_size]:
            add_call(path)
        client.execute_batch(batch)
    return len(paths) / (time.perf_counter() - start_time)


def main() -> None:
    with canopy.Client() as client:
        directory = f"/python-benchmark-{uuid.uuid4().hex}"
        client.mkdir(directory)
        for batch_size, file_count in ((1, 500), (100, 20_000), (10_000, 100_000)):
            paths = [f"{directory}/{index}" for index in range(file_count)]
            rates = [f"{operation} {measure_rate(client, operation, paths, batch_size):,.0f}/s"
                     for operation in ("create", "stat", "unlink")]
            print(f"batch_size={batch_size}:", ", ".join(rates))
        client.rmdir(directory)


if __name__ == "__main__":
    main()
