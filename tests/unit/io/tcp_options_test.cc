#include "io/tcp_options.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <future>
#include <thread>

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

// The socket connects to itself through a TUN device, which returns each packet with its addresses
// exchanged. That keeps the checksums valid. Changes the network namespace of the calling thread.
void check_connection_with_long_round_trip() {
  const FileDescriptor tun(unshare(CLONE_NEWNET) == 0 ? open("/dev/net/tun", O_RDWR) : -1);
  if (!tun.is_open()) GTEST_SKIP() << "needs a network namespace and /dev/net/tun";
  const FileDescriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  check_system_call(ioctl(tun.get(), TUNSETIFF, &request), "TUNSETIFF");
  request.ifr_flags = IFF_UP;
  check_system_call(ioctl(connection.get(), SIOCSIFFLAGS, &request), "SIOCSIFFLAGS");
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(7000)};
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  address.sin_addr.s_addr = htonl(0x0a090001);
  request.ifr_addr = *generic_address;
  check_system_call(ioctl(connection.get(), SIOCSIFADDR, &request), "SIOCSIFADDR");
  check_system_call(bind(connection.get(), generic_address, sizeof address), "bind");
  address.sin_addr.s_addr = htonl(0x0a090002);
  request.ifr_dstaddr = *generic_address;
  check_system_call(ioctl(connection.get(), SIOCSIFDSTADDR, &request), "SIOCSIFDSTADDR");
  ASSERT_EQ(connect(connection.get(), generic_address, sizeof address), -1);
  ASSERT_EQ(errno, EINPROGRESS);
  while (send(connection.get(), "x", 1, MSG_NOSIGNAL) != 1) {
    ASSERT_EQ(errno, EAGAIN);
    std::array<char, 1500> packet{};
    const ssize_t size = check_system_call(read(tun.get(), packet.data(), packet.size()), "read");
    if (packet[0] >> 4 != 4) continue;  // Not IPv4.
    std::swap_ranges(&packet[12], &packet[16], &packet[16]);
    std::this_thread::sleep_for(std::chrono::milliseconds(400));
    check_system_call(write(tun.get(), packet.data(), size), "write");
  }
  SendProgress progress;
  EXPECT_FALSE(is_connection_stalled(connection.get(), 10 * kMillisecond, progress));
  for (int count = 0; !is_connection_stalled(connection.get(), 10 * kMillisecond, progress);
       ++count) {
    ASSERT_LT(count, 600);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

TEST(TcpOptionsTest, ConnectionIsNotStalledWithinItsRoundTrip) {
  std::async(std::launch::async, check_connection_with_long_round_trip).get();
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
