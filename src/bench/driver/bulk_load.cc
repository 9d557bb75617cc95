#include "bench/driver/bulk_load.h"

#include "bench/driver/worker_pool.h"

namespace canopy {
namespace {

constexpr Nanoseconds kStatusTimeoutNs = 10 * kSecond;

struct ClusterMemory {
  std::optional<double> resident_bytes = 0;  // Over all servers; empty if one did not answer.
  size_t replica_count = 0;                  // Of each shard.
};

ClusterMemory measure_memory(const ClusterAccess& access) {
  BenchClient client(access);
  BlockingClient& admin = client.get_blocking_client();
  const size_t replica_count = admin.wait_for_cluster_map().shards.front().members.size();
  double resident_bytes = 0;
  for (const std::optional<ServerStatus>& status : admin.fetch_server_statuses(kStatusTimeoutNs)) {
    if (!status) return {std::nullopt, replica_count};
    resident_bytes += status->resident_bytes;
  }
  return {resident_bytes, replica_count};
}

void create_leaf_directories(BenchClient& client, const BurstTree& tree, uint64_t begin,
                             uint64_t end) {
  for (uint64_t group = begin / kDirectoriesPerGroup; group * kDirectoriesPerGroup < end; ++group) {
    client.submit_creation('d', get_group_directory(tree, group));
  }
  client.drain_pipeline();
  for (uint64_t index = begin; index < end; ++index) {
    client.submit_creation('d', get_leaf_directory(tree, index));
  }
  client.drain_pipeline();
}

}  // namespace

std::string make_unique_root(std::string_view prefix) {
  return fmt::format("/{}-{:08x}", prefix, std::random_device()());
}

void populate_tree(const ClusterAccess& access, const BulkTree& layout, uint32_t process_count) {
  const uint64_t file_count = layout.tree.file_count;
  const auto create_share = [&](Worker& worker, Partition partition) {
    BenchClient client(access);
    // A worker takes whole leaf directories, or files of the flat directory.
    const uint64_t unit_count = layout.is_flat ? file_count : layout.count_directories();
    const uint64_t unit_size = layout.is_flat ? 1 : kFilesPerDirectory;
    const uint64_t begin = partition.get_begin(unit_count);
    const uint64_t end = partition.get_end(unit_count);
    if (!layout.is_flat) create_leaf_directories(client, layout.tree, begin, end);
    for (uint64_t index = begin * unit_size; index < std::min(file_count, end * unit_size);
         ++index) {
      client.submit_creation('f', layout.get_file(index));
      worker.add_progress(1);
    }
    client.drain_pipeline();
    if (const uint64_t count = client.get_existing_file_count()) {
      throw WrongResultError(fmt::format("{} creates of new names returned EEXIST", count));
    }
    return std::string();
  };
  run_workers(partition_work(process_count, create_share), "files created", file_count);
}

void require_entry_count(const ClusterAccess& access, uint64_t directory_count,
                         const std::function<std::string(uint64_t index)>& get_directory,
                         uint64_t expected_count, uint32_t process_count) {
  const auto count_share = [&](Worker& worker, Partition partition) {
    BenchClient client(access);
    uint64_t count = 0;
    for (uint64_t index = partition.index; index < directory_count; index += partition.count) {
      const std::string path = get_directory(index);
      client.submit_listing(path, [&, path](const Response& page) {
        require_success({.call = TraceCall::kReaddir, .path = path}, page.error);
        count += page.entries.size();
        worker.add_progress(page.entries.size());
      });
    }
    client.drain_pipeline();
    return encode(count);
  };
  uint64_t entry_count = 0;
  for (const std::string& output :
       run_workers(partition_work(process_count, count_share), "entries listed", expected_count)) {
    entry_count += decode<uint64_t>(output);
  }
  if (entry_count == expected_count) return;
  throw WrongResultError(
      fmt::format("the directories hold {} entries, expected {}", entry_count, expected_count));
}

Report run_load_benchmark(const ClusterAccess& access, const BulkTree& layout,
                          uint32_t process_count) {
  const uint64_t file_count = layout.tree.file_count;
  BenchClient(access).make_new_directory(layout.tree.root);
  const ClusterMemory before = measure_memory(access);
  const Nanoseconds start_ns = SystemClock().get_monotonic_ns();
  populate_tree(access, layout, process_count);
  const Nanoseconds duration_ns = SystemClock().get_monotonic_ns() - start_ns;
  require_entry_count(access, layout.count_directories(),
                      std::bind_front(&BulkTree::get_directory, layout), file_count, process_count);
  const ClusterMemory after = measure_memory(access);
  Report bytes_per_file;
  if (before.resident_bytes && after.resident_bytes) {
    bytes_per_file = make_ratio(*after.resident_bytes - *before.resident_bytes,
                                file_count * after.replica_count);
  }
  return {{"load",
           {{"root", escape_text(layout.tree.root)},
            {"files", file_count},
            {"directories", layout.count_directories()},
            {"processes", process_count},
            {"duration_s", make_ratio(duration_ns, kSecond)},
            {"files_per_s", make_ratio(file_count * 1e9, duration_ns)},
            {"resident_bytes_per_file_per_replica", bytes_per_file}}}};
}

}  // namespace canopy
