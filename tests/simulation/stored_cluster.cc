#include "simulation/stored_cluster.h"

#include <sys/stat.h>

#include <fstream>
#include <sstream>

namespace canopy::simulation {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMapFileName = "cluster-map";
constexpr std::string_view kTreeFileName = "expected-tree.txt";
constexpr std::string_view kSnapshotFileName = "expected-snapshots.txt";
constexpr std::string_view kSessionFileName = "session";

fs::path get_data_directory(const fs::path& directory, ServerId server) {
  return directory / fmt::format("server-{}", server);
}

void write_file(const fs::path& path, const std::string& bytes) {
  fs::create_directories(path.parent_path());
  if (!(std::ofstream(path) << bytes << std::flush)) {
    throw SimulationFailure("cannot write " + path.string());
  }
}

std::string read_file(const fs::path& path) {
  std::ifstream file(path);
  if (!file) throw SimulationFailure("cannot read " + path.string());
  return {std::istreambuf_iterator<char>(file), {}};
}

std::string describe_xattrs(SimulatedCluster& cluster, const std::string& path) {
  std::istringstream names(
      cluster.require_success(make_request(Operation::kListXattr, path)).value);
  Request request = make_request(Operation::kGetXattr, path);
  std::string text;
  while (std::getline(names, request.name, '\0')) {
    text += fmt::format(" {}={}", request.name, cluster.require_success(request).value);
  }
  return text;
}

}  // namespace

void write_stored_cluster(const StoredCluster& stored, const fs::path& directory) {
  write_file(directory / kMapFileName, stored.state.cluster_map);
  write_file(directory / kTreeFileName, stored.expected_tree);
  write_file(directory / kSnapshotFileName, stored.expected_snapshots);
  write_file(directory / kSessionFileName, std::to_string(stored.session));
  for (ServerId server = 0; server < kStoredServerCount; ++server) {
    for (const auto& [name, bytes] : stored.state.disks.at(server)) {
      write_file(get_data_directory(directory, server) / name, bytes);
    }
  }
}

StoredCluster read_stored_cluster(const fs::path& directory) {
  StoredCluster stored{{read_file(directory / kMapFileName)}, read_file(directory / kTreeFileName)};
  if (fs::exists(directory / kSnapshotFileName))
    stored.expected_snapshots = read_file(directory / kSnapshotFileName);
  if (fs::exists(directory / kSessionFileName))
    stored.session = std::stoull(read_file(directory / kSessionFileName));
  for (ServerId server = 0; server < kStoredServerCount; ++server) {
    SimulatedDisk::Image& disk = stored.state.disks.emplace_back();
    for (const auto& file : fs::directory_iterator(get_data_directory(directory, server))) {
      disk[file.path().filename()] = read_file(file.path());
    }
  }
  return stored;
}

std::string describe_tree(SimulatedCluster& cluster, const std::string& path) {
  const Attributes attributes = cluster.require_success(make_stat(path)).attributes;
  std::string text =
      fmt::format("{} inode={} mode={:o} links={} owner={}:{} size={} device={}", path,
                  attributes.inode_number, attributes.mode, attributes.link_count, attributes.uid,
                  attributes.gid, attributes.size, attributes.device);
  if (path.find("/undecided") == std::string::npos) {
    text += fmt::format(" atime={} mtime={} ctime={}", attributes.atime_ns, attributes.mtime_ns,
                        attributes.ctime_ns);
  }
  if (S_ISLNK(attributes.mode)) {
    text += " target=" + cluster.require_success(make_request(Operation::kReadlink, path)).value;
  }
  text += describe_xattrs(cluster, path) + '\n';
  if (!S_ISDIR(attributes.mode)) return text;
  for (const std::string& name : cluster.list_directory(path)) {
    text += describe_tree(cluster, fs::path(path) / name);
  }
  return text;
}

std::string describe_snapshots(SimulatedCluster& cluster) {
  std::string text;
  for (const std::string& name : cluster.list_directory("/.snapshots"))
    text += describe_tree(cluster, "/.snapshots/" + name);
  return text;
}

}  // namespace canopy::simulation
