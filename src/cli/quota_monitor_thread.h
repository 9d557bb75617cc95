// Runs a QuotaMonitor in the server that holds the quota registry, while there is a quota.
#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "io/configuration.h"
#include "io/event_loop.h"
#include "io/tls_context.h"
#include "server/server.h"

namespace canopy {

class QuotaMonitorThread {
 public:
  // `loop` runs `server`, and must not run after the destructor.
  QuotaMonitorThread(const ServerConfiguration& configuration, const TlsContext& tls_context,
                     EventLoop& loop, const Server& server)
      : configuration_(configuration), tls_context_(tls_context), loop_(loop), server_(server) {}
  ~QuotaMonitorThread();

 private:
  bool wait_for_stop(Nanoseconds timeout_ns) const;
  void request_registry_check();
  void run_monitor();
  void run_thread();

  const ServerConfiguration& configuration_;
  const TlsContext& tls_context_;
  EventLoop& loop_;
  const Server& server_;
  std::atomic<bool> has_registry_ = false;
  std::promise<void> stop_;
  std::future<void> stopped_ = stop_.get_future();
  std::thread thread_{[this] { run_thread(); }};
};

}  // namespace canopy
