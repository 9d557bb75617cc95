#include "cluster/checked_workload.h"

#include "cluster/cluster_fixture.h"

namespace canopy {
namespace {

constexpr uint32_t kWriterCount = 6;
constexpr uint32_t kNameCount = 8;  // Per writer and directory.
constexpr std::chrono::milliseconds kStepInterval(2);

std::string get_token_path(uint64_t index) {
  return fmt::format("{}/token-{}", CheckedWorkload::get_directory(index), index);
}

uint64_t require_inode(const Response& response) {
  EXPECT_EQ(response.error, 0);
  return response.attributes.inode_number;
}

}  // namespace

std::string CheckedWorkload::get_directory(uint64_t index) {
  return fmt::format("/checked/d{}", index % kDirectoryCount);
}

CheckedWorkload::CheckedWorkload(const std::filesystem::path& configuration_file)
    : connection_(configuration_file) {
  Client setup = connection_.make_client();
  require_inode(setup.make_directory("/checked"));
  for (uint32_t index = 0; index < kDirectoryCount; ++index) {
    require_inode(setup.make_directory(get_directory(index)));
  }
  token_inode_ = require_inode(setup.create_file(get_token_path(0)));
  const std::array cycle_paths{get_directory(0) + "/cycle", get_directory(1) + "/cycle"};
  for (const std::string& path : cycle_paths) {
    cycle_directories_[path] = require_inode(setup.make_directory(path));
  }

  for (uint32_t id = 0; id < kWriterCount; ++id) {
    Writer& writer = writers_.emplace_back(Writer{id, std::mt19937(id)});
    start_client([&writer](Client& client) { run_writer_step(client, writer); });
  }
  start_client([this](Client& client) { rename_token(client); });
  const std::string lock_path = get_directory(2) + "/lock";
  for (size_t index = 0; index < 2; ++index) {
    start_client([this](Client& client) { find_token(client); });
    start_contender(
        create_holder_count_, EEXIST, [=](Client& client) { return client.create_file(lock_path); },
        [=](Client& client) { return client.unlink_file(lock_path); });
    const std::string& outer = cycle_paths[index];
    const std::string nested = cycle_paths[1 - index] + "/nested";
    start_contender(
        rename_holder_count_, ENOENT,
        [=](Client& client) { return client.rename_entry(outer, nested); },
        [=](Client& client) { return client.rename_entry(nested, outer); });
  }
}

void CheckedWorkload::start_worker(std::function<void()> step) {
  Worker& worker = workers_.emplace_back();
  worker.thread = std::jthread([&worker, step = std::move(step)](const std::stop_token& stop) {
    while (!stop.stop_requested() && !testing::Test::HasFailure()) {
      step();
      ++worker.step_count;
      std::this_thread::sleep_for(kStepInterval);
    }
  });
}

bool CheckedWorkload::wait_for_progress() const {
  std::vector<uint64_t> initial_counts;
  initial_counts.reserve(workers_.size());
  for (const Worker& worker : workers_) initial_counts.push_back(worker.step_count);
  const auto has_advanced = [](const Worker& worker, uint64_t initial_count) {
    return worker.step_count >= initial_count + 2;
  };
  return wait_until([&] {
    return testing::Test::HasFailure() ||
           std::equal(workers_.begin(), workers_.end(), initial_counts.begin(), has_advanced);
  });
}

void CheckedWorkload::stop_and_verify() {
  uint64_t step_count = 0;
  for (const Worker& worker : workers_) step_count += worker.step_count;
  workers_.clear();
  fmt::print("checked workload: step_count={}\n", step_count);

  std::map<std::string, uint64_t> expected = cycle_directories_;
  expected[get_token_path(token_index_)] = token_inode_;
  for (Writer& writer : writers_) expected.merge(writer.inodes_by_path);
  std::map<std::string, uint64_t> actual;
  Client client = connection_.make_client();
  for (uint32_t index = 0; index < kDirectoryCount; ++index) {
    for (const DirectoryEntry& entry : client.list_directory(get_directory(index)).entries) {
      const std::string path = get_directory(index) + "/" + entry.name;
      EXPECT_TRUE(actual.emplace(path, entry.inode_number).second) << "duplicate entry " << path;
    }
  }
  EXPECT_EQ(actual, expected);
}

void CheckedWorkload::start_client(const std::function<void(Client&)>& step) {
  start_worker([step, client = connection_.make_client()]() mutable { step(client); });
}

// A mutation that executed twice would fail, or leave a result that a later stat detects.
void CheckedWorkload::run_writer_step(Client& client, Writer& writer) {
  auto& inodes = writer.inodes_by_path;
  const auto draw_path = [&] {
    const std::string directory = get_directory(writer.random());
    return fmt::format("{}/writer-{}-{}", directory, writer.id, writer.random() % kNameCount);
  };
  const std::string path = draw_path();
  const std::string destination = draw_path();
  SCOPED_TRACE(fmt::format("path={} destination={}", path, destination));
  const Response stat = client.get_attributes(path);
  if (!inodes.contains(path)) {
    EXPECT_EQ(stat.error, ENOENT);
    inodes[path] = require_inode(client.create_file(path));
    return;
  }
  const uint64_t inode = inodes[path];
  EXPECT_EQ(require_inode(stat), inode);
  EXPECT_EQ(stat.attributes.link_count,
            std::count_if(inodes.begin(), inodes.end(),
                          [&](const auto& entry) { return entry.second == inode; }));
  const bool has_destination = inodes.contains(destination);
  if (writer.random() % 3 == 0 || (has_destination && inodes[destination] == inode)) {
    EXPECT_EQ(client.unlink_file(path).error, 0);
    inodes.erase(path);
  } else if (writer.random() % 2 == 0) {
    EXPECT_EQ(client.rename_entry(path, destination).error, 0);
    inodes.erase(path);
    inodes[destination] = inode;
  } else if (has_destination) {
    EXPECT_EQ(client.rename_entry(path, destination, kExchange).error, 0);
    std::swap(inodes[path], inodes[destination]);
  } else {
    EXPECT_EQ(client.make_link(path, destination).error, 0);
    inodes[destination] = inode;
  }
}

void CheckedWorkload::rename_token(Client& client) {
  const uint64_t index = token_index_;
  ASSERT_EQ(client.rename_entry(get_token_path(index), get_token_path(index + 1)).error, 0);
  ++token_index_;
}

// The token only moves to higher indexes, so a search in ascending order cannot pass it.
void CheckedWorkload::find_token(Client& client) const {
  uint64_t index = token_index_;
  Response stat;
  while ((stat = client.get_attributes(get_token_path(index))).error == ENOENT) {
    ASSERT_LE(index, token_index_) << "the token has neither its old nor its new name";
    index = std::max<uint64_t>(index + 1, token_index_);
  }
  EXPECT_EQ(require_inode(stat), token_inode_);
  EXPECT_EQ(client.get_attributes(get_token_path(index - 1)).error, ENOENT)
      << "the token has both its old and its new name, index=" << index;
}

void CheckedWorkload::start_contender(std::atomic<int>& holder_count, int busy_error,
                                      const Call& acquire, const Call& release) {
  start_client([=, &holder_count](Client& client) {
    const int error = acquire(client).error;
    if (error == busy_error) return;
    ASSERT_EQ(error, 0);
    EXPECT_EQ(++holder_count, 1) << "two conflicting operations succeeded";
    std::this_thread::sleep_for(kStepInterval);
    --holder_count;
    EXPECT_EQ(release(client).error, 0);
  });
}

}  // namespace canopy
