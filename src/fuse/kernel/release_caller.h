// The Caller of a RELEASE request.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// The kernel limits its unanswered background requests, which include readahead and write-back. So
// a release that waits for the cluster replies early, unless kMaxBlockedThreadCount others have.
// The kernel may then forget the node.
class ReleaseCaller : public Caller {
 public:
  explicit ReleaseCaller(fuse_req_t request)
      : request_(request), connection_(get_connection(request)) {}
  // Replies, unless that has been done. The kernel ignores the status of a release.
  ~ReleaseCaller() override {
    if (request_ == nullptr) {
      --connection_.detached_release_count;
    } else {
      fuse_reply_err(request_, 0);
    }
  }

  bool is_interrupted(bool /*is_repeatable*/) override {
    if (request_ != nullptr && connection_.detached_release_count < kMaxBlockedThreadCount) {
      ++connection_.detached_release_count;
      fuse_reply_err(std::exchange(request_, nullptr), 0);
    }
    return fuse_session_exited(connection_.session) != 0;
  }

 private:
  fuse_req_t request_;  // nullptr after the reply.
  KernelConnection& connection_;
};

}  // namespace canopy::fuse
