// The threads that read and serve FUSE requests.
#pragma once

#include <functional>
#include <stop_token>

#include "fuse/kernel/connection_watchdog.h"
#include "fuse/kernel/request_receiver.h"

struct fuse_session;

namespace canopy::fuse {

// Runs beside the handlers until the stop request. Like them, it may wait for the kernel.
using BackgroundTask = std::function<void(const std::stop_token&)>;

// Serves `session` until it exits. Throws std::system_error.
//
// With `allows_polling`, a thread that has replied follows its caller (see CallerFollower), or else
// polls for the next request. The kernel wakes no other thread meanwhile.
void run_worker_pool(fuse_session* session, RequestReceiver& receiver,
                     const ConnectionWatchdog& watchdog, bool allows_polling,
                     const BackgroundTask& task);

}  // namespace canopy::fuse
