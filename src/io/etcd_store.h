// ConsensusStore on etcd 3.4 or later, through its JSON gateway with mutual TLS.
#pragma once

#include <memory>

#include "io/configuration.h"
#include "io/event_loop.h"
#include "runtime/consensus_store.h"

namespace canopy {

// A worker thread sends the requests in order over a persistent connection. A request that fails
// or takes over a second is not repeated; the next one goes to the next endpoint.
class EtcdStore final : public ConsensusStore {
 public:
  // Throws ConfigurationError.
  EtcdStore(EventLoop& loop, const EtcdConfiguration& configuration);
  // Waits for the running request and discards the queued ones.
  ~EtcdStore() override;

  void read_value(const std::string& key,
                  std::function<void(std::optional<VersionedValue>)> callback) override;
  void compare_and_swap(const std::string& key, int64_t expected_revision, std::string value,
                        std::function<void(std::optional<SwapResult>)> callback) override;

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

// Performs one blocking read, and returns the cause if it fails. Throws ConfigurationError.
std::optional<std::string> probe_etcd_endpoint(const std::string& endpoint, const TlsFiles& tls);

}  // namespace canopy
