// What the tests of diagnostics, metrics and the dashboard share.
#pragma once

#include <nlohmann/json.hpp>
#include <thread>

#include "canopy/client.h"
#include "cluster/cluster_fixture.h"

namespace canopy {

// Looks up names in `directory` from its own connection, for as long as it exists.
class LookupLoad {
 public:
  LookupLoad(const std::filesystem::path& configuration, const PathArgument& directory,
             uint32_t uid)
      : connection_(configuration), thread_([this, directory, uid](const std::stop_token& stop) {
          Client client = connection_.make_client({.uid = uid});
          Batch batch;
          for (int index = 0; index < 256; ++index) {
            batch.get_attributes({directory.base, directory.path + "/" + std::to_string(index)});
          }
          while (!stop.stop_requested()) client.execute_batch(batch);
        }) {}

 private:
  ClusterConnection connection_;
  std::jthread thread_;
};

class MonitoringTest : public ClusterTest {
 protected:
  nlohmann::json run_report(Arguments arguments) const {
    arguments.emplace_back("--json");
    return nlohmann::json::parse(check_canopy(arguments));
  }

  void create_files(const std::string& prefix, int file_count) const {
    Batch batch;
    for (int index = 0; index < file_count; ++index)
      batch.create_file(prefix + std::to_string(index));
    ClusterConnection connection(get_client_configuration());
    for (const Response& response : connection.make_client().execute_batch(batch)) {
      ASSERT_EQ(response.error, 0);
    }
  }
};

// The first of `rows` that has all the values of `fields`, or null.
inline nlohmann::json find_row(const nlohmann::json& rows, const nlohmann::json& fields) {
  for (const nlohmann::json& row : rows) {
    nlohmann::json updated = row;
    updated.update(fields);
    if (updated == row) return row;
  }
  return nullptr;
}

}  // namespace canopy
