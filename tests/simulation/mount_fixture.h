// Scripted tests with two simulated mounts.
#pragma once

#include "simulation/scripted_fixture.h"
#include "simulation/simulated_mount.h"
#include "support/object_names.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {

template <typename T>
T require_value(Result<T> result) {
  if (result.get_status().is_ok()) return std::move(result.get_value());
  throw SimulationFailure(fmt::format("error={}", result.get_status().error));
}

inline ClusterOptions make_mount_test_options(const ShardSettings& shard = {}) {
  ClusterOptions options = make_scripted_options(shard);
  options.records_history = false;  // The checker does not model mount calls.
  return options;
}

class SimulatedMountTest : public ScriptedTest {
 protected:
  explicit SimulatedMountTest(const ClusterOptions& options = make_mount_test_options())
      : ScriptedTest(options) {}

  void run_mounts(std::initializer_list<SimulatedMount*> mounts,
                  Nanoseconds duration_ns = 2 * kSessionTimeout) {
    for (const Nanoseconds end_ns = get_now_ns() + duration_ns; get_now_ns() < end_ns;) {
      run_for(kSessionTimeout / 16);
      for (SimulatedMount* mount : mounts) mount->run_periodic_tasks();
    }
  }
  bool has_object(const OpenFilePointer& file) const {
    return data.open_object(find_object_name(data, file->get_inode_number())).get_status().is_ok();
  }

  TemporaryDirectory directory;
  fuse::DataDirectory data{directory.get_path(), 0};
  SimulatedMount first{*this, add_client(), data};
  SimulatedMount second{*this, add_client(), data};
};

}  // namespace canopy::simulation
