#include "io/tcp_options.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "io/file_descriptor.h"
#include "unit/io/network_fixture.h"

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

TEST_F(NetworkTest, UsesRenoAtListenerAndBothEnds) {
  const auto client = connect_node(Role::kClient);
  std::vector<std::string> names;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::array<char, 32> name{};
    socklen_t size = name.size() - 1;
    if (getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_CONGESTION, name.data(),
                   &size) == 0) {
      names.emplace_back(name.data());
    }
  }
  EXPECT_GE(std::ranges::count(names, "reno"), 3) << testing::PrintToString(names);
}

TEST_F(NetworkTest, EstablishedLinkDoesNotKeepHandshakeKeepalive) {
  const auto client = connect_node(Role::kClient);
  size_t socket_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    int seconds = 0;
    socklen_t size = sizeof seconds;
    if (getsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &seconds, &size) != 0) continue;
    ++socket_count;
    EXPECT_GT(seconds, 1);
  }
  EXPECT_GE(socket_count, 3);
}

}  // namespace
}  // namespace canopy
