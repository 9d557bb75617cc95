// Keeps the measurements of all quotas current. See model/quota.h.
#pragma once

#include <map>

#include "client/usage_scan.h"
#include "model/quota_messages.h"

namespace canopy {

// Holds no state that a new instance needs, and several instances may run at once. The scans are
// interleaved, so that a large or unavailable tree does not delay the others.
class QuotaMonitor {
 public:
  // The pause after a scan is kPauseFactor times its duration without stalls, within these bounds.
  static constexpr Nanoseconds kMinPauseNs = kSecond;
  static constexpr Nanoseconds kMaxPauseNs = 60 * kSecond;
  static constexpr int kPauseFactor = 4;

  // `client` must not have a client key.
  explicit QuotaMonitor(BlockingClient& client) : client_(client) {}

  // Advances the scans, and then waits for a response, for at most 100 ms. Throws
  // UnavailableError once the client has been evicted, which only a new client id ends.
  void run_step();

 private:
  enum class Phase : uint8_t { kPaused, kFetchingStatus, kScanning, kReporting };
  using PendingResponse = std::shared_ptr<std::unique_ptr<Response>>;  // Null until it arrives.

  struct Root {
    Handle handle;
    Phase phase = Phase::kPaused;
    Nanoseconds start_ns = 0;  // Of the current scan or, in kPaused, of the next one.
    Nanoseconds report_ns = 0;
    Nanoseconds stalled_ns = 0;   // The current scan's waits of at least kStallTimeoutNs.
    Nanoseconds progress_ns = 0;  // Of the start of the scan, or of its last response.
    UsageMeasurement stored;      // Before the scan.
    Quota quota;                  // The same.
    PendingResponse pending;
    std::unique_ptr<UsageScan> scan;
    bool has_failed = false;
    bool has_reached_limit = false;  // With the report in `pending`.

    bool has_responses() const { return (pending && *pending) || (scan && scan->has_responses()); }
  };

  PendingResponse start_request(Request request);
  bool has_responses() const;
  void update_roots();
  void advance_root(Root& root, size_t max_outstanding_count);
  void start_scan(Root& root, const Response& status);
  void report_usage(Root& root);
  void pause_root(Root& root);

  BlockingClient& client_;
  std::map<uint64_t, Root> roots_;  // By inode number.
  PendingResponse pending_registry_;
  Nanoseconds next_registry_ns_ = 0;
};

}  // namespace canopy
