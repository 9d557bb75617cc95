#include "io/tcp_options.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "io/file_descriptor.h"

namespace canopy {
namespace {

TEST(TcpOptionsTest, EnlargedReceiveBufferStillReportsASingleByteAsReadable) {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM, 0));
  const auto get_option = [&](int name) {
    int value = 0;
    socklen_t size = sizeof value;
    EXPECT_EQ(getsockopt(descriptor.get(), SOL_SOCKET, name, &value, &size), 0);
    return value;
  };
  enlarge_receive_buffer(descriptor.get());
  EXPECT_GE(get_option(SO_RCVBUF), 1 << 20);
  EXPECT_EQ(get_option(SO_RCVLOWAT), 1);
}

}  // namespace
}  // namespace canopy
