#include "io/request_coalescer.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "io/file_descriptor.h"

namespace canopy {
namespace {

TEST(RequestCoalescerTest, DelaysOnlySendsThatFollowAPause) {
  const FileDescriptor descriptor(check_system_call(socket(AF_INET, SOCK_STREAM, 0), "socket"));
  RequestCoalescer coalescer(descriptor.get());
  const auto may_delay_send = [&](Nanoseconds now_ns) {
    coalescer.prepare_send(now_ns);
    int no_delay = 0;
    socklen_t size = sizeof no_delay;
    EXPECT_EQ(getsockopt(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, &no_delay, &size), 0);
    return no_delay == 0;
  };
  EXPECT_TRUE(may_delay_send(kSecond));
  EXPECT_FALSE(may_delay_send(kSecond + RequestCoalescer::kMinPauseNs - 1));
  EXPECT_FALSE(may_delay_send(kSecond + RequestCoalescer::kMinPauseNs));
  EXPECT_TRUE(may_delay_send(kSecond + 2 * RequestCoalescer::kMinPauseNs));
}

}  // namespace
}  // namespace canopy
