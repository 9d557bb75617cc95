// The MetadataService of a real mount.
#pragma once

#include <mutex>
#include <thread>

#include "client/client_runtime.h"
#include "fuse/busy_poller.h"
#include "fuse/input_waiter.h"
#include "fuse/metadata_service.h"

namespace canopy::fuse {

// A calling thread runs the client's event loop itself unless another thread is running it, so a
// request usually needs no thread switch. A background thread runs the loop at all other times.
class ClusterService : public MetadataService {
 public:
  // Returns once the cluster map has arrived. Throws UnavailableError or ConfigurationError.
  ClusterService(const ClientConfiguration& configuration, const TlsContext& tls_context,
                 Nanoseconds connect_timeout_ns, bool allows_polling);
  ~ClusterService() override;

  PendingResponse start_request(Request request) override;

 private:
  bool wait_until_ready(const PendingResponse& pending) override;
  void run_background_turns();

  // These require `loop_mutex_`.
  void run_turn();
  bool run_turns_until_ready(const PendingResponse& pending);
  // Makes the background thread wake by `next_turn_ns_`.
  void schedule_background_turn();

  std::mutex loop_mutex_;  // Guards the next six members.
  ClientRuntime runtime_;
  std::shared_ptr<LocationCache> cache_ = make_location_cache();
  BusyPoller poller_;
  Nanoseconds next_turn_ns_ = 0;
  Nanoseconds next_background_turn_ns_ = 0;
  bool is_closing_ = false;

  InputWaiter background_waiter_{runtime_.get_loop().get_descriptor()};
  std::thread background_thread_;
};

}  // namespace canopy::fuse
