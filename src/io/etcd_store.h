// ConsensusStore on etcd 3.4 or later, through its JSON gateway with mutual TLS.
#pragma once

#include <memory>

#include "io/configuration.h"
#include "io/event_loop.h"
#include "runtime/consensus_store.h"

namespace canopy {

// Sends each request to the endpoint that answered last. While there is no answer, it repeats the
// request at the other endpoints, because a member drops what it has forwarded to a dead leader. A
// request fails once every endpoint has failed, or after 5 s.
class EtcdStore final : public ConsensusStore {
 public:
  // Throws ConfigurationError.
  EtcdStore(EventLoop& loop, const EtcdConfiguration& configuration);
  // Waits for the running attempts.
  ~EtcdStore() override;

  void read_value(const std::string& key,
                  std::function<void(std::optional<VersionedValue>)> callback) override;
  void compare_and_swap(const std::string& key, int64_t expected_revision, std::string value,
                        std::function<void(std::optional<SwapResult>)> callback) override;
  std::string get_failure_cause() const override;
  bool is_silent() const override;

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

// Whether etcd `version`, such as "3.5.16", is free of the known bugs that lose a committed write.
bool is_supported_etcd_version(std::string_view version);

// Performs a blocking read and checks the version. Returns the cause of a failure. Throws
// ConfigurationError.
std::optional<std::string> probe_etcd_endpoint(const std::string& endpoint, const TlsFiles& tls);

}  // namespace canopy
