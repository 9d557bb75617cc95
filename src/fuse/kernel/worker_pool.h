// The threads that read and serve FUSE requests.
#pragma once

#include <sys/types.h>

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
// `device` is the st_dev of the mount. See RequestScheduler for `allows_polling`.
void run_worker_pool(fuse_session* session, RequestReceiver& receiver,
                     const ConnectionWatchdog& watchdog, bool allows_polling, dev_t device,
                     const BackgroundTask& task);

}  // namespace canopy::fuse
